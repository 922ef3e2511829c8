package granary.protocol.crypto;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Signatures by distinct nodes of one committee on one value, in rising order of node index. */
public record CommitteeSignatures(List<Entry> entries) implements Encodable {
    /** No committee is larger. The limit bounds the memory that an unverified certificate can take. */
    public static final int MAX_SIGNERS = 255;

    public static final CommitteeSignatures NONE = new CommitteeSignatures(List.of());

    public record Entry(int signer, Signature signature) implements Encodable {
        public static Entry read(LayoutReader in) {
            return new Entry(in.u16(), Signature.read(in));
        }

        @Override
        public void write(LayoutWriter out) {
            out.u16(signer).put(signature);
        }
    }

    public CommitteeSignatures {
        entries = List.copyOf(entries);
        MalformedException.require(entries.size() <= MAX_SIGNERS, "there are more signers than any committee has");
        int previous = -1;
        for (Entry entry : entries) {
            MalformedException.require(entry.signer() > previous, "signers must be distinct and in rising order");
            previous = entry.signer();
        }
    }

    public static CommitteeSignatures of(SortedMap<Integer, Signature> bySigner) {
        return new CommitteeSignatures(bySigner.entrySet().stream()
                .map(signed -> new Entry(signed.getKey(), signed.getValue()))
                .toList());
    }

    public static CommitteeSignatures read(LayoutReader in) {
        return new CommitteeSignatures(in.each(in.u16(), Entry::read));
    }

    /** Returns these signatures and the others. Where both have a signer, this one's signature stays. */
    public CommitteeSignatures and(CommitteeSignatures others) {
        var bySigner = new TreeMap<Integer, Signature>();
        others.entries.forEach(entry -> bySigner.put(entry.signer(), entry.signature()));
        entries.forEach(entry -> bySigner.put(entry.signer(), entry.signature()));
        return of(bySigner);
    }

    public CommitteeSignatures with(int signer, Signature signature) {
        return new CommitteeSignatures(List.of(new Entry(signer, signature))).and(this);
    }

    public boolean has(int signer) {
        return entries.stream().anyMatch(entry -> entry.signer() == signer);
    }

    public int count() {
        return entries.size();
    }

    @Override
    public void write(LayoutWriter out) {
        out.u16(entries.size()).each(entries);
    }
}

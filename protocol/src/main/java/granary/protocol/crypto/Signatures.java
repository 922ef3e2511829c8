package granary.protocol.crypto;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;

/**
 * Signatures by distinct nodes of one committee on one statement, in rising order of node.
 *
 * @param aggregated whether every entry holds the one BLS sum, which is then written once, after a bitmap of the signers
 */
public record Signatures(List<Entry> entries, boolean aggregated) implements Encodable {
    /** Set in the first two bytes of an aggregate, whose other bits give the bitmap's length. */
    private static final int AGGREGATED = 0x8000;

    /** No committee is larger. So whoever keeps a certificate before checking it knows what that can cost. */
    public static final int MAX_SIGNERS = 255;

    public record Entry(int signer, Signature signature) implements Encodable {
        public static Entry read(Reader in) {
            return new Entry(in.u16(), Signature.read(in));
        }

        @Override
        public void write(Writer out) {
            out.u16(signer).put(signature);
        }
    }

    public Signatures {
        entries = List.copyOf(entries);
        MalformedException.require(entries.size() <= MAX_SIGNERS, "there are more signers than any committee has");
        int previous = -1;
        for (Entry entry : entries) {
            MalformedException.require(entry.signer() > previous, "signers must be distinct and in rising order");
            previous = entry.signer();
        }
    }

    public Signatures(List<Entry> entries) {
        this(entries, false);
    }

    /** The signatures must have been checked. */
    public static Signatures aggregateOf(SortedMap<Integer, Signature> bySigner) {
        Signature sum = Bls.sum(List.copyOf(bySigner.values())).orElseThrow();
        return new Signatures(
                bySigner.keySet().stream().map(signer -> new Entry(signer, sum)).toList(), true);
    }

    public static Signatures of(SortedMap<Integer, Signature> bySigner) {
        return new Signatures(bySigner.entrySet().stream()
                .map(signed -> new Entry(signed.getKey(), signed.getValue()))
                .toList());
    }

    public static Signatures read(Reader in) {
        int head = in.u16();
        if (head < AGGREGATED) {
            return new Signatures(in.each(head, Entry::read));
        }
        int length = head - AGGREGATED;
        MalformedException.require(length > 0 && length <= 32, "a bitmap of signers has 1 to 32 bytes");
        byte[] bitmap = in.raw(length);
        MalformedException.require(bitmap[length - 1] != 0, "a bitmap of signers ends with a signer");
        Signature sum = Bls.padded(in.raw(Bls.SIGNATURE_BYTES));
        return new Signatures(
                BitSet.valueOf(bitmap).stream()
                        .mapToObj(signer -> new Entry(signer, sum))
                        .toList(),
                true);
    }

    public int count() {
        return entries.size();
    }

    public boolean includes(int signer) {
        return entries.stream().anyMatch(entry -> entry.signer() == signer);
    }

    @Override
    public void write(Writer out) {
        if (aggregated) {
            var signers = new BitSet();
            entries.forEach(entry -> signers.set(entry.signer()));
            byte[] bitmap = signers.toByteArray();
            out.u16(AGGREGATED + bitmap.length)
                    .raw(bitmap)
                    .raw(Bls.unpadded(entries.getFirst().signature()));
        } else {
            out.u16(entries.size()).each(entries);
        }
    }
}

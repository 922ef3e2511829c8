package granary.protocol.charter;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.Terms;
import java.util.List;
import java.util.stream.IntStream;

/** The next charter, with the signatures that it has so far, by the indices of the present members. */
public record Amendment(Charter charter, CommitteeSignatures signatures) implements Encodable {
    public static Amendment unsigned(Charter charter) {
        return new Amendment(charter, CommitteeSignatures.NONE);
    }

    public static Amendment read(LayoutReader in) {
        return new Amendment(Charter.read(in), CommitteeSignatures.read(in));
    }

    /** More than two thirds of the members that have a governance key must sign. */
    public static int signaturesNeeded(Epoch present) {
        return (int) present.members().stream().filter(Member::governs).count() * 2 / 3 + 1;
    }

    public Amendment signedBy(Epoch present, int member, Signer governanceKey) {
        return new Amendment(
                charter, signatures.with(member, governanceKey.sign(present.bytesToSign(charter.consent()))));
    }

    /** Adds up the signatures of two amendments with the same charter. */
    public Amendment and(Amendment other) {
        MalformedException.require(charter.equals(other.charter), "the signatures are on different charters");
        return new Amendment(charter, signatures.and(other.signatures));
    }

    /** The members that may sign and have not. */
    public List<Integer> awaited(Epoch present) {
        return IntStream.range(0, present.members().size())
                .filter(member -> present.members().get(member).governs() && !signatures.has(member))
                .boxed()
                .toList();
    }

    public Terms terms() {
        return charter.terms();
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(charter).put(signatures);
    }
}

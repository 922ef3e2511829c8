package granary.protocol.message;

import granary.protocol.charter.Amendment;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Role;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a node reports of its place in the network, and of the next change.
 *
 * @param version that of the protocol's rules in its epoch
 * @param newestVersion the last that its release can run
 * @param amendments those that it remembers, with the pending one first
 * @param awaited the seats of the pending charter whose ready signatures it lacks
 * @param obstacle why it has not itself signed ready for the pending charter, or empty
 */
public record MembershipStatus(
        PublicKey key,
        long epoch,
        int version,
        int newestVersion,
        Role role,
        boolean complete,
        List<KnownAmendment> amendments,
        List<NodeId> awaited,
        String obstacle)
        implements Encodable {
    /** An amendment, with the indices of the members that have signed it. */
    public record KnownAmendment(Hash charter, long deadlineMillis, boolean pending, List<Integer> signers)
            implements Encodable {
        public static KnownAmendment of(Amendment amendment, boolean pending) {
            return new KnownAmendment(
                    amendment.charter().hash(),
                    amendment.charter().deadlineMillis(),
                    pending,
                    amendment.signatures().entries().stream()
                            .map(CommitteeSignatures.Entry::signer)
                            .toList());
        }

        static KnownAmendment read(LayoutReader in) {
            return new KnownAmendment(Hash.read(in), in.i64(), in.flag(), in.each(in.u8(), LayoutReader::u8));
        }

        @Override
        public void write(LayoutWriter out) {
            out.put(charter).i64(deadlineMillis).flag(pending).u8(signers.size());
            signers.forEach(out::u8);
        }
    }

    public static MembershipStatus read(LayoutReader in) {
        return new MembershipStatus(
                PublicKey.read(in),
                in.i64(),
                in.u8(),
                in.u8(),
                roleNamed(in.text()),
                in.flag(),
                in.each(in.u16(), KnownAmendment::read),
                in.each(in.u16(), each -> NodeId.parse(each.text())),
                in.text());
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(key)
                .i64(epoch)
                .u8(version)
                .u8(newestVersion)
                .text(role.toString())
                .flag(complete);
        out.u16(amendments.size()).each(amendments).u16(awaited.size());
        awaited.forEach(seat -> out.text(seat.toString()));
        out.text(obstacle);
    }

    private static Role roleNamed(String name) {
        return Stream.of(Role.values())
                .filter(role -> role.toString().equals(name))
                .findFirst()
                .orElseThrow(() -> new MalformedException("there is no such role"));
    }
}

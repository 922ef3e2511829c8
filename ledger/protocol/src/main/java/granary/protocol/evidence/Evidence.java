package granary.protocol.evidence;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Branch;
import granary.protocol.chain.Vote;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.Signed;
import granary.protocol.state.Attestation;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A proof of Byzantine behaviour, made of signatures that no honest node or member gives. It is only a claim until a
 * verifier has checked it.
 */
public sealed interface Evidence extends Encodable {
    /** Is null if the evidence convicts a layer, and no single node of it. */
    @Nullable
    Principal accused();

    /** Names the accused, or else the layer. */
    default String offender() {
        return offender(accused());
    }

    static String offender(@Nullable Principal accused) {
        return Objects.toString(accused, Layer.ORDERING.toString());
    }

    /** Whether it can be of that epoch. An attestation names none, and a liar may sign any height, so only its signature tells. */
    default boolean mayBeOf(long epoch) {
        return switch (this) {
            case ConflictingVotes votes -> votes.first().statement().epoch() == epoch;
            case ConflictingRoots _, FalseRoot _ -> true;
            case VoidBatch batch -> batch.signedHeader().header().epochNumber() == epoch;
            case Fork(Branch first, Branch second) ->
                first.finalization().epoch() == epoch && second.finalization().epoch() == epoch;
        };
    }

    static Evidence read(LayoutReader in) {
        return switch (in.u8()) {
            case 1 -> new ConflictingVotes(Vote.readSigned(in), Vote.readSigned(in));
            case 2 -> new ConflictingRoots(Attestation.readSigned(in), Attestation.readSigned(in));
            case 3 -> new FalseRoot(Attestation.readSigned(in), Attestation.read(in), CommitteeSignatures.read(in));
            case 4 -> new VoidBatch(SignedHeader.read(in), in.each(in.u8(), Piece::read));
            case 5 -> new Fork(Branch.read(in), Branch.read(in));
            default -> throw new MalformedException("unknown kind of evidence");
        };
    }

    record ConflictingVotes(Signed<Vote> first, Signed<Vote> second) implements Evidence {
        @Override
        public NodeId accused() {
            return NodeId.ordering(first.signer());
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(1).put(first).put(second);
        }
    }

    record ConflictingRoots(Signed<Attestation> first, Signed<Attestation> second) implements Evidence {
        @Override
        public NodeId accused() {
            return NodeId.execution(first.signer());
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(2).put(first).put(second);
        }
    }

    /** An attestation that differs from the one a quorum of executors signed for that height. */
    record FalseRoot(Signed<Attestation> lie, Attestation truth, CommitteeSignatures witnesses) implements Evidence {
        @Override
        public NodeId accused() {
            return NodeId.execution(lie.signer());
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(3).put(lie).put(truth).put(witnesses);
        }
    }

    /**
     * Two final branches whose first headers exclude each other. More than a third of the orderers have then lied or lost
     * their votes. Finalizations of different views do not show which.
     */
    record Fork(Branch first, Branch second) implements Evidence {
        @Override
        public @Nullable Principal accused() {
            return null;
        }

        /** The height at which the branches have different blocks. They may have parted lower down. */
        public long height() {
            return Math.min(first.first().height(), second.first().height());
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(5).put(first).put(second);
        }
    }

    /** Just enough pieces to show that a batch is wrongly coded, misstates its work, or holds a malformed or wrongly signed transaction. */
    record VoidBatch(SignedHeader signedHeader, List<Piece> pieces) implements Evidence {
        public VoidBatch {
            pieces = List.copyOf(pieces);
        }

        @Override
        public Principal accused() {
            return signedHeader.header().disperser();
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(4).put(signedHeader).u8(pieces.size()).each(pieces);
        }
    }
}

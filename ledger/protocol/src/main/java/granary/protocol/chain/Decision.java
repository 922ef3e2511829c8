package granary.protocol.chain;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Signable;

/** Who chose an opening block: the orderers in round 0, or the members in a later round, which is a recovery. */
public sealed interface Decision extends Encodable {
    int round();

    static Decision read(LayoutReader in) {
        return switch (in.u8()) {
            case Ordered.TAG -> new Ordered(VoteCertificate.read(in));
            case Adopted.TAG -> new Adopted(in.i32(), CommitteeSignatures.read(in));
            default -> throw new MalformedException("a handover is of a kind that this release cannot check");
        };
    }

    record Ordered(VoteCertificate finalization) implements Decision {
        private static final int TAG = 1;

        @Override
        public int round() {
            return 0;
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(TAG).put(finalization);
        }
    }

    /** The signatures are by the members' governance keys. */
    record Adopted(int round, CommitteeSignatures members) implements Decision {
        private static final int TAG = 2;

        public Adopted {
            MalformedException.require(round > 0, "a recovery's rounds begin at 1");
        }

        /** What each member signs. */
        public Signable statementOn(Hash opening) {
            return new Signable.InRound(Signable.Kind.ADOPTION, round, opening);
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(TAG).i32(round).put(members);
        }
    }
}

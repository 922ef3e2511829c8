package granary.protocol.message;

import granary.protocol.chain.OpeningEcho;
import granary.protocol.charter.Amendment;
import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.charter.Ready;
import granary.protocol.charter.SignedAddress;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Signed;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages by which nodes and clients prepare a change of epoch, and learn of one. No layer sees them. */
public sealed interface MembershipMessage extends Message {
    /**
     * Says where the sender stands. Whoever knows nothing but genesis, and has signed no echo, sends none.
     *
     * @param directory the hash of the sender's directory
     * @param complete whether the sender holds all that came before its epoch's opening block
     * @param ready its signatures for the pending charter: of this minute, and near its ends of the neighbouring one
     * @param echo an executor's signature on the next opening block
     */
    record Notice(
            long epoch,
            Hash directory,
            boolean complete,
            List<Signed<Ready>> ready,
            @Nullable Signed<OpeningEcho> echo) implements MembershipMessage {
        public Notice {
            ready = List.copyOf(ready);
            MalformedException.require(ready.size() <= 2, "a notice has too many ready signatures");
        }
    }

    /** Asks for what the receiver's directory has beyond that epoch, and for that epoch's handover too if its block is another. */
    record DirectoryRequest(long epoch, Hash opening) implements MembershipMessage {}

    /** The hash is of the sender's whole directory, of which the page may hold only the beginning. */
    record DirectoryPage(Hash directory, DirectoryContents contents) implements MembershipMessage {
        /** The most that a page of a directory holds. The handover of the largest network takes about half. */
        public static final int MAX_BYTES = 256 << 10;
    }

    /** A member submits an amendment, with whatever signatures it has, and the addresses of its newcomers. */
    record Amend(long request, Amendment amendment, List<SignedAddress> addresses) implements MembershipMessage {
        public Amend {
            addresses = List.copyOf(addresses);
            MalformedException.require(
                    addresses.size() <= Layer.values().length * Committee.MAX_SIZE,
                    "there are more addresses than seats");
        }
    }

    /** Without a refusal the amendment is pending. One with too few signatures is remembered, and any other has changed nothing. */
    record AmendAnswer(long request, @Nullable AmendmentRefusal refusal) implements MembershipMessage {}

    /** Asks whether the receiver is in the sender's epoch. Only then does the request arrive. */
    record EpochRequest(long nonce) implements MembershipMessage {}

    record EpochConfirmed(long nonce) implements MembershipMessage {}
}

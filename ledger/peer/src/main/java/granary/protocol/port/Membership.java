package granary.protocol.port;

import granary.protocol.chain.Block;
import granary.protocol.chain.Decision;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.charter.Amendment;
import granary.protocol.charter.ReadySignatures;
import granary.protocol.genesis.Epoch;
import java.util.Optional;

/** The port through which a state machine takes part in a change of epoch. */
public interface Membership {
    /** The pending amendment, with enough ready signatures for an opening block. */
    record Enactment(Amendment amendment, ReadySignatures ready) {}

    /** The epoch that the machine has last entered. */
    Epoch epoch();

    /** The amendment that has passed every check, unless its deadline has passed by this machine's clock. */
    Optional<Amendment> pending();

    /** Whether a linked peer has named a directory that has yet to be fetched and stored. A liar can keep this true. */
    boolean awaitsNews();

    /** Returns what an opening block of that time needs, if its nodes have signed <i>ready</i> for that minute. */
    Optional<Enactment> enactable(long blockTimeMillis);

    /** Says that the next opening block is final. A handover is made of it as soon as its echoes have come. */
    void finalized(Block opening, VoteCertificate finalization);

    /**
     * Does as {@link #finalized}, and signs and spreads an echo. Only a seated executor calls this, once the block is synced on
     * its disk, and again after a restart. An echo of a later round takes the place of the last.
     */
    void echo(Block opening, Decision decision);

    /** Calls back once n − f storage nodes have said, after this call, that they are in this epoch. Entering another ends the wait. */
    void confirmEpoch(Runnable confirmed);
}

package granary.client.peer;

import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
import granary.protocol.port.Host;
import java.util.List;

/**
 * Tells a full link from executors that withhold results, which look alike. It asks a quorum for the tip, which an executor
 * names at once even while the ledger stalls, and times the first answer. A quorum has an honest executor, so liars
 * cannot make a free link seem full.
 */
public final class LinkProbe {
    /** The link counts as free if a probe is answered within this many message delays, which is twice what it may take. */
    private static final int PROMPT_DELAYS = 4;

    /** For how many receipt deadlines a link counts as full after a probe that had no answer. */
    private static final int FULL_DEADLINES = 4;

    private final Host host;
    private final long promptMillis;
    private final long periodMillis;
    private long nonce = Long.MIN_VALUE;

    private long sentMillis = LedgerClock.NEVER;
    private long unansweredMillis = LedgerClock.NEVER;
    private boolean awaited;
    private boolean wasPrompt;

    public LinkProbe(Host host, Timing timing) {
        this.host = host;
        promptMillis = PROMPT_DELAYS * timing.delayMillis();
        periodMillis = timing.receiptDeadlineMillis();
    }

    /** No other request for the tip has a negative nonce. */
    public static boolean isAnswer(Tip tip) {
        return tip.nonce() < 0;
    }

    /** Sends a probe, at most once in a receipt deadline. */
    public void send(List<NodeId> quorum) {
        long sinceMillis = host.clock().steadyMillis() - sentMillis;
        if (sinceMillis >= periodMillis) {
            wasPrompt = isFree() && sinceMillis <= 2 * periodMillis;
            unansweredMillis = awaited ? sentMillis + periodMillis : unansweredMillis;
            awaited = true;
            sentMillis = host.clock().steadyMillis();
            host.network().sendToAll(quorum, new TipRequest(++nonce));
        }
    }

    /** Only the first answer to the latest probe is of use. */
    public void onAnswer(NodeId executor, Tip tip) {
        if (awaited && tip.nonce() == nonce) {
            awaited = false;
            wasPrompt = !isOverdue();
        } else {
            host.network().unwanted(executor);
        }
    }

    public boolean isFree() {
        return wasPrompt && !(awaited && isOverdue());
    }

    /** Whether a recent probe had no answer for a whole receipt deadline. Busy processors seldom hold up a quorum for so long. */
    public boolean isFull() {
        return host.clock().steadyMillis() - unansweredMillis <= FULL_DEADLINES * periodMillis;
    }

    private boolean isOverdue() {
        return host.clock().steadyMillis() - sentMillis > promptMillis;
    }
}

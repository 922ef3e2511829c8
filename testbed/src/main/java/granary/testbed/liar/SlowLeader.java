package granary.testbed.liar;

import granary.protocol.chain.Vote;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.Proposal;
import java.util.List;

/**
 * Proposes as late as the voters' timers allow. It knows their rules: it uses the full timer whenever it is in good
 * standing, and then stays just inside the short one for as many turns as it takes to be forgiven. As collector
 * it sits on each certificate, but not so long that the voters go round it.
 */
final class SlowLeader extends Liar {
    private static final long MIN_FULL_MILLIS = 400;
    private static final long MIN_SHORT_MILLIS = 40;
    private static final int MAX_TURNS_OWED = 64;

    /** For each of its own views, when the proposal may leave. */
    private final Recent<Long, Long> releaseMillis = new Recent<>(16);

    private final Recent<Long, Long> proposedMillis = new Recent<>(16);

    /** From a proposal to its notarization, by which the voters set their timers. */
    private long typicalMillis = 10;

    private int penalty;
    private int turnsOwed;

    SlowLeader(Scene scene) {
        super(scene);
    }

    @Override
    void onIncoming(Peer sender, Message message) {
        if (message instanceof Proposal proposal) {
            proposedMillis.obtain(proposal.block().header().view(), this::nowMillis);
        }
        scene.deliver(sender, message);
    }

    @Override
    void onOutgoing(List<Peer> to, Message message) {
        switch (message) {
            case Proposal proposal -> {
                long dueMillis =
                        releaseMillis.obtain(proposal.block().header().view(), () -> nowMillis() + nextDelayMillis());
                scene.sendAfter(Math.max(0, dueMillis - nowMillis()), to, message);
            }
            case Cast(var vote)
            when vote.statement().choice() == Vote.Choice.NULLIFY
                    && releaseMillis.has(vote.statement().view()) -> {
                // A leader's own vote to nullify would end the wait.
            }
            case Cast(var vote)
            when vote.statement().choice() == Vote.Choice.FINALIZE -> {
                measure(vote.statement().view());
                scene.send(to, message);
            }
            case Certified _ -> scene.sendAfter(MIN_SHORT_MILLIS / 2 + typicalMillis, to, message);
            default -> scene.send(to, message);
        }
    }

    /** A step toward each sample makes this a running median. */
    private void measure(long view) {
        Long sinceMillis = proposedMillis.get(view);
        if (sinceMillis != null) {
            typicalMillis += Long.signum(nowMillis() - sinceMillis - typicalMillis);
        }
    }

    private long nextDelayMillis() {
        scene.told();
        long fullMillis = Math.max(MIN_FULL_MILLIS, 8 * typicalMillis);
        if (turnsOwed > 0) {
            turnsOwed--;
            return Math.min(MIN_SHORT_MILLIS + 3 * typicalMillis, fullMillis / 2) * 3 / 4;
        }
        penalty = Math.clamp(4L * penalty, 1, MAX_TURNS_OWED);
        turnsOwed = penalty;
        return fullMillis * 7 / 8;
    }

    private long nowMillis() {
        return scene.host().clock().steadyMillis();
    }
}

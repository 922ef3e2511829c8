package granary.client.read;

import granary.client.peer.Backoff;
import granary.client.peer.Floor;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.port.Clock;
import granary.protocol.port.Network;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Raises the floor above all that anybody has seen saved, with no memory and no clock. A saved block is in the logs of
 * n − f executors, so an honest one of those is among any n − f that name their last block. A round therefore ends once
 * the floor has reached what any n − f have named.
 *
 * <p>Only a verified seal raises the floor. A named height is never believed, so an executor that names one which will
 * never be sealed does no more harm than a silent one.
 *
 * <p>Callers that come while a round lacks answers share the next round.
 */
public final class PresentHeight {
    /** The first wait before an executor is asked again for its last block. */
    private static final long REPEAT_MILLIS = 500;

    /** Fetches a seal at or above a height, which raises the floor, and then runs the action. It also runs that if it gives up. */
    public interface SealSource {
        void fetch(long height, Runnable ended);
    }

    private static final class Caller {
        private final Consumer<Optional<Long>> answer;
        private Clock.Timer deadline = Clock.Timer.NONE;

        Caller(Consumer<Optional<Long>> answer) {
            this.answer = answer;
        }
    }

    private static final class Round {
        private final Set<Caller> callers = new LinkedHashSet<>();

        /** The lowest height that each executor has named, in this round or a later one. */
        private final Map<NodeId, Long> named = new TreeMap<>();

        /** Returns the highest of so many of the lowest heights. */
        long lowest(int answers) {
            return named.values().stream().sorted().toList().get(answers - 1);
        }
    }

    private final Committee executors;
    private final Clock clock;
    private final Network network;
    private final Floor floor;
    private final SealSource seals;
    private final long firstNonce;

    /** The rounds that have been asked and still have callers, by their nonces. */
    private final NavigableMap<Long, Round> open = new TreeMap<>();

    /** By executor, the requests that it has not answered. A late answer to one of those is not held against it. */
    private final long[] owed;

    private Round next = new Round();
    private long nonce;
    private boolean isFetching;
    private Clock.Timer repeat = Clock.Timer.NONE;

    public PresentHeight(Epoch epoch, Clock clock, Network network, Floor floor, SealSource seals) {
        this.clock = clock;
        this.network = network;
        this.floor = floor;
        this.seals = seals;
        executors = epoch.execution();
        firstNonce = RequestNumbers.firstIn(epoch);
        nonce = firstNonce;
        owed = new long[executors.size()];
    }

    /** If an epoch is entered twice, answers to the earlier instance may still come. They must count for no round of this one. */
    public void succeed(PresentHeight earlier) {
        if (earlier.firstNonce == firstNonce) {
            nonce = earlier.nonce;
        }
    }

    /** The answer is the new floor, or empty if too few executors answered in time. */
    public void raiseFloor(long timeoutMillis, Consumer<Optional<Long>> answer) {
        var caller = new Caller(answer);
        Round round = next;
        round.callers.add(caller);
        caller.deadline = clock.after(timeoutMillis, () -> {
            round.callers.remove(caller);
            advance();
            answer.accept(Optional.empty());
        });
        beginIfIdle();
    }

    public void reply(NodeId executor, Tip tip) {
        if (owed[executor.index()] == 0) {
            network.unwanted(executor);
            return;
        }
        owed[executor.index()]--;
        for (Round round : open.headMap(tip.nonce(), true).values()) {
            round.named.merge(executor, tip.header().height(), Math::min);
        }
        advance();
    }

    public void connected(NodeId executor) {
        send(executor);
    }

    private void advance() {
        var served = new ArrayList<Caller>();
        for (Round round : open.values()) {
            if (round.named.values().stream()
                            .filter(height -> height <= floor.height())
                            .count()
                    >= executors.liveQuorum()) {
                served.addAll(round.callers);
                round.callers.clear();
            }
        }
        open.values().removeIf(round -> round.callers.isEmpty());
        beginIfIdle();
        fetchSeal();
        for (Caller caller : served) {
            caller.deadline.cancel();
            caller.answer.accept(Optional.of(floor.height()));
        }
    }

    /** Asks only for a height that an honest executor has reached, or else for the next. */
    private void fetchSeal() {
        if (isFetching || open.isEmpty() || !isAnswered(open.firstEntry().getValue())) {
            return;
        }
        Round oldest = open.firstEntry().getValue();
        isFetching = true;
        seals.fetch(Math.max(floor.height() + 1, oldest.lowest(oldest.named.size() - executors.faults())), () -> {
            isFetching = false;
            advance();
        });
    }

    private boolean isAnswered(Round round) {
        return round.named.size() >= executors.liveQuorum();
    }

    private void beginIfIdle() {
        if (!next.callers.isEmpty()
                && (open.isEmpty() || isAnswered(open.lastEntry().getValue()))) {
            open.put(++nonce, next);
            next = new Round();
            repeat.cancel();
            ask(0);
        }
    }

    private void ask(int tries) {
        if (!open.isEmpty()) {
            executors.nodes().forEach(this::send);
            repeat = clock.after(Backoff.millisAfter(REPEAT_MILLIS, tries), () -> ask(tries + 1));
        }
    }

    private void send(NodeId executor) {
        if (!open.isEmpty()
                && !open.lastEntry().getValue().named.containsKey(executor)
                && network.isConnected(executor)) {
            owed[executor.index()]++;
            network.send(executor, new ChainMessage.TipRequest(nonce));
        }
    }
}

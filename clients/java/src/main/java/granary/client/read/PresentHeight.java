package granary.client.read;

import granary.client.peer.Backoff;
import granary.client.peer.DecodedSize;
import granary.client.peer.Floor;
import granary.client.peer.PeerHealth;
import granary.client.peer.ResponseVerifier;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Raises the floor above all that anybody has seen saved, with no memory and no clock. A saved block is in the logs of
 * n − f executors, so an honest one of those is among any n − f that name their last block. A block counts only with
 * its finalization, but it may be of a branch that was given up. So a floor that few come near waits briefly for further
 * answers, and the lowest n − f are taken.
 *
 * <p>One round of questions is open at a time. A caller that comes during a round waits for the next.
 */
public final class PresentHeight {
    /** The first wait before an executor is asked again for its last block. */
    private static final long REPEAT_MILLIS = 500;

    /** Honest logs that follow the chain differ by less. */
    private static final long NEAR_BLOCKS = 4;

    /** How long a floor that few come near waits for further answers. */
    private static final long FURTHER_ANSWERS_MILLIS = 500;

    private static final class Caller {
        private final Consumer<Optional<Long>> answer;
        private Clock.Timer deadline = Clock.Timer.NONE;

        Caller(Consumer<Optional<Long>> answer) {
            this.answer = answer;
        }
    }

    private final Verifier verifier;
    private final Committee executors;
    private final Host host;
    private final ResponseVerifier checks;
    private final PeerHealth peerHealth;
    private final Floor floor;
    private final List<Caller> inRound = new ArrayList<>();
    private final List<Caller> waiting = new ArrayList<>();

    /** The height that each executor has named in this round. */
    private final Map<NodeId, Long> named = new TreeMap<>();

    /** By executor, the requests that it has not answered. A late answer to one of those is not held against it. */
    private final long[] owed;

    private long round;
    private long provenHeight;
    private Clock.Timer repeat = Clock.Timer.NONE;
    private Clock.Timer furtherAnswers = Clock.Timer.NONE;

    public PresentHeight(Verifier verifier, Host host, ResponseVerifier checks, PeerHealth peerHealth, Floor floor) {
        this.verifier = verifier;
        this.host = host;
        this.checks = checks;
        this.peerHealth = peerHealth;
        this.floor = floor;
        executors = verifier.epoch().execution();
        round = RequestNumbers.firstIn(verifier.epoch());
        owed = new long[executors.size()];
    }

    /** The answer is the new floor, or empty if too few executors answered in time. */
    public void raiseFloor(long timeoutMillis, Consumer<Optional<Long>> answer) {
        var caller = new Caller(answer);
        waiting.add(caller);
        caller.deadline = host.clock().after(timeoutMillis, () -> {
            inRound.remove(caller);
            waiting.remove(caller);
            beginIfIdle();
            answer.accept(Optional.empty());
        });
        beginIfIdle();
    }

    public void reply(NodeId executor, Tip tip) {
        if (owed[executor.index()] == 0) {
            host.network().unwanted(executor);
            return;
        }
        owed[executor.index()]--;
        VoteCertificate finalization = tip.finalization();
        BlockHeader header = tip.header();
        if (finalization == null || header.height() <= provenHeight) {
            count(executor, tip.nonce(), finalization == null ? 0 : header.height());
            return;
        }
        checks.run(
                executor,
                DecodedSize.of(finalization),
                () -> tip.nonce() == round,
                () -> verifier.ordering().finalized(header, finalization),
                verdict -> {
                    if (verdict instanceof Rejected<BlockHeader>(Fault fault)) {
                        peerHealth.ban(executor, fault);
                    } else {
                        provenHeight = Math.max(provenHeight, header.height());
                        count(executor, tip.nonce(), header.height());
                    }
                });
    }

    public void connected(NodeId executor) {
        send(executor);
    }

    private void count(NodeId executor, long nonce, long height) {
        if (nonce != round || inRound.isEmpty() || named.putIfAbsent(executor, height) != null) {
            return;
        }
        int needed = executors.liveQuorum();
        if (named.size() < needed) {
            return;
        }
        if (named.size() == executors.size() || lowest(needed) - lowest(needed - executors.faults()) <= NEAR_BLOCKS) {
            endRound();
        } else if (named.size() == needed) {
            furtherAnswers = host.clock().after(FURTHER_ANSWERS_MILLIS, this::endRound);
        }
    }

    /** Returns the highest of so many of the lowest heights. */
    private long lowest(int answers) {
        return named.values().stream().sorted().toList().get(answers - 1);
    }

    private void endRound() {
        floor.raise(lowest(executors.liveQuorum()));
        List<Caller> served = List.copyOf(inRound);
        inRound.clear();
        beginIfIdle();
        for (Caller caller : served) {
            caller.deadline.cancel();
            caller.answer.accept(Optional.of(floor.height()));
        }
    }

    private void beginIfIdle() {
        if (inRound.isEmpty()) {
            repeat.cancel();
            furtherAnswers.cancel();
            round++;
            named.clear();
            inRound.addAll(waiting);
            waiting.clear();
            ask(0);
        }
    }

    private void ask(int tries) {
        if (!inRound.isEmpty()) {
            executors.nodes().forEach(this::send);
            repeat = host.clock().after(Backoff.millisAfter(REPEAT_MILLIS, tries), () -> ask(tries + 1));
        }
    }

    private void send(NodeId executor) {
        if (!inRound.isEmpty() && !named.containsKey(executor) && host.network().isConnected(executor)) {
            owed[executor.index()]++;
            host.network().send(executor, new TipRequest(round));
        }
    }
}

package granary.protocol.request;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.verify.Fault;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequesterTest {
    private static final List<NodeId> PEERS =
            IntStream.range(0, 12).mapToObj(NodeId::execution).toList();
    private static final List<NodeId> THIRD = PEERS.subList(0, 4);
    private static final long ROUND_TRIP_MILLIS = 40;
    private static final long TIMEOUT_MILLIS = 500;
    private static final long RETRY_MILLIS = 1000;
    private static final long LOST_MILLIS = 8000;
    private static final long SHUN_MILLIS = 30_000;
    private static final int BYTES = 100_000;

    private final FakeHost host = new FakeHost();
    private final Map<Peer, BiConsumer<Wanted, Peer>> behaviours = new HashMap<>();
    private final List<Peer> asked = new ArrayList<>();
    private Requester requester = requester(Priority.CATCHING_UP, Integer.MAX_VALUE);
    private long millisPerAnswer;
    private long linkFreeMillis;
    private long longestQueueMillis;

    @Test
    void aPromptPeerIsTheOnlyOneAsked() {
        Wanted wanted = want(0);
        host.runFor(60_000);

        assertThat(wanted.doneMillis).isEqualTo(ROUND_TRIP_MILLIS);
        assertThat(asked).containsExactly(PEERS.getFirst());
    }

    @Test
    void refusalsCostARoundTripEachAndNoTimeout() {
        THIRD.forEach(peer -> answers(peer, (open, _) -> open.refused(peer)));
        Wanted wanted = want(0);
        host.runFor(60_000);

        assertThat(wanted.doneMillis).isEqualTo(5 * ROUND_TRIP_MILLIS);
        assertThat(host.blamed).isEmpty();
    }

    @Test
    void aSilentPeerCostsOneTimeoutAndIsUsedAgainOnceItServes() {
        behaviours.put(PEERS.getFirst(), (_, _) -> {});
        Wanted first = want(0);
        host.runFor(1000);
        Wanted second = want(0);
        host.runFor(OpenRequest.PROBE_MILLIS);

        assertThat(first.doneMillis).isEqualTo(TIMEOUT_MILLIS + ROUND_TRIP_MILLIS);
        assertThat(second.doneMillis).isEqualTo(1000 + ROUND_TRIP_MILLIS);

        behaviours.clear();
        want(0);
        host.runFor(100);
        asked.clear();
        want(0);
        assertThat(asked).containsExactly(PEERS.getFirst());
    }

    @Test
    void aLiarIsBlamedAndShunned() {
        answers(PEERS.getFirst(), (open, peer) -> open.lied(peer, Fault.BAD_SNAPSHOT));
        for (long millis = 0; millis < SHUN_MILLIS; millis += 1000) {
            want(0);
            host.runFor(1000);
        }

        assertThat(host.blamed).containsExactly(PEERS.getFirst());
        assertThat(asked).containsOnlyOnce(PEERS.getFirst());
    }

    @ParameterizedTest
    @CsvSource({"300, 300", "-5, 20", "2000000000, 2000"})
    void busyPeersAreAskedAgainWhenTheySaidWithinLimits(long saidMillis, long restMillis) {
        PEERS.forEach(peer -> answers(peer, (open, _) -> open.busy(peer, saidMillis)));
        var wanted = new Wanted(List.of(PEERS.getFirst()));
        wanted.open.start();
        behaviours.clear();
        host.runFor(60_000);

        assertThat(wanted.doneMillis).isEqualTo(restMillis + 2 * ROUND_TRIP_MILLIS);
        assertThat(asked).hasSize(2);
    }

    @Test
    void whatEverybodyRefusesIsAskedForAgainAtASteadyPace() {
        PEERS.forEach(peer -> answers(peer, OpenRequest::refused));
        Wanted wanted = want(0);
        host.runFor(10 * RETRY_MILLIS);
        assertThat(Collections.frequency(asked, PEERS.getFirst())).isBetween(9, 11);

        behaviours.clear();
        host.runFor(RETRY_MILLIS);
        assertThat(wanted.doneMillis).isPositive();
    }

    /** The liar's rest always ends just as a timeout comes, so its turn always seems to be still ahead. */
    @Test
    void aPeerThatIsAlwaysBusyCannotKeepTheOthersFromBeingAskedAgain() {
        PEERS.forEach(peer -> answers(peer, OpenRequest::refused));
        answers(
                PEERS.getFirst(),
                (open, liar) -> open.busy(liar, TIMEOUT_MILLIS - host.steadyMillis() % TIMEOUT_MILLIS));
        var wanted = new Wanted(THIRD);
        wanted.open.start();
        host.runFor(TIMEOUT_MILLIS - 1);

        behaviours.keySet().retainAll(List.of(PEERS.getFirst()));
        host.runFor(60_000);

        assertThat(wanted.doneMillis).isBetween(TIMEOUT_MILLIS, TIMEOUT_MILLIS + RETRY_MILLIS);
    }

    @Test
    void aLostRequestIsRepeatedAndEachSendingMayBeAnsweredOnlyOnce() {
        NodeId peer = PEERS.getFirst();
        behaviours.put(peer, (_, _) -> {});
        var wanted = new Wanted(List.of(peer));
        wanted.open.start();
        host.runFor(LOST_MILLIS - 1);
        assertThat(asked).hasSize(1);
        host.runFor(RETRY_MILLIS);
        assertThat(asked).hasSize(2);
        requester.connected(peer);
        assertThat(asked).hasSize(3);

        assertThat(wanted.open.answered(PEERS.getLast())).isFalse();
        assertThat(wanted.open.answered(peer)).isTrue();
        assertThat(wanted.open.answered(peer)).isFalse();
    }

    @Test
    void peersWithoutALinkAreNotWaitedFor() {
        host.disconnected.addAll(THIRD);
        want(0);

        assertThat(asked).containsExactly(PEERS.get(THIRD.size()));
    }

    @Test
    void noPeerHasMoreThanItsShareOpen() {
        requester = requester(Priority.LIVE, 2);
        List<Wanted> all = IntStream.range(0, 30).mapToObj(_ -> want(0)).toList();
        assertThat(asked).hasSize(2 * PEERS.size());
        host.runFor(2 * ROUND_TRIP_MILLIS);

        assertThat(all).allMatch(wanted -> wanted.doneMillis > 0);
        assertThat(asked).hasSize(30);
    }

    @Test
    void cancelledRequestsAskNobodyAndLeaveTheBudgetWhole() {
        PEERS.forEach(peer -> behaviours.put(peer, (_, _) -> {}));
        wantMany(100);
        int withinBudget = asked.size();
        requester.cancelAll();
        host.runFor(60_000);
        assertThat(asked).hasSize(withinBudget).hasSizeLessThan(100);

        wantMany(100);
        assertThat(asked).hasSize(2 * withinBudget);
    }

    /** A real clock moves on within an event, as when the process is paused. */
    @Test
    void requestsThatTimeOutAsTheyBeginLeaveTheBudgetWhole() {
        PEERS.forEach(peer -> behaviours.put(peer, (_, _) -> {}));
        for (int reading = 0; reading < 100; reading++) {
            host.pauseAtReading(reading, TIMEOUT_MILLIS);
            want(0).open.cancel();
        }
        host.pauseAtReading(0, 0);
        asked.clear();

        wantMany(100);

        assertThat(asked).hasSize((int) Math.ceilDiv(LinkBudget.LEAST_BYTES, BYTES));
    }

    @Test
    void liveRequestsDoNotWaitForTheBudget() {
        requester = requester(Priority.LIVE, Integer.MAX_VALUE);
        wantMany(100);

        assertThat(asked).hasSize(100);
    }

    /** These are links of 800 and 100 Mbit/s. */
    @ParameterizedTest
    @ValueSource(longs = {1, 8})
    void catchingUpFillsTheLinkButNotItsQueue(long millisEach) {
        millisPerAnswer = millisEach;
        List<Wanted> all = wantMany(3000);
        host.runFor(3300 * millisEach);

        assertThat(all).allMatch(wanted -> wanted.doneMillis > 0);
        assertThat(asked).hasSize(3000);
        assertThat(longestQueueMillis).isLessThan(200);
    }

    @Test
    void aLinkThatIsSlowerThanTheTimeoutCarriesFewCopies() {
        millisPerAnswer = 200;
        List<Wanted> all = wantMany(300);
        host.runFor(330 * millisPerAnswer);

        assertThat(all).allMatch(wanted -> wanted.doneMillis > 0);
        assertThat(asked).hasSizeLessThan(330);
    }

    @ParameterizedTest
    @ValueSource(longs = {TIMEOUT_MILLIS - 2 * ROUND_TRIP_MILLIS, 3_600_000})
    void aThirdThatIsSlowOrSilentDoesNotUseUpTheBudget(long lagMillis) {
        millisPerAnswer = 4;
        THIRD.forEach(slow -> behaviours.put(slow, (wanted, _) -> host.after(lagMillis, () -> serve(wanted, slow))));
        List<Wanted> all = wantMany(3000);
        host.runFor(4000 * millisPerAnswer);

        assertThat(all).allMatch(wanted -> wanted.doneMillis > 0);
    }

    private Requester requester(Priority priority, int openPerPeer) {
        return new Requester(
                host.host(),
                new RequestPolicy(
                        priority,
                        TIMEOUT_MILLIS,
                        LOST_MILLIS,
                        LOST_MILLIS,
                        RETRY_MILLIS,
                        LOST_MILLIS,
                        openPerPeer,
                        SHUN_MILLIS),
                PEERS.size());
    }

    private List<Wanted> wantMany(int count) {
        return IntStream.range(0, count).mapToObj(this::want).toList();
    }

    private Wanted want(int turn) {
        var wanted = new Wanted(Request.inTurn(PEERS, turn));
        wanted.open.start();
        return wanted;
    }

    private void answers(Peer peer, BiConsumer<OpenRequest, Peer> verdict) {
        behaviours.put(
                peer,
                (wanted, _) -> host.after(ROUND_TRIP_MILLIS, () -> {
                    if (wanted.open.answered(peer)) {
                        verdict.accept(wanted.open, peer);
                    }
                }));
    }

    /** All answers pass through one queue, at the asker's link. */
    private void serve(Wanted wanted, Peer peer) {
        host.after(ROUND_TRIP_MILLIS, () -> {
            linkFreeMillis = Math.max(linkFreeMillis, host.steadyMillis()) + millisPerAnswer;
            longestQueueMillis = Math.max(longestQueueMillis, linkFreeMillis - host.steadyMillis());
            host.after(linkFreeMillis - host.steadyMillis(), () -> {
                if (wanted.open.answered(peer)) {
                    wanted.doneMillis = host.steadyMillis();
                    wanted.open.served(peer);
                    wanted.open.finish();
                }
            });
        });
    }

    private final class Wanted implements Request {
        final OpenRequest open = requester.open(this);
        final List<NodeId> candidates;
        long doneMillis;

        Wanted(List<NodeId> candidates) {
            this.candidates = candidates;
        }

        @Override
        public List<NodeId> candidates() {
            return candidates;
        }

        @Override
        public long bytes() {
            return BYTES;
        }

        @Override
        public void sendTo(List<Peer> peers) {
            asked.addAll(peers);
            peers.forEach(peer ->
                    behaviours.getOrDefault(peer, RequesterTest.this::serve).accept(this, peer));
        }
    }
}

package granary.protocol.request;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.Bytes;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.limit.SharedRate;
import granary.protocol.message.ExecutionMessage.Chunk;
import granary.protocol.message.ExecutionMessage.ChunkBusy;
import granary.protocol.message.Message;
import granary.protocol.request.Responder.Asked;
import granary.protocol.request.Responder.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ResponderTest {
    private static final NodeId GREEDY = NodeId.execution(0);
    private static final NodeId MODEST = NodeId.execution(1);
    private static final int WAITING_EACH = 100;

    private final FakeHost host = new FakeHost();
    private final List<Long> made = new ArrayList<>();
    private Responder<Long> responder = responder(Priority.CATCHING_UP);
    private boolean liveWorkIsBehind;
    private long costBytes;

    @Test
    void aModestPeerWaitsForOneTaskOfAGreedyOne() {
        askMany(GREEDY, 50);
        responder.submit(MODEST, 99L);
        host.runFor(3 * FakeHost.TASK_MILLIS);

        assertThat(sentTo(MODEST)).containsExactly(part(99, 0), part(99, 1));
    }

    @Test
    void aPeerBeyondItsQueueIsToldSoAtOnce() {
        askMany(GREEDY, WAITING_EACH + 2);

        assertThat(sentTo(GREEDY)).containsExactly(new ChunkBusy(WAITING_EACH + 1, Responder.QUEUE_FULL_MILLIS));
    }

    @Test
    void aPeerBeyondItsRateIsToldWhenToAskAgain() {
        costBytes = 1300;
        askMany(GREEDY, 2);
        host.runFor(FakeHost.TASK_MILLIS);
        assertThat(sentTo(GREEDY)).containsExactly(part(0, 0), part(0, 1), new ChunkBusy(1, 300));

        host.runFor(300);
        responder.submit(GREEDY, 1L);
        host.runFor(FakeHost.TASK_MILLIS);
        assertThat(made).containsExactly(0L, 1L);
    }

    @Test
    void catchingUpTakesAFifthOfTheTimeWhileLiveWorkIsBehind() {
        liveWorkIsBehind = true;
        askMany(GREEDY, 100);
        host.runFor(1000);
        assertThat(made).hasSize(10);

        liveWorkIsBehind = false;
        host.runFor(1000);
        assertThat(made).hasSize(60);
    }

    @Test
    void liveAnswersYieldToNothing() {
        responder = responder(Priority.LIVE);
        liveWorkIsBehind = true;
        host.drainedFor.put(GREEDY, 0);
        askMany(GREEDY, 50);
        host.runFor(1000);

        assertThat(sentTo(GREEDY)).hasSize(100);
    }

    @Test
    void partsWaitForAnEmptyLinkAndNothingMoreIsMadeMeanwhile() {
        host.drainedFor.put(GREEDY, 1);
        askMany(GREEDY, 3);
        responder.submit(MODEST, 99L);
        host.runFor(1000);
        assertThat(sentTo(GREEDY)).containsExactly(part(0, 0));
        assertThat(made).containsExactly(0L, 99L);

        host.drainedFor.clear();
        host.runFor(100);
        assertThat(sentTo(GREEDY)).hasSize(6);
    }

    @Test
    void aCancelledRequestIsNeitherMadeNorSentFurther() {
        host.drainedFor.put(GREEDY, 1);
        askMany(GREEDY, 3);
        host.runFor(100);
        responder.cancel(MODEST, _ -> true, _ -> true);
        responder.cancel(GREEDY, request -> request < 2, part -> ((Chunk) part).request() < 2);
        host.drainedFor.clear();
        host.runFor(100);

        assertThat(sentTo(GREEDY)).containsExactly(part(0, 0), part(2, 0), part(2, 1));
    }

    @Test
    void aMembersStalledLinkDoesNotHoldUpItsOthersForEver() {
        var stalled = new ClientId(0, 1);
        var other = new ClientId(0, 2);
        host.drainedFor.put(stalled, 0);
        responder.submit(stalled, 0L);
        responder.submit(other, 1L);
        host.runFor(AnswerOutbox.STALLED_MILLIS + 100);

        assertThat(sentTo(other)).hasSize(2);
        assertThat(sentTo(stalled)).isEmpty();
    }

    @Test
    void nothingIsSentAfterClosing() {
        askMany(GREEDY, 3);
        responder.close();
        askMany(GREEDY, 3);
        host.runFor(1000);

        assertThat(host.sent).isEmpty();
    }

    private void askMany(Peer peer, int count) {
        LongStream.range(0, count).forEach(request -> responder.submit(peer, request));
    }

    private List<Message> sentTo(Peer peer) {
        return host.sent.stream()
                .filter(sent -> sent.to().equals(peer))
                .map(FakeHost.Sent::message)
                .toList();
    }

    private static Chunk part(long request, int part) {
        return new Chunk(request, part, 2, Bytes.EMPTY);
    }

    private Responder<Long> responder(Priority priority) {
        var limits = new Responder.Limits(priority, new SharedRate(host, 1000, 1000), WAITING_EACH, 1);
        return new Responder<>(host.host(), limits, () -> liveWorkIsBehind, new Responder.Source<>() {
            @Override
            public void answer(List<Asked<Long>> requests, Consumer<List<Reply>> done) {
                long request = requests.getFirst().request();
                host.runInBackground(
                        () -> {
                            made.add(request);
                            return List.of(new Reply(List.of(part(request, 0), part(request, 1)), costBytes));
                        },
                        done);
            }

            @Override
            public Message busy(Long request, int waitMillis) {
                return new ChunkBusy(request, waitMillis);
            }
        });
    }
}

package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.peer.ExecutorSelector;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage.Found;
import granary.protocol.message.ClientMessage.Read;
import granary.protocol.register.LeafRange;
import granary.testbed.sim.NetworkSize;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A new client reads 1,024 accounts as {@code AccountFinder} does for {@code pay}: 256 at a time, each with the commands'
 * timeout. Its own executor tells the truth ever more slowly, and the next ones in its order may be silent. All the others
 * answer at once.
 */
class DawdlingReadsTest {
    private static final int READS = 1024;
    private static final int AT_ONCE = 256;
    private static final long TIMEOUT_MILLIS = 30_000;

    /** For each 64 reads, a little less than the client will then wait before it asks a fourth executor. */
    private static final List<Long> LAGS_MILLIS = List.of(900L, 2400L, 6500L, 9500L);

    private final Stage stage = new Stage(NetworkSize.FULL);
    private final List<NodeId> order = ExecutorSelector.order(stage.genesis, 0);
    private final Map<Long, Long> firstSeenMillis = new HashMap<>();
    private int ended;
    private int unanswered;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void readsAreAnsweredAlthoughTheFirstExecutorsDawdle(int liars) {
        order.subList(0, liars).forEach(this::dawdle);

        for (int asked = AT_ONCE; asked <= READS; asked += AT_ONCE) {
            for (int read = 0; read < AT_ONCE; read++) {
                stage.client.run(() -> stage.client.machine().read(LeafRange.of(1), TIMEOUT_MILLIS, answer -> {
                    ended++;
                    unanswered += answer.isEmpty() ? 1 : 0;
                }));
            }
            int all = asked;
            stage.world.runUntil(() -> ended == all, TIMEOUT_MILLIS + 1000);
        }

        assertThat(unanswered)
                .as("reads that timed out, with %d of 13 executors faulty", liars)
                .isZero();
    }

    /** A read that two liars get together is a race, which would soon be hedged to five. So it is answered at once. */
    private void dawdle(NodeId liar) {
        stage.executorLags(liar, 3_600_000);
        stage.scripted(liar).on(Read.class, (_, read) -> {
            long nowMillis = stage.world.elapsedMillis();
            Long seenMillis = firstSeenMillis.putIfAbsent(read.request(), nowMillis);
            if (seenMillis == null) {
                answerAfter(LAGS_MILLIS.get((int) Math.min(LAGS_MILLIS.size() - 1, read.request() / 64)), read);
            } else if (nowMillis - seenMillis < 10) {
                answerAfter(10, read);
            }
        });
    }

    private void answerAfter(long millis, Read read) {
        stage.world.after(
                millis,
                () -> stage.tell(
                        order.getFirst(),
                        new Found(
                                read.request(),
                                stage.chain.seal(),
                                stage.chain.account(read.range().first()))));
    }
}

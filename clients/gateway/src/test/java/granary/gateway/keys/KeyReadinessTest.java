package granary.gateway.keys;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.keys.KeyProgress;
import granary.protocol.keys.KeyLog;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeyReadinessTest {
    private final Map<KeyLog, KeyProgress> logs = new EnumMap<>(KeyLog.class);
    private long nowNanos;
    private final KeyReadiness readiness =
            new KeyReadiness(log -> logs.getOrDefault(log, new KeyProgress(true, false, 0, 0)), () -> nowNanos);

    @Test
    void everyLogThatPaysMustBeRead() {
        logs.put(KeyLog.RUNS, new KeyProgress(false, false, 0, 9));
        assertThat(readiness.progress().ready()).isTrue();

        logs.put(KeyLog.FILES, new KeyProgress(false, false, 2, 9));
        assertThat(readiness.progress()).isEqualTo(new KeyProgress(false, false, 2, 9));
    }

    @Test
    void aRetryIsAdvisedForWhenTheRestWillHaveBeenRead() {
        logs.put(KeyLog.REQUESTS, new KeyProgress(false, false, 1_000_000, 30_000_000));
        assertThat(readiness.retryAfter()).isEqualTo(Duration.ofSeconds(1));

        nowNanos += Duration.ofSeconds(8).toNanos();
        logs.put(KeyLog.REQUESTS, new KeyProgress(false, false, 5_000_000, 30_000_000));
        assertThat(readiness.retryAfter()).isEqualTo(Duration.ofSeconds(50));

        logs.clear();
        assertThat(readiness.retryAfter()).isEqualTo(Duration.ofSeconds(1));
    }

    @Test
    void aGatewayThatAwaitsTheUpgradeSaysSo() {
        logs.put(KeyLog.REQUESTS, new KeyProgress(false, true, 0, 0));

        assertThat(KeyReadiness.explain(readiness.progress())).contains("granary upgrade");
        assertThat(readiness.retryAfter()).isEqualTo(Duration.ofMinutes(1));
    }
}

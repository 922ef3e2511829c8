package granary.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PublicKeyTest {
    private static final int KEYS = 1 << 16;

    /** Comparing each key with all the others would take minutes of processor time. */
    @Test
    void keysThatWereCraftedToShareAHashCodeDoNotSlowASet() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long limitNanos = threads.getCurrentThreadCpuTime() + TimeUnit.SECONDS.toNanos(10);
        var keys = new HashSet<PublicKey>();
        for (int number = 0; number < KEYS && threads.getCurrentThreadCpuTime() < limitNanos; number++) {
            var bytes = new byte[PublicKey.BYTES];
            for (int at = 0; at < bytes.length; at += 2) {
                bytes[at] = (byte) (number >> at & 3);
                bytes[at + 1] = (byte) (-31 * bytes[at]);
            }
            keys.add(PublicKey.of(bytes));
        }

        assertThat(keys.size()).isEqualTo(KEYS);
        assertThat(keys.stream().map(PublicKey::hashCode).distinct()).hasSize(1);
    }
}

package granary.runtime.link;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.PublicKey;
import granary.runtime.Loopback;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.util.ReferenceCountUtil;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Each node that is dialled has a TLS context of its own, which is made on the main thread. */
class DialingCostTest extends LinksFixture {
    private static final int NODES = 104;

    @Test
    void aClientOfAFullNetworkPreparesItsLinksInAMoment() {
        var tls = new Tls(() -> Loopback.rosterOf(net.genesis), Loopback.member(0), Runnable::run);
        ThreadMXBean clocks = ManagementFactory.getThreadMXBean();
        long beforeNanos = clocks.getCurrentThreadCpuTime();

        for (int node = 0; node < NODES; node++) {
            ReferenceCountUtil.release(tls.dialing(
                            PublicKey.of(Arrays.copyOf(new byte[] {(byte) node}, PublicKey.BYTES)),
                            PooledByteBufAllocator.DEFAULT)
                    .engine());
        }

        assertThat((clocks.getCurrentThreadCpuTime() - beforeNanos) / 1_000_000)
                .as("ms of processor time")
                .isLessThan(400);
    }
}

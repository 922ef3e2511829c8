package granary.runtime.link;

import static granary.runtime.Loopback.await;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.protocol.wire.Wire;
import granary.runtime.Loopback;
import granary.runtime.Probe;
import granary.testkit.Slow;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;

/**
 * Netty reads all that a socket holds once its peer has hung up, whether or not the link is waiting for its turn. A
 * node has 256 MiB of direct memory, and each allocation beyond that stops its main thread for half a second.
 */
@Slow
class HalfClosedLinksTest extends LinksFixture {
    private static final int MEMBERS = 2;
    private static final long MIB = 1 << 20;
    private static final int WARM_UP_FRAMES = 8;

    @Test
    void membersThatHangUpAllTheirConnectionsAtOnceStayWithinTheirQuotas() throws Exception {
        Probe store = net.start(STORE).nextIncarnation();
        var heard = new AtomicInteger();
        store.onReceive = _ -> heard.incrementAndGet();
        // Large frames that are read quickly make the kernel widen each connection's window.
        byte[] large = new LayoutWriter().sized(Wire.encode(submit(1 << 20))).toArray();
        var links = new ArrayList<SSLSocket>();
        for (int i = 0; i < MEMBERS * PeerQuota.MAX_CONNECTIONS; i++) {
            links.add(bareLink(Loopback.member(i % MEMBERS)));
            for (int frame = 0; frame < WARM_UP_FRAMES; frame++) {
                links.getLast().getOutputStream().write(large);
            }
            await(() -> heard.get() == WARM_UP_FRAMES * links.size());
        }
        long before = directBytes();
        var most = new AtomicLong();
        store.onReceive = _ -> {
            most.accumulateAndGet(directBytes(), Math::max);
            LockSupport.parkNanos(1_000_000);
        };
        var burst = new LayoutWriter();
        IntStream.range(0, 100_000).forEach(_ -> burst.sized(Wire.encode(new Progress(1))));

        // The node is busy for a moment, so that it learns of all the ends together.
        var goOn = new CompletableFuture<Void>();
        store.run(goOn::join);
        for (SSLSocket link : links) {
            Thread.startVirtualThread(() -> sendAndHangUp(link, burst.toArray()));
        }
        Thread.sleep(3000);
        goOn.complete(null);
        for (int look = 0; look < 3000; look++) {
            most.accumulateAndGet(directBytes(), Math::max);
            Thread.sleep(1);
        }

        assertThat((most.get() - before) / MIB)
                .as("MiB of direct memory that two members took, with 16 allowed to each and 16 to spare")
                .isLessThanOrEqualTo(MEMBERS * 16 + 16);
    }

    private static void sendAndHangUp(SSLSocket link, byte[] bytes) {
        try {
            link.getOutputStream().write(bytes);
            link.shutdownOutput();
        } catch (IOException _) {
            // The node may drop the link.
        }
    }

    private static long directBytes() {
        return PooledByteBufAllocator.DEFAULT.metric().usedDirectMemory();
    }
}

package granary.runtime.link;

import static granary.runtime.Loopback.await;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage.TipRequest;
import granary.runtime.Probe;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** How an orderer shares its thread between the storage nodes and its own events, of which one is always due. */
class HolderTurnsTest extends LinksFixture {
    private static final NodeId ORDERER = NodeId.ordering(0);
    private static final int MESSAGES_EACH = 30;

    @Test
    void allHoldersGetOneTurnBetweenTheOrderersOwnEvents() {
        assertThat(messagesBetweenEvents(5_000_000, 0)).allMatch(count -> count <= 2);
    }

    /** A message takes an ordinary turn, and an event takes longer than one turn for each holder. */
    @Test
    void theirTurnIsLongerWhenTheyHadToWaitForIt() {
        assertThat(messagesBetweenEvents(1_000_000, 10_000_000)).anyMatch(count -> count > 2);
    }

    private List<Integer> messagesBetweenEvents(long messageNanos, long eventNanos) {
        Probe orderer = net.start(ORDERER).nextIncarnation();
        var holders = new ArrayList<Probe>();
        for (NodeId node : net.genesis.storage().nodes()) {
            Probe holder = net.start(node).nextIncarnation();
            await(() -> holder.ask(() -> holder.host.network().isConnected(ORDERER)));
            holders.add(holder);
        }
        var heard = new AtomicInteger();
        var sinceEvent = new AtomicInteger();
        var allSent = new CompletableFuture<Boolean>();
        var counts = new ArrayList<Integer>();
        orderer.onReceive = _ -> {
            allSent.join();
            LockSupport.parkNanos(messageNanos);
            sinceEvent.incrementAndGet();
            heard.incrementAndGet();
        };
        orderer.ask(() -> {
            orderer.host.clock().every(0, () -> {
                if (sinceEvent.get() > 0) {
                    counts.add(sinceEvent.getAndSet(0));
                    LockSupport.parkNanos(eventNanos);
                }
            });
            return orderer;
        });
        for (Probe holder : holders) {
            for (int i = 0; i < MESSAGES_EACH; i++) {
                holder.send(ORDERER, new TipRequest(i));
            }
        }
        allSent.complete(true);
        await(() -> heard.get() == MESSAGES_EACH * holders.size());
        return orderer.ask(() -> List.copyOf(counts));
    }
}

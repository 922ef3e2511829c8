package granary.runtime.link;

import static granary.runtime.Loopback.await;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage.TipRequest;
import granary.runtime.Probe;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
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

    /** The first message earns a long turn, which finds nothing to do. The next two take more than an ordinary one. */
    @Test
    void aLongTurnThatWasNotUsedLeavesNoLinkUnread() {
        Probe orderer = net.start(ORDERER).nextIncarnation();
        Probe holder = connectedHolder(STORE);
        var heard = new AtomicInteger();
        orderer.onReceive = _ -> {
            LockSupport.parkNanos(1_200_000);
            if (heard.incrementAndGet() == 1) {
                orderer.host.clock().after(0, () -> LockSupport.parkNanos(10_000_000));
            }
        };
        send(holder, 1);
        await(() -> heard.get() == 1);
        LockSupport.parkNanos(100_000_000);

        send(holder, 2);

        await(() -> heard.get() == 3);
    }

    /** The orderer is held up, as by a collection of garbage, while it handles a message of the first holder. */
    @Test
    void aHolderDoesNotPayForTheOrderersPauseWhileAnotherFloods() {
        Probe orderer = net.start(ORDERER).nextIncarnation();
        Probe unlucky = connectedHolder(STORE);
        Probe flooder = connectedHolder(NodeId.storage(1));
        var allSent = new CompletableFuture<Boolean>();
        var senders = new CopyOnWriteArrayList<Peer>();
        orderer.onReceive = received -> {
            senders.add(received.sender());
            LockSupport.parkNanos(senders.size() == 1 ? 500_000_000 : 1_000_000);
            if (senders.size() == 5) {
                allSent.join();
            }
        };
        send(unlucky, 1);
        await(() -> senders.size() == 1);
        send(flooder, 100);
        await(() -> senders.size() == 5);

        send(unlucky, 1);
        LockSupport.parkNanos(100_000_000);
        allSent.complete(true);

        await(() -> senders.size() == 102);
        assertThat(senders.lastIndexOf(STORE)).isLessThan(50);
    }

    private Probe connectedHolder(NodeId node) {
        Probe holder = net.start(node).nextIncarnation();
        await(() -> holder.ask(() -> holder.host.network().isConnected(ORDERER)));
        return holder;
    }

    /** In one event, so that the messages arrive together. */
    private static void send(Probe holder, int messages) {
        holder.ask(() -> {
            for (int i = 0; i < messages; i++) {
                holder.host.network().send(ORDERER, new TipRequest(i));
            }
            return holder;
        });
    }

    private List<Integer> messagesBetweenEvents(long messageNanos, long eventNanos) {
        Probe orderer = net.start(ORDERER).nextIncarnation();
        List<Probe> holders = net.genesis.storage().nodes().stream()
                .map(this::connectedHolder)
                .toList();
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

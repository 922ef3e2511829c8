package granary.execution.serve;

import granary.execution.ledger.Ledger;
import granary.execution.ledger.history.SealedHead;
import granary.execution.limit.MemoryQuota;
import granary.protocol.genesis.ClientId;
import granary.protocol.limit.FairScheduler;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Host;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.verify.Fault;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Answers reads of the register with Merkle proofs. A read is answered at once under the latest seal, if that reaches
 * the reader's floor and is close behind the ledger. Otherwise a read is proven at the present height and held until
 * that height is sealed, since the ledger does not wait for seals. If the seals skip that height, the read is proven
 * again.
 */
final class ReadServer {
    /** The reads that one member may have waiting. */
    private static final int READS_PER_MEMBER = 2048;
    /** One member's share of the proven leaves that wait for a seal. */
    private static final int HELD_LEAVES_PER_MEMBER = 4 * LeafRange.PAGE_SIZE;

    /** This rate is for all members together, and takes about a fifth of the machine's thread. */
    private static final int LEAVES_PER_SECOND = 256 * LeafRange.PAGE_SIZE;

    /** The burst that {@link #LEAVES_PER_SECOND} allows. */
    private static final int BURST_LEAVES = 4 * LeafRange.PAGE_SIZE;

    /** A read is dropped after this long, because the reader has asked another node by then. */
    private static final long TIMEOUT_MILLIS = 10_000;

    private record Pending(
            ClientId client, ReadTarget query, int weight, long deadlineMillis, Consumer<ClientMessage.Found> taker) {}

    private record Held(Pending pending, long height, ProvenRecords proven) {}

    private final Host host;
    private final ReadView readView;
    private final MemoryQuota reads;
    private final MemoryQuota heldLeaves;
    private final FairScheduler scheduler;
    private final Map<ClientId, Integer> readsByConnection = new HashMap<>();

    /** These reads wait for the ledger, a seal or room on a link. The scheduler has those that wait for their turn. */
    private final Deque<Pending> waiting = new ArrayDeque<>();

    /** The proven reads that wait for a seal, in rising order of height. */
    private final Deque<Held> held = new ArrayDeque<>();

    ReadServer(Host host, ReadView readView) {
        this.host = host;
        this.readView = readView;

        reads = new MemoryQuota(READS_PER_MEMBER, READS_PER_MEMBER, 0);
        heldLeaves = new MemoryQuota(HELD_LEAVES_PER_MEMBER, 8L * HELD_LEAVES_PER_MEMBER, 16L * HELD_LEAVES_PER_MEMBER);
        scheduler = new FairScheduler(host.clock(), LEAVES_PER_SECOND, BURST_LEAVES, 1);
    }

    void read(ClientId client, ReadTarget query) {
        read(client, query, found -> host.network().send(client, found));
    }

    /** Works as any read of that client does, but gives the answer to the taker. A read that is dropped gives none. */
    void read(ClientId client, ReadTarget query, Consumer<ClientMessage.Found> taker) {
        if (!reads.admits(client.member(), 1)) {
            refuse(client);
            return;
        }
        charge(client, 1);
        advance(new Pending(
                client,
                query,
                query.weight(readView.ledger().register()),
                host.clock().steadyMillis() + TIMEOUT_MILLIS,
                taker));
    }

    /** A member's honest processes may together fill its quota. Only a connection that does so alone has misbehaved. */
    private void refuse(ClientId client) {
        host.monitor().count("requests_refused", 1);
        if (readsByConnection.getOrDefault(client, 0) >= READS_PER_MEMBER) {
            host.monitor().blame(client, Fault.OVER_QUOTA);
        }
    }

    private void charge(ClientId client, int count) {
        reads.charge(client.member(), count);
        readsByConnection.merge(client, count, (before, more) -> before + more == 0 ? null : before + more);
    }

    void sealed(SealedHead sealed) {
        while (!held.isEmpty() && held.getFirst().height <= sealed.height()) {
            Held next = held.remove();
            heldLeaves.charge(next.pending.client.member(), -next.pending.weight());
            if (next.height == sealed.height() && readView.isOpen()) {
                answer(next.pending, sealed, next.proven);
            } else {
                waiting.add(next.pending);
            }
        }
        advanceWaiting();
    }

    void advanceWaiting() {
        for (int count = waiting.size(); count > 0; count--) {
            advance(waiting.remove());
        }
    }

    private void advance(Pending pending) {
        if (host.clock().steadyMillis() > pending.deadlineMillis
                || !host.network().isConnected(pending.client)) {
            charge(pending.client, -1);
        } else if (reachesFloor(readView.ledger().head().height(), pending)) {
            scheduler.submit(pending.client, finished -> finished.accept(prove(pending) ? pending.weight : 0));
        } else {
            waiting.add(pending);
        }
    }

    /** Returns false if the read cannot be proven yet, and so waits again. */
    private boolean prove(Pending pending) {
        SealedHead sealed = readView.sealed();
        boolean mayAnswer = readView.isOpen() && host.network().hasRoom(pending.client);
        if (mayAnswer && sealed != null && answerUnder(sealed, pending)) {
            return true;
        }
        if (mayAnswer && canHold(pending)) {
            long height = readView.ledger().head().height();
            heldLeaves.charge(pending.client.member(), pending.weight());
            held.add(new Held(pending, height, readView.prove(pending.query, height)));
            return true;
        }
        waiting.add(pending);
        return false;
    }

    private boolean answerUnder(SealedHead sealed, Pending pending) {
        if (!reachesFloor(sealed.height(), pending)
                || !readView.canProve(sealed, host.clock().steadyMillis())) {
            return false;
        }
        ProvenRecords proven = readView.prove(pending.query, sealed.height());
        if (!pending.query.answeredBy().test(proven)) {
            return false;
        }
        answer(pending, sealed, proven);
        return true;
    }

    private boolean canHold(Pending pending) {
        Ledger ledger = readView.ledger();
        return readView.isSealable()
                && reachesFloor(ledger.head().height(), pending)
                && heldLeaves.admits(pending.client.member(), pending.weight());
    }

    private static boolean reachesFloor(long height, Pending pending) {
        return height >= pending.query.floorHeight();
    }

    private void answer(Pending pending, SealedHead sealed, ProvenRecords proven) {
        charge(pending.client, -1);
        pending.taker.accept(new ClientMessage.Found(pending.query.request(), sealed.seal(), proven));
    }
}

package granary.execution.serve;

import granary.execution.ledger.Ledger;
import granary.execution.ledger.history.SealedHead;
import granary.execution.limit.MemoryQuota;
import granary.protocol.genesis.ClientId;
import granary.protocol.limit.FairScheduler;
import granary.protocol.port.Host;
import granary.protocol.register.LeafRange;
import granary.protocol.verify.Fault;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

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

    private record Pending(ClientId client, ReadTarget query, int weight, long deadlineMillis) {}

    private record Held(Pending pending, long height, ReadTarget.Proof proof) {}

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

    /** A read that is dropped gives its target no answer. */
    void read(ClientId client, ReadTarget query) {
        if (!reads.admits(client.member(), query.places())) {
            refuse(client);
            return;
        }
        charge(client, query, 1);
        advance(new Pending(
                client,
                query,
                query.weight(readView.ledger().register()),
                host.clock().steadyMillis() + TIMEOUT_MILLIS));
    }

    /** A member's honest processes may together fill its quota. Only a connection that does so alone has misbehaved. */
    private void refuse(ClientId client) {
        host.monitor().count("requests_refused", 1);
        if (readsByConnection.getOrDefault(client, 0) >= READS_PER_MEMBER) {
            host.monitor().blame(client, Fault.OVER_QUOTA);
        }
    }

    private void charge(ClientId client, ReadTarget query, int count) {
        reads.charge(client.member(), (long) count * query.places());
        readsByConnection.merge(client, count, (before, more) -> before + more == 0 ? null : before + more);
    }

    void sealed(SealedHead sealed) {
        while (!held.isEmpty() && held.getFirst().height <= sealed.height()) {
            Held next = held.remove();
            heldLeaves.charge(next.pending.client.member(), -next.pending.weight());
            if (next.height == sealed.height() && readView.isOpen()) {
                answer(next.pending, sealed, next.proof);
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
            charge(pending.client, pending.query, -1);
        } else if (reachesFloor(readView.ledger().head().height(), pending)) {
            scheduler.submit(pending.client, finished -> finished.accept(prove(pending)));
        } else {
            waiting.add(pending);
        }
    }

    /** Returns the proof's weight, or 0 if the read cannot be proven yet, and so waits again. */
    private int prove(Pending pending) {
        SealedHead sealed = readView.sealed();
        boolean mayAnswer = readView.isOpen() && host.network().hasRoom(pending.client);
        if (mayAnswer && sealed != null) {
            Optional<ReadTarget.Proof> proof = proveUnder(sealed, pending);
            if (proof.isPresent()) {
                answer(pending, sealed, proof.get());
                return proof.get().weight();
            }
        }
        if (mayAnswer && canHold(pending)) {
            long height = readView.ledger().head().height();
            ReadTarget.Proof proof = readView.prove(pending.query, height).orElseThrow();
            heldLeaves.charge(pending.client.member(), pending.weight());
            held.add(new Held(pending, height, proof));
            return proof.weight();
        }
        waiting.add(pending);
        return 0;
    }

    private Optional<ReadTarget.Proof> proveUnder(SealedHead sealed, Pending pending) {
        return reachesFloor(sealed.height(), pending)
                        && readView.canProve(sealed, host.clock().steadyMillis())
                ? readView.prove(pending.query, sealed.height())
                : Optional.empty();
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

    private void answer(Pending pending, SealedHead sealed, ReadTarget.Proof proof) {
        charge(pending.client, pending.query, -1);
        proof.answer().accept(sealed.seal());
    }
}

package granary.execution.serve;

import granary.execution.ledger.Accounts;
import granary.execution.ledger.Ledger;
import granary.execution.ledger.SealedHead;
import granary.execution.limit.Allowance;
import granary.execution.limit.Quota;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Genesis;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Host;
import granary.protocol.state.Seal;
import granary.protocol.verify.Fault;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Function;

/**
 * Answers reads: at once under the latest seal, if that is high enough for the reader and close behind the ledger.
 * Otherwise a read is proven at the present height and held until that height is sealed, since the ledger does not wait
 * for seals. If the seals pass it by, it is proven again.
 */
final class Reads {
    private static final int READS_PER_MEMBER = 2048;
    private static final int HELD_ACCOUNTS_PER_MEMBER = 4 * Accounts.PAGE_SIZE;
    private static final int ACCOUNTS_PER_MEMBER_PER_TICK = 64 * Accounts.PAGE_SIZE;

    /** By then the reader has asked somebody else. */
    private static final long PATIENCE_MILLIS = 10_000;

    private record Pending(ClientId client, Query query, int weight, long deadlineMillis) {}

    private record Held(Pending pending, long height, Function<Seal, ClientMessage> proven) {}

    private final Host host;
    private final Vantage vantage;
    private final Quota reads;
    private final Quota heldAccounts;
    private final Allowance accountsPerTick;
    private final Deque<Pending> waiting = new ArrayDeque<>();

    /** In rising order of height. */
    private final Deque<Held> held = new ArrayDeque<>();

    Reads(Genesis genesis, Host host, Vantage vantage) {
        this.host = host;
        this.vantage = vantage;
        int members = genesis.members().size();
        reads = new Quota(members, READS_PER_MEMBER, READS_PER_MEMBER, 0);
        heldAccounts = new Quota(
                members, HELD_ACCOUNTS_PER_MEMBER, 8L * HELD_ACCOUNTS_PER_MEMBER, 16L * HELD_ACCOUNTS_PER_MEMBER);
        accountsPerTick = new Allowance(members, ACCOUNTS_PER_MEMBER_PER_TICK);
    }

    void read(ClientId client, Query query) {
        if (!reads.admits(client.member(), 1)) {
            host.monitor().blame(client, Fault.OVER_QUOTA);
            return;
        }
        reads.charge(client.member(), 1);
        advance(new Pending(
                client, query, query.weight(vantage.ledger()), host.clock().steadyMillis() + PATIENCE_MILLIS));
    }

    void sealed(SealedHead sealed) {
        while (!held.isEmpty() && held.getFirst().height <= sealed.height()) {
            Held next = held.remove();
            heldAccounts.charge(next.pending.client.member(), -next.pending.weight());
            if (next.height == sealed.height() && vantage.isOpen()) {
                answer(next.pending, sealed, next.proven);
            } else {
                waiting.add(next.pending);
            }
        }
        advanceWaiting();
    }

    void tick() {
        accountsPerTick.refill();
        advanceWaiting();
    }

    void advanceWaiting() {
        for (int count = waiting.size(); count > 0; count--) {
            advance(waiting.remove());
        }
    }

    private void advance(Pending pending) {
        int member = pending.client.member();
        if (host.clock().steadyMillis() > pending.deadlineMillis
                || !host.network().isConnected(pending.client)) {
            reads.charge(member, -1);
            return;
        }
        SealedHead sealed = vantage.sealed();
        if (sealed != null
                && reachesFloor(sealed.height(), pending)
                && vantage.canProve(sealed, host.clock().steadyMillis())
                && takesTurn(pending)) {
            answer(pending, sealed, pending.query.proveAt(sealed.height(), vantage));
        } else if (canHold(pending) && takesTurn(pending)) {
            long height = vantage.ledger().head().height();
            heldAccounts.charge(member, pending.weight());
            held.add(new Held(pending, height, pending.query.proveAt(height, vantage)));
        } else {
            waiting.add(pending);
        }
    }

    private boolean canHold(Pending pending) {
        Ledger ledger = vantage.ledger();
        return vantage.isSealable()
                && reachesFloor(ledger.head().height(), pending)
                && heldAccounts.admits(pending.client.member(), pending.weight());
    }

    private static boolean reachesFloor(long height, Pending pending) {
        return height >= pending.query.floorHeight();
    }

    private boolean takesTurn(Pending pending) {
        return vantage.isOpen()
                && host.network().hasRoom(pending.client)
                && accountsPerTick.spend(pending.client.member(), pending.weight());
    }

    private void answer(Pending pending, SealedHead sealed, Function<Seal, ClientMessage> proven) {
        reads.charge(pending.client.member(), -1);
        host.network().send(pending.client, proven.apply(sealed.seal()));
    }
}

package granary.execution.serve;

import granary.execution.ledger.history.LedgerHead;
import granary.execution.ledger.register.RegisterSearch;
import granary.execution.limit.MemoryQuota;
import granary.protocol.genesis.ClientId;
import granary.protocol.limit.FairScheduler;
import granary.protocol.list.ListAnswer;
import granary.protocol.list.ListQuery;
import granary.protocol.list.Selection;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ClientMessage.ListRequest;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;

/**
 * Searches the register for the keys of lists, and signs what it finds. A request waits for its floor and its time, and is then
 * answered at once if its member's rate allows, so a client can have all executors search at one height by naming a
 * time that lies just ahead. A request beyond the quota is dropped, and its client repeats it.
 */
final class ListServer {
    /** This rate, in accounts read, is for all members together, and takes about a fifth of the machine's thread. */
    private static final int WORK_PER_SECOND = 4 << 20;

    /** The burst that {@link #WORK_PER_SECOND} allows. */
    private static final int BURST_WORK = 1 << 17;

    /** Signing and sending an answer costs as much as reading this many accounts. */
    private static final int ANSWER_WORK = 2048;

    /** One member's share of the memory for waiting requests, in the accounts that they name. */
    private static final int WAITING_PER_MEMBER = 1 << 16;

    /** A waiting request counts as this many accounts beyond those that it names. */
    private static final int REQUEST_SIZE = 256;

    /** A request is dropped after this long, because its client has repeated it or given up by then. */
    private static final long TIMEOUT_MILLIS = 15_000;

    private record Name(ClientId client, long request) {}

    private record Pending(Name name, ListRequest request, long deadlineMillis) {
        int size() {
            return REQUEST_SIZE
                    + (request.query().selection() instanceof Selection.HoldersAmong among
                            ? among.accounts().size()
                            : 0);
        }
    }

    private final NodeIdentity identity;
    private final Host host;
    private final ReadView readView;
    private final FairScheduler scheduler;
    private final MemoryQuota quota =
            new MemoryQuota(WAITING_PER_MEMBER, 8L * WAITING_PER_MEMBER, 16L * WAITING_PER_MEMBER);
    private final Set<Name> open = new HashSet<>();

    /** These requests wait for a block or for room on a link. The scheduler has those that wait for their turn. */
    private final Deque<Pending> waiting = new ArrayDeque<>();

    ListServer(NodeIdentity identity, Host host, ReadView readView) {
        this.identity = identity;
        this.host = host;
        this.readView = readView;
        scheduler = new FairScheduler(host.clock(), WORK_PER_SECOND, BURST_WORK, 1);
    }

    void ask(ClientId client, ListRequest request) {
        var pending = new Pending(
                new Name(client, request.request()), request, host.clock().steadyMillis() + TIMEOUT_MILLIS);
        if (!quota.admits(client.member(), pending.size())) {
            host.monitor().count("requests_refused", 1);
        } else if (open.add(pending.name)) {
            quota.charge(client.member(), pending.size());
            advance(pending);
        }
    }

    void advanceWaiting() {
        for (int count = waiting.size(); count > 0; count--) {
            advance(waiting.remove());
        }
    }

    private void advance(Pending pending) {
        if (isAbandoned(pending)) {
            end(pending);
        } else if (isDue(pending)) {
            scheduler.submit(pending.name.client, finished -> finished.accept(search(pending)));
        } else {
            waiting.add(pending);
        }
    }

    private boolean isAbandoned(Pending pending) {
        return host.clock().steadyMillis() > pending.deadlineMillis
                || !host.network().isConnected(pending.name.client);
    }

    private boolean isDue(Pending pending) {
        LedgerHead head = readView.ledger().head();
        return readView.isOpen()
                && head.height() >= pending.request.query().floorHeight()
                && head.timeMillis() >= pending.request.sinceMillis()
                && host.network().hasRoom(pending.name.client);
    }

    /** Returns the work that it took. */
    private long search(Pending pending) {
        if (isAbandoned(pending) || !isDue(pending)) {
            waiting.add(pending);
            return 0;
        }
        ListQuery query = pending.request.query();
        long height = readView.ledger().head().height();
        RegisterSearch search = readView.ledger().register().search(query);
        ListAnswer answer = search.answer();
        host.workers().run(() -> identity.sign(query.claim(answer)), signature -> {
            end(pending);
            if (host.network().hasRoom(pending.name.client)) {
                host.network()
                        .send(
                                pending.name.client,
                                new ClientMessage.Listed(pending.name.request, height, answer, signature));
            }
        });
        return (long) search.work() + ANSWER_WORK;
    }

    private void end(Pending pending) {
        open.remove(pending.name);
        quota.charge(pending.name.client.member(), -pending.size());
    }
}

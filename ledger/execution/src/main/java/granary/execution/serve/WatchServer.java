package granary.execution.serve;

import granary.execution.archive.Archive;
import granary.execution.catchup.PrunedOutcomes;
import granary.execution.ledger.ExecutedBlock;
import granary.execution.ledger.dedup.IdStatus;
import granary.execution.ledger.dedup.IdWindow;
import granary.execution.ledger.history.SealedHead;
import granary.execution.limit.MemoryQuota;
import granary.protocol.genesis.ClientId;
import granary.protocol.limit.SharedRate;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/** Tells clients the outcomes of the transactions that they watch, with proofs. */
final class WatchServer {
    /** One member's share of the open watches. It grows with the capacity, as does the rate. */
    private static final int WATCHES_PER_MEMBER = 32_768;

    /** All members share this rate, which is over twice what the ledger can run. A key may need a proof at once. */
    private static final int KEYS_PER_SECOND = 8 * WATCHES_PER_MEMBER;

    /** One block's results may fill a link. The rest follow after this long, or else with the next seal or tick. */
    private static final long RESUME_MILLIS = 10;

    private final NodeIdentity identity;
    private final Host host;
    private final Archive archive;
    private final ReadView readView;
    private final PrunedWatches pruned;
    private final int watchesPerMember;
    private final MemoryQuota quota;
    private final SharedRate rate;
    private final LinkedHashMap<ClientId, ConnectionWatches> watchers = new LinkedHashMap<>();
    private final OpenWatches open = new OpenWatches();

    /** The open watches that came while a task had the id window, and so have not been looked up in it. */
    private List<TransactionKey> deferred = new ArrayList<>();

    /** A member has one lookup task running at a time, however many connections it opens. */
    private final BitSet membersWithLookups = new BitSet();

    WatchServer(NodeIdentity identity, Host host, Archive archive, PrunedOutcomes outcomes, ReadView readView) {
        this.identity = identity;
        this.host = host;
        this.archive = archive;
        this.readView = readView;
        pruned = new PrunedWatches(host.network(), outcomes, this::isServed);
        watchesPerMember = identity.epoch().capacity().scaled(WATCHES_PER_MEMBER);
        quota = new MemoryQuota(watchesPerMember, 8L * watchesPerMember, 16L * watchesPerMember);
        rate = new SharedRate(host.clock(), identity.epoch().capacity().scaled(KEYS_PER_SECOND), watchesPerMember);
    }

    void watch(ClientId client, List<TransactionKey> keys) {
        if (!rate.allows(client)) {
            host.monitor().count("requests_refused", 1);
            return;
        }
        rate.charge(client, keys.size());
        ConnectionWatches watcher = watchers.computeIfAbsent(client, ConnectionWatches::new);
        // A client without open watches has been sent no seals, and needs one to date its own batches by.
        boolean owesSeal = watcher.size() == 0;
        for (TransactionKey key : keys) {
            if (!readView.ledger().windowsAreLent()) {
                answerOrWatch(watcher, key);
            } else if (open.add(key, watcher)) {
                deferred.add(key);
            }
        }
        serve(watcher, owesSeal);
        if (!quota.admits(client.member(), 0)) {
            dropOldest(client.member(), 2 * keys.size());
        }
    }

    /**
     * New watches take the places of the member's oldest. An honest client asks again for what it still wants, but cannot withdraw the
     * watches of callers that gave up, so a full quota is no fault.
     */
    private void dropOldest(int member, int most) {
        host.monitor().count("requests_refused", 1);
        ConnectionWatches fullest = watchers.values().stream()
                .filter(watcher -> watcher.client.member() == member)
                .max(Comparator.comparingInt(ConnectionWatches::size))
                .orElseThrow();
        for (int dropped = 0; dropped < most && fullest.size() > 0 && !quota.admits(member, 0); dropped++) {
            fullest.dropOldest(open);
            charge(fullest);
        }
    }

    void disconnected(ClientId client) {
        ConnectionWatches watcher = watchers.remove(client);
        if (watcher != null) {
            open.remove(watcher);
            quota.charge(client.member(), -watcher.charged);
        }
    }

    void lookUpDeferred() {
        IdWindow window = readView.ledger().window();
        boolean anyConcluded = false;
        for (TransactionKey key : deferred) {
            if (isClosed(key) || window.statusOf(key) instanceof IdStatus.Ran) {
                reevaluate(key);
                anyConcluded = true;
            }
        }
        deferred = new ArrayList<>();
        concludeClosed();
        if (anyConcluded) {
            tick();
        }
    }

    void ran(ExecutedBlock block) {
        open.concludeAmong(block.results());
        if (!readView.ledger().windowsAreLent()) {
            concludeClosed();
        }
    }

    private void concludeClosed() {
        while (open.mayHaveClosed(this::isClosed) && isClosed(open.firstKey())) {
            reevaluate(open.firstKey());
        }
    }

    void sealed() {
        watchers.values().forEach(watcher -> serve(watcher, watcher.size() > 0));
    }

    void tick() {
        watchers.values().forEach(watcher -> serve(watcher, false));
    }

    /** Another body's use of the id is no answer while the window is open: this body could still be refused itself. */
    private void answerOrWatch(ConnectionWatches watcher, TransactionKey key) {
        IdWindow window = readView.ledger().window();
        if (!window.covers(key.id())) {
            watcher.unsearched.add(key);
            return;
        }
        IdStatus idStatus = window.statusOf(key);
        if (idStatus instanceof IdStatus.Ran || isClosed(key)) {
            watcher.conclude(key, idStatus);
        } else {
            open.add(key, watcher);
        }
    }

    private void reevaluate(TransactionKey key) {
        for (ConnectionWatches watcher : open.removeAll(key)) {

            answerOrWatch(watcher, key);
        }
    }

    private boolean isClosed(TransactionKey key) {
        return readView.ledger().head().timeMillis()
                > key.id().closesMillis(identity.epoch().timing());
    }

    private void serve(ConnectionWatches watcher, boolean owesSeal) {
        SealedHead sealed = readView.sealed();
        if (sealed != null && readView.isOpen() && (owesSeal || watcher.size() > watcher.open.size())) {
            sendRecent(watcher, sealed, owesSeal);
            startLookup(watcher, sealed);
            pruned.startSearch(watcher, sealed);
        }
        charge(watcher);
    }

    private void charge(ConnectionWatches watcher) {
        quota.charge(watcher.client.member(), watcher.size() - watcher.charged);
        watcher.charged = watcher.size();
    }

    private void sendRecent(ConnectionWatches watcher, SealedHead sealed, boolean owesSeal) {
        for (boolean owing = owesSeal; host.network().hasRoom(watcher.client); owing = false) {
            var blocks = new ArrayList<ClientMessage.BlockResults>();
            watcher.takeDue(readView.firstRecentHeight(), sealed.height(), ClientMessage.MAX_ITEMS)
                    .forEach((height, positions) -> blocks.add(readView.proveRecent(height, positions, sealed)));
            if (blocks.isEmpty() && !owing) {
                return;
            }
            host.network().send(watcher.client, new ClientMessage.Outcomes(sealed.seal(), blocks));
            if (!watcher.due.isEmpty() && !host.network().hasRoom(watcher.client)) {
                host.clock()
                        .after(
                                RESUME_MILLIS,
                                () -> Optional.ofNullable(watchers.get(watcher.client))
                                        .ifPresent(still -> serve(still, false)));
            }
        }
    }

    private void startLookup(ConnectionWatches watcher, SealedHead sealed) {
        int member = watcher.client.member();
        if (membersWithLookups.get(member) || !host.network().hasRoom(watcher.client)) {
            return;
        }
        OutcomeLookupTask lookup = OutcomeLookupTask.takeFrom(watcher, readView, sealed, archive.gap());
        if (!lookup.isEmpty()) {
            membersWithLookups.set(member);
            archive.queryFor(
                    watcher.client,
                    reader -> lookup.run(identity, reader, archive.index()),
                    OutcomeLookupTask.Done.nothing(),
                    done -> onLookupDone(watcher, done));
        }
    }

    /** A search may outlast this server's epoch, whose seals then count no more. */
    private boolean isServed(ConnectionWatches watcher) {
        return readView.isOpen()
                && watcher.equals(watchers.get(watcher.client))
                && host.membership().epoch().number() == identity.epoch().number();
    }

    private void onLookupDone(ConnectionWatches watcher, OutcomeLookupTask.Done done) {
        ClientId client = watcher.client;
        membersWithLookups.clear(client.member());
        if (readView.isOpen() && watchers.containsKey(client)) {
            watcher.unsearched.addAll(done.unsearched());
            if (archive.excusedHeight() > 0) {
                pruned.add(watcher, done.inGap());
            }
            done.unproven().forEach(place -> watcher.due.add(place.pack()));
            done.found().forEach(found -> watcher.conclude(found.key(), found.idStatus()));
            done.answers().forEach(answer -> host.network().send(client, answer));
            // This connection moves to the back, so that the member's other connections get the next lookup task.
            watchers.putLast(client, watcher);
        }
        watchers.values().stream()
                .filter(other -> other.client.member() == client.member())
                .forEach(other -> serve(other, false));
    }
}

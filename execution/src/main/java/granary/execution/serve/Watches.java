package granary.execution.serve;

import granary.execution.archive.Archive;
import granary.execution.ledger.IdWindow;
import granary.execution.ledger.RanBlock;
import granary.execution.ledger.SealedHead;
import granary.execution.ledger.Trace;
import granary.execution.limit.Quota;
import granary.protocol.genesis.ClientId;
import granary.protocol.limit.SharedRate;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Host;
import granary.protocol.port.Identity;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.Fault;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;

/** Tells clients what becomes, or became, of the transactions that they name. */
final class Watches {
    private static final int WATCHES_PER_MEMBER = 32_768;

    /** This is for all members together, and over twice what the ledger can run. A key may have to be proven at once. */
    private static final int KEYS_PER_SECOND = 8 * WATCHES_PER_MEMBER;

    private final Identity identity;
    private final Host host;
    private final Archive archive;
    private final Vantage vantage;
    private final Quota quota;
    private final SharedRate rate;
    private final LinkedHashMap<ClientId, Watcher> watchers = new LinkedHashMap<>();
    private final OpenWatches open = new OpenWatches();

    /** A member has one errand out at a time, however many connections it opens. */
    private final BitSet membersOnErrands = new BitSet();

    Watches(Identity identity, Host host, Archive archive, Vantage vantage) {
        this.identity = identity;
        this.host = host;
        this.archive = archive;
        this.vantage = vantage;
        int members = identity.genesis().members().size();
        quota = new Quota(members, WATCHES_PER_MEMBER, 8L * WATCHES_PER_MEMBER, 16L * WATCHES_PER_MEMBER);
        rate = new SharedRate(host.clock(), KEYS_PER_SECOND, WATCHES_PER_MEMBER);
    }

    void watch(ClientId client, List<TransactionKey> keys) {
        if (!quota.admits(client.member(), keys.size()) || !rate.allows(client)) {
            host.monitor().blame(client, Fault.OVER_QUOTA);
            return;
        }
        rate.charge(client, keys.size());
        Watcher watcher = watchers.computeIfAbsent(client, Watcher::new);
        // A client without open watches has been sent no seals, and needs one to date its own batches by.
        boolean owesSeal = watcher.size() == 0;
        keys.forEach(key -> file(watcher, key));
        serve(watcher, owesSeal);
    }

    void disconnected(ClientId client) {
        Watcher watcher = watchers.remove(client);
        if (watcher != null) {
            watcher.open.forEach(key -> open.remove(key, watcher));
            quota.charge(client.member(), -watcher.charged);
        }
    }

    void ran(RanBlock block) {
        if (!open.isEmpty()) {
            open.candidatesAmong(block.results()).forEach(this::refile);
        }
        while (!open.isEmpty() && isClosed(open.firstKey())) {
            refile(open.firstKey());
        }
    }

    void sealed() {
        watchers.values().forEach(watcher -> serve(watcher, watcher.size() > 0));
    }

    void tick() {
        watchers.values().forEach(watcher -> serve(watcher, false));
    }

    /** Another body's use of the id is no answer while the window is open: this body could still be refused itself. */
    private void file(Watcher watcher, TransactionKey key) {
        IdWindow window = vantage.ledger().window();
        if (!window.covers(key.id())) {
            watcher.unsearched.add(key);
            return;
        }
        Trace trace = window.trace(key);
        if (trace instanceof Trace.Ran || isClosed(key)) {
            watcher.conclude(key, trace);
        } else if (watcher.open.add(key)) {
            open.add(key, watcher);
        }
    }

    private void refile(TransactionKey key) {
        for (Watcher watcher : open.removeAll(key)) {
            watcher.open.remove(key);
            file(watcher, key);
        }
    }

    private boolean isClosed(TransactionKey key) {
        return vantage.ledger().head().timeMillis()
                > key.id().closesMillis(identity.genesis().timing());
    }

    private void serve(Watcher watcher, boolean owesSeal) {
        SealedHead sealed = vantage.sealed();
        if (sealed != null && vantage.isOpen() && (owesSeal || watcher.size() > watcher.open.size())) {
            sendRecent(watcher, sealed, owesSeal);
            startErrand(watcher, sealed);
        }
        quota.charge(watcher.client.member(), watcher.size() - watcher.charged);
        watcher.charged = watcher.size();
    }

    private void sendRecent(Watcher watcher, SealedHead sealed, boolean owesSeal) {
        for (boolean owing = owesSeal; host.network().hasRoom(watcher.client); owing = false) {
            var blocks = new ArrayList<ClientMessage.BlockResults>();
            watcher.takeDue(vantage.firstRecentHeight(), sealed.height(), ClientMessage.MAX_ITEMS)
                    .forEach((height, positions) -> blocks.add(vantage.proveRecent(height, positions, sealed)));
            if (blocks.isEmpty() && !owing) {
                return;
            }
            host.network().send(watcher.client, new ClientMessage.Outcomes(sealed.seal(), blocks));
        }
    }

    private void startErrand(Watcher watcher, SealedHead sealed) {
        int member = watcher.client.member();
        if (membersOnErrands.get(member) || !host.network().hasRoom(watcher.client)) {
            return;
        }
        Errand errand = Errand.takeFrom(watcher, vantage, sealed, archive.gap());
        if (!errand.isEmpty()) {
            membersOnErrands.set(member);
            archive.consultFor(
                    watcher.client,
                    reader -> errand.run(identity, reader, archive.index()),
                    done -> onErrandDone(watcher, done));
        }
    }

    private void onErrandDone(Watcher watcher, Errand.Done done) {
        ClientId client = watcher.client;
        membersOnErrands.clear(client.member());
        if (vantage.isOpen() && watchers.containsKey(client)) {
            watcher.unsearched.addAll(done.unsearched());
            done.unproven().forEach(place -> watcher.due.add(place.pack()));
            done.found().forEach(found -> watcher.conclude(found.key(), found.trace()));
            done.answers().forEach(answer -> host.network().send(client, answer));
            // To the back, so that the member's other connections get the next errand.
            watchers.putLast(client, watcher);
        }
        watchers.values().stream()
                .filter(other -> other.client.member() == client.member())
                .forEach(other -> serve(other, false));
    }
}

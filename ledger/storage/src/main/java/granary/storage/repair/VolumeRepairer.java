package granary.storage.repair;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.crypto.Hash;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.follow.PieceFetcher;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import granary.protocol.port.HostScope;
import granary.protocol.port.NodeIdentity;
import granary.protocol.verify.FetchedBatch;
import granary.protocol.verify.Verifier;
import granary.storage.pack.PieceSource;
import granary.storage.store.StoredPiece;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Obtains the pieces that a closed volume lacks, in three ways, each of which gets what the one before has left. A newcomer copies
 * them from its predecessor. They are fetched in bulk, without the cost of checking their certificates. What remains is fetched singly and for as long as
 * it takes, once its certificate has shown that it exists. If only its path is lost here, the {@link UnprovenFetcher} races that fetch.
 */
public final class VolumeRepairer implements PieceSource {
    /** The batches of one stripe that are copied, or fetched singly, at a time. */
    private static final int SINGLY_AT_ONCE = 64;

    private final Host host;
    private final SharedRepairRate rate;
    private final EvidenceStore evidenceStore;
    private final PieceCopier copier;
    private final PieceFetcher fetcher;
    private final UnprovenFetcher unproven;

    /** Those who wait for each batch that is being copied or fetched singly. Ordering may have named it twice. */
    private final Map<Hash, List<Consumer<Optional<RebuiltPiece>>>> copying = new HashMap<>();

    private final Map<Hash, List<Consumer<Optional<RebuiltPiece>>>> fetching = new HashMap<>();

    /** The fetches that wait for the rate of repair. */
    private final Deque<Runnable> unbegun = new ArrayDeque<>();

    private NodeIdentity identity;

    /** Ends the timers and tasks of the calls that have been cancelled. */
    private HostScope calls;

    public VolumeRepairer(NodeIdentity identity, Host host, SharedRepairRate rate, EvidenceStore evidenceStore) {
        this.identity = identity;
        this.host = host;
        this.rate = rate;
        this.evidenceStore = evidenceStore;
        calls = new HostScope(host);
        copier = new PieceCopier(identity, host);
        fetcher = PieceFetcher.forRepair(identity.verifier(), host);
        unproven = new UnprovenFetcher(identity, host);
    }

    public void enter(NodeIdentity next) {
        identity = next;
        copier.enter(next);
        unproven.enter(next);
        fetcher.enter(next.verifier());
    }

    public void connected(Peer peer) {
        copier.connected(peer);
        unproven.connected(peer);
        fetcher.connected(peer);
    }

    public void onPieces(Peer sender, StorageMessage.PiecesAnswer pieces) {
        if (!copier.receive(sender, pieces)) {
            fetcher.receive(sender, pieces);
        }
        if (sender instanceof NodeId holder && pieces instanceof StorageMessage.StripePieces ofPack) {
            unproven.receive(holder, ofPack);
        }
    }

    @Override
    public void obtain(List<Wanted> batches, Consumer<List<StoredPiece>> done) {
        var call = new Obtaining(batches);
        call.singly(
                call.left().stream()
                        .filter(wanted -> copier.canCopy(wanted.signedHeader().header()))
                        .toList(),
                copying,
                this::copy,
                () -> call.inBulk(() -> call.certifiedOnes(() -> done.accept(call.holdings()))));
    }

    @Override
    public void whenUncrowded(long bytes, Runnable begin) {
        if (host.workers().isCrowded()) {
            whenAffordable(Math.clamp(bytes, 0, Integer.MAX_VALUE), false, begin);
        } else {
            calls.host().clock().after(0, begin);
        }
    }

    @Override
    public void cancelAll() {
        calls.close();
        calls = new HostScope(host);
        unbegun.clear();
        copying.clear();
        fetching.clear();
        copier.cancelAll();
        unproven.cancelAll();
        fetcher.cancelAll();
    }

    private void copy(Wanted wanted, Consumer<Optional<RebuiltPiece>> done) {
        BatchHeader header = wanted.signedHeader().header();
        if (!copier.canCopy(header)) {
            calls.host().clock().after(0, () -> done.accept(Optional.empty()));
            return;
        }
        copier.copy(header, copied -> {
            copied.ifPresent(_ -> host.monitor().count("pieces_copied", 1));
            done.accept(copied.map(piece -> RebuiltPiece.own(header, piece)));
        });
    }

    private void fetch(Wanted wanted, Consumer<Optional<RebuiltPiece>> done) {
        CertifiedBatch batch = wanted.block().certificate().certified().get(wanted.place());
        whenAffordable(batch.header().length(), false, () -> {
            if (wanted.unproven() != null) {
                unproven.fetch(batch.header(), wanted.unproven(), piece -> {
                    fetcher.cancel(batch.id());
                    done.accept(Optional.of(piece));
                });
            }
            fetcher.fetch(batch, fetched -> {
                unproven.cancel(batch.id());
                NodeIdentity self = identity;
                var whole = new FetchedBatch(batch.signedHeader(), fetched);
                calls.host().workers().runInBackground(() -> Optional.of(RebuiltPiece.from(self, whole)), done);
            });
        });
    }

    private void whenAffordable(int bytes, boolean inBulk, Runnable begin) {
        unbegun.add(() -> {
            rate.charge(bytes, inBulk);
            begin.run();
        });
        if (unbegun.size() == 1) {
            calls.host().clock().after(0, this::beginMore);
        }
    }

    private void beginMore() {
        while (!unbegun.isEmpty() && rate.waitMillis() == 0) {
            unbegun.remove().run();
        }
        if (!unbegun.isEmpty()) {
            calls.host().clock().after(rate.waitMillis(), this::beginMore);
        }
    }

    /** One call of {@link #obtain}. */
    private final class Obtaining {
        private final List<Wanted> batches;
        private final Map<BatchHeader, StoredPiece> found = new HashMap<>();
        private int open;

        Obtaining(List<Wanted> batches) {
            this.batches = batches;
        }

        List<Wanted> left() {
            return batches.stream()
                    .filter(wanted -> !found.containsKey(wanted.signedHeader().header()))
                    .toList();
        }

        List<StoredPiece> holdings() {
            return batches.stream()
                    .map(wanted -> wanted.signedHeader().header())
                    .map(header -> found.getOrDefault(header, new StoredPiece(header, List.of())))
                    .toList();
        }

        void singly(
                List<Wanted> some,
                Map<Hash, List<Consumer<Optional<RebuiltPiece>>>> waiters,
                BiConsumer<Wanted, Consumer<Optional<RebuiltPiece>>> way,
                Runnable then) {
            if (some.isEmpty()) {
                then.run();
                return;
            }
            int count = Math.min(SINGLY_AT_ONCE, some.size());
            open = count;
            for (Wanted wanted : some.subList(0, count)) {
                Hash batch = wanted.signedHeader().header().id();
                var waiting = waiters.computeIfAbsent(batch, _ -> new ArrayList<>());
                waiting.add(piece -> {
                    piece.ifPresent(this::keep);
                    if (--open == 0) {
                        singly(some.subList(count, some.size()), waiters, way, then);
                    }
                });
                if (waiting.size() == 1) {
                    way.accept(wanted, piece -> {
                        if (waiters.remove(batch, waiting)) {
                            waiting.forEach(waiter -> waiter.accept(piece));
                        }
                    });
                }
            }
        }

        void inBulk(Runnable then) {
            List<List<CertifiedBatch>> runs = fetcher.runsOf(left().stream()
                    .map(wanted -> new CertifiedBatch(wanted.signedHeader(), List.of()))
                    .toList());
            open = runs.size();
            if (runs.isEmpty()) {
                then.run();
            }
            int leastBytes = identity.epoch().piecesNeeded() * PieceFetcher.PATH_BYTES;
            for (List<CertifiedBatch> run : runs) {
                int bytes = run.stream()
                        .mapToInt(batch -> Math.max(batch.header().length(), leastBytes))
                        .sum();
                whenAffordable(bytes, true, () -> fetcher.tryAll(run, fetched -> rebuild(fetched, then)));
            }
        }

        private void rebuild(List<FetchedBatch> fetched, Runnable afterLastRun) {
            NodeIdentity self = identity;
            calls.host().workers().runInBackground(() -> RebuiltPiece.fromAll(self, fetched), rebuilt -> {
                rebuilt.forEach(this::keep);
                if (--open == 0) {
                    afterLastRun.run();
                }
            });
        }

        void certifiedOnes(Runnable then) {
            List<Wanted> left = left();
            if (left.isEmpty()) {
                then.run();
                return;
            }
            Verifier verifier = identity.verifier();
            calls.host().workers().runInBackground(() -> certifiedAmong(left, verifier), certified -> {
                if (certified.size() < left.size()) {
                    host.monitor().count("false_certificates", 1);
                }
                singly(certified, fetching, VolumeRepairer.this::fetch, then);
            });
        }

        /** Runs as a task. */
        private static List<Wanted> certifiedAmong(List<Wanted> batches, Verifier verifier) {
            var byHeight = new HashMap<Long, Boolean>();
            return batches.stream()
                    .filter(wanted -> byHeight.computeIfAbsent(
                            wanted.block().height(),
                            _ -> verifier.at(wanted.block().header().epoch())
                                    .storage()
                                    .certificate(wanted.block().certificate())
                                    .holds()))
                    .toList();
        }

        private void keep(RebuiltPiece piece) {
            piece.report(identity.epoch(), host.monitor(), evidenceStore);
            found.put(piece.holding().header(), piece.holding());
        }
    }
}

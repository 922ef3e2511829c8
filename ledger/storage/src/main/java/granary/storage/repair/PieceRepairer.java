package granary.storage.repair;

import static java.util.Objects.requireNonNull;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.crypto.Hash;
import granary.protocol.dispersal.PieceBacklog;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.follow.PieceFetcher;
import granary.protocol.genesis.Peer;
import granary.protocol.message.StorageMessage.PiecesAnswer;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.port.Clock;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.Writes;
import granary.protocol.verify.BatchVerifier;
import granary.protocol.verify.FetchedBatch;
import granary.protocol.verify.Verifier;
import granary.protocol.volume.BackgroundPace;
import granary.protocol.volume.BackgroundPace.Tally;
import granary.storage.accept.StorageReadiness;
import granary.storage.store.MissingPieces;
import granary.storage.store.PieceIndex;
import granary.storage.store.RepairQueue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Rebuilds the pieces that this node lacks from other nodes' pieces, starting with those that it signed for. A newcomer first tries to copy each.
 * A piece that its disperser has sent late is only checked and stored. */
public final class PieceRepairer {
    /** The batches that may be under repair at once. */
    private static final int MAX_BATCHES = 256;
    /** A node that lacks more pieces than this tells the others that it is repairing in bulk. */
    private static final int BULK_PIECES = 64;
    /** Gaps are filled so many at a time, so that one request to each peer serves for many. */
    private static final int GAPS_AT_ONCE = 64;
    /** Once every gap is being filled, new ones gather for this long. Each block's few would cost as many requests as a full wave. */
    private static final long GATHER_MILLIS = 1000;
    /** How long they gather on a crowded machine. */
    private static final long CROWDED_GATHER_MILLIS = 4000;
    /** The total size of the batches that may be under repair at once. */
    private static final long MAX_BYTES = 16 << 20;

    /** One attempt. It is no record, since the late result of an abandoned attempt must not end a later one of the same item. */
    private static final class Repair {
        private final RepairQueue backlog;
        private final RepairQueue.Item item;

        /** The size of the batch, if it has to be fetched. */
        private long bytes;

        Repair(RepairQueue backlog, RepairQueue.Item item) {
            this.backlog = backlog;
            this.item = item;
        }

        CertifiedBatch batch() {
            return item.batch();
        }

        boolean isCertified(Verifier verifier) {
            AvailabilityCertificate unchecked = item.unchecked();
            return unchecked == null
                    || verifier.at(batch().header().epochNumber())
                            .storage()
                            .certificate(unchecked)
                            .holds();
        }
    }

    private final Host host;
    private final Disk disk;
    private final MissingPieces missing;
    private final PieceBacklog missed;
    private final PieceIndex index;
    private final StorageReadiness readiness;
    private final EvidenceStore evidenceStore;
    private final Runnable repaired;
    private final PieceFetcher fetcher;
    private final PieceCopier copier;
    private final SharedRepairRate rate;
    private final RepairPacer pace;
    private final GapFillPacer gapPace;
    private final BackgroundPace background;
    private final Map<Hash, Repair> repairs = new HashMap<>();
    /** The batches that are to be asked for together, once this event has ended. */
    private final List<Repair> unasked = new ArrayList<>();

    private NodeIdentity identity;
    private long bytesInRepair;
    private long gapsCounted;
    private boolean paused;
    private long nextWaveMillis = Long.MIN_VALUE;
    private Clock.Timer nextGaps = Clock.Timer.NONE;

    public PieceRepairer(
            NodeIdentity identity,
            Host host,
            Disk disk,
            MissingPieces missing,
            PieceBacklog missed,
            PieceIndex index,
            StorageReadiness readiness,
            EvidenceStore evidenceStore,
            SharedRepairRate rate,
            BackgroundPace background,
            Runnable repaired) {
        this.rate = rate;
        this.background = background;
        this.identity = identity;
        this.host = host;
        this.disk = disk;
        this.missing = missing;
        this.missed = missed;
        this.index = index;
        this.readiness = readiness;
        this.evidenceStore = evidenceStore;
        this.repaired = repaired;
        fetcher = PieceFetcher.forRepair(identity.verifier(), host);
        copier = new PieceCopier(identity, host);
        gapPace = new GapFillPacer(host.clock(), host.random(), host.workers()::isCrowded);
        pace = rate.pace();
    }

    public void enter(NodeIdentity next) {
        identity = next;
        fetcher.enter(next.verifier());
        copier.enter(next);
    }

    public void connected(Peer peer) {
        copier.connected(peer);
        fetcher.connected(peer);
    }

    public void onPieces(Peer sender, PiecesAnswer pieces) {
        if (!copier.receive(sender, pieces)) {
            fetcher.receive(sender, pieces);
        }
    }

    /** The batch has just been queued. One that was ordered while this node followed the tip is repaired at the chain's pace. */
    public void onMissing(CertifiedBatch batch) {
        if (readiness.isAtTip()) {
            pace.onNewlyMissing(batch.header().length());
        }
    }

    /** The queues have been cleared, so the repairs that are under way must come to nothing. */
    public void abandonAll() {
        fetcher.cancelAll();
        copier.cancelAll();
        repairs.clear();
        unasked.clear();
        bytesInRepair = 0;
    }

    /**
     * Starts repairs in waves, so that each peer gets few requests. Owed pieces go first, and never wait for the gaps' pace.
     */
    public void repairMore() {
        gapPace.onNewGaps(missing.gaps().added() - gapsCounted);
        gapsCounted = missing.gaps().added();
        if (missing.size() == 0) {
            gapPace.allFilled();
            return;
        }
        if (paused || repairs.size() > MAX_BATCHES / 2 || bytesInRepair > MAX_BYTES / 2) {
            return;
        }
        startSomeOf(missing.owed(), MAX_BATCHES);
        fillGaps();
        long waitMillis = rate.waitMillis();
        if (waitMillis > 0) {
            paused = true;
            host.clock().after(Math.max(waitMillis, RepairPacer.BURST_MILLIS), () -> {
                paused = false;
                repairMore();
            });
        }
    }

    /** A node that has lost its disk counts as faulty until it is complete, so its gaps are not paced separately. */
    private void fillGaps() {
        if (readiness.isLost()) {
            startSomeOf(missing.gaps(), MAX_BATCHES);
        } else if (missing.gaps().size() > 0) {
            long nowMillis = host.clock().steadyMillis();
            long waitMillis = Math.max(
                    gapPace.waitMillis(missing.gaps().size(), pace.repairers()),
                    Math.max(nextWaveMillis, nowMillis) - nowMillis);
            if (waitMillis == 0) {
                startWaveOfGaps();
            } else {
                nextGaps.cancel();
                nextGaps = host.clock().after(waitMillis, this::repairMore);
            }
        }
    }

    private void startWaveOfGaps() {
        long bytesBefore = bytesInRepair;
        int started = startSomeOf(missing.gaps(), GAPS_AT_ONCE);
        if (started == 0) {
            return;
        }
        gapPace.charge(started);
        var wave = new Tally();
        wave.addRows((long) started * identity.epoch().piecesNeeded(), bytesInRepair - bytesBefore);
        background.charge(wave, 0);
        long gatherMillis = host.workers().isCrowded() ? CROWDED_GATHER_MILLIS : GATHER_MILLIS;
        nextWaveMillis = host.clock().steadyMillis()
                + Math.max(background.waitMillis(), missing.size() > repairs.size() ? 0 : gatherMillis);
    }

    /** Returns how many it has started, apart from those whose pieces were at hand. */
    private int startSomeOf(RepairQueue backlog, int most) {
        int started = 0;
        var atHand = new ArrayList<Repair>();
        var pieces = new ArrayList<RebuiltPiece>();
        while (started < most && repairs.size() < MAX_BATCHES && bytesInRepair < MAX_BYTES && rate.waitMillis() == 0) {
            RepairQueue.Item item = backlog.take();
            if (item == null) {
                break;
            }
            var repair = new Repair(backlog, item);
            Optional<Piece> own = takeMissed(item.batch());
            if (own.isPresent() && repairs.putIfAbsent(item.batch().id(), repair) == null) {
                atHand.add(repair);
                pieces.add(RebuiltPiece.own(item.batch().header(), own.get()));
            } else {
                start(repair);
                started++;
            }
        }
        if (!atHand.isEmpty()) {
            host.monitor().count("pieces_from_dispersers", atHand.size());
            keep(atHand, pieces);
        }
        return started;
    }

    private Optional<Piece> takeMissed(CertifiedBatch batch) {
        BatchVerifier verifier = identity.verifier().batches();
        return Optional.ofNullable(missed.take(batch.header().disperser(), batch.id()))
                .map(Store::piece)
                .filter(piece ->
                        piece.index() == verifier.code().pieceOf(identity.self().index(), batch.id()))
                .filter(piece -> verifier.piece(batch.header(), piece).holds());
    }

    private void start(Repair repair) {
        CertifiedBatch batch = repair.batch();
        if (repairs.putIfAbsent(batch.id(), repair) != null) {
            // Ordering named the batch twice, and the other repair will do for both.
            finish(List.of(repair), new Writes());
            return;
        }
        repair.bytes = batch.header().length();
        bytesInRepair += repair.bytes;
        if (copier.canCopy(batch.header())) {
            copier.copy(
                    batch.header(),
                    copied -> copied.ifPresentOrElse(own -> keepCopy(repair, own), () -> fetch(repair)));
        } else {
            fetch(repair);
        }
    }

    private void keepCopy(Repair repair, Piece own) {
        BatchHeader header = repair.batch().header();
        host.monitor().count("pieces_copied", 1);
        pace.onCopied(header.length());
        keep(List.of(repair), List.of(RebuiltPiece.own(header, own)));
    }

    private void fetch(Repair repair) {
        rate.charge(repair.batch().header().length(), missing.size() > BULK_PIECES);
        unasked.add(repair);
        if (unasked.size() == 1) {
            host.clock().after(0, () -> {
                List<Repair> wave = List.copyOf(unasked);
                unasked.clear();
                fetchIfCertified(wave);
            });
        }
    }

    private void fetchIfCertified(List<Repair> wave) {
        if (wave.stream().allMatch(repair -> repair.item.unchecked() == null)) {
            fetchAll(wave);
            return;
        }
        Verifier verifier = identity.verifier();
        host.workers()
                .runInBackground(
                        () -> wave.stream()
                                .filter(repair -> !repair.isCertified(verifier))
                                .toList(),
                        uncertified -> {
                            if (isUnderWay(wave)) {
                                drop(uncertified);
                                fetchAll(wave.stream()
                                        .filter(repair -> !uncertified.contains(repair))
                                        .toList());
                            }
                        });
    }

    /** Executors skip such a batch, so nobody needs its pieces. */
    private void drop(List<Repair> uncertified) {
        if (!uncertified.isEmpty()) {
            host.monitor().count("false_certificates", uncertified.size());
            finish(uncertified, new Writes());
        }
    }

    private void fetchAll(List<Repair> wave) {
        List<CertifiedBatch> batches = wave.stream().map(Repair::batch).toList();
        if (readiness.isLost()) {
            fetcher.fetchAll(batches, this::rebuild);
        } else {
            fetcher.fetchAllUnhurried(batches, this::rebuild);
        }
    }

    private void rebuild(List<FetchedBatch> fetched) {
        NodeIdentity self = identity;
        List<Repair> ofThose = fetched.stream()
                .map(batch -> requireNonNull(repairs.get(batch.signed().header().id())))
                .toList();
        host.workers().runInBackground(() -> RebuiltPiece.fromAll(self, fetched), rebuilt -> keep(ofThose, rebuilt));
    }

    /** Repairs are abandoned all at once, so the first speaks for the others. */
    private boolean isUnderWay(List<Repair> some) {
        return some.getFirst().equals(repairs.get(some.getFirst().batch().id()));
    }

    private void keep(List<Repair> done, List<RebuiltPiece> pieces) {
        if (!isUnderWay(done)) {
            return;
        }
        var writes = new Writes();
        for (RebuiltPiece piece : pieces) {
            piece.report(identity.epoch(), host.monitor(), evidenceStore);
            index.add(piece.holding().key(), piece.holding().putIn(writes));
        }
        finish(done, writes);
    }

    private void finish(List<Repair> done, Writes writes) {
        done.forEach(repair -> repair.backlog.remove(repair.item, writes));
        disk.write(writes, () -> {
            for (Repair repair : done) {
                repair.backlog.onRemoved(repair.item);
                if (repairs.remove(repair.batch().id(), repair)) {
                    bytesInRepair -= repair.bytes;
                }
            }
            repaired.run();
            repairMore();
        });
    }
}

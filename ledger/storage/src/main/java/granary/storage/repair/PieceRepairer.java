package granary.storage.repair;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.crypto.Hash;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.follow.PieceFetcher;
import granary.protocol.genesis.Peer;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.Writes;
import granary.protocol.verify.Verified;
import granary.storage.accept.StorageReadiness;
import granary.storage.store.MissingPieces;
import granary.storage.store.PieceIndex;
import granary.storage.store.RepairQueue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Rebuilds the pieces that this node lacks from other nodes' pieces, starting with those that it signed for. A newcomer first tries to copy each. */
public final class PieceRepairer {
    /** The batches that may be under repair at once. */
    private static final int MAX_BATCHES = 256;
    /** A node that lacks more pieces than this tells the others that it is repairing in bulk. */
    private static final int BULK_PIECES = 64;
    /** The total size of the batches that may be under repair at once. */
    private static final long MAX_BYTES = 16 << 20;

    private final Host host;
    private final MissingPieces missing;
    private final PieceIndex index;
    private final StorageReadiness readiness;
    private final EvidenceStore evidenceStore;
    private final Runnable repaired;
    private final PieceFetcher fetcher;
    private final PieceCopier copier;
    private final SharedRepairRate rate;
    private final RepairPacer pace;
    private final GapFillPacer gapPace;
    private final Map<Hash, Repair> repairs = new HashMap<>();
    private NodeIdentity identity;
    private long bytesInRepair;
    private long gapsCounted;
    private boolean paused;

    public PieceRepairer(
            NodeIdentity identity,
            Host host,
            MissingPieces missing,
            PieceIndex index,
            StorageReadiness readiness,
            EvidenceStore evidenceStore,
            SharedRepairRate rate,
            Runnable repaired) {
        this.rate = rate;
        this.identity = identity;

        this.host = host;
        this.missing = missing;
        this.index = index;
        this.readiness = readiness;
        this.evidenceStore = evidenceStore;
        this.repaired = repaired;
        fetcher = PieceFetcher.forRepair(identity.verifier(), host);
        copier = new PieceCopier(identity, host);
        gapPace = new GapFillPacer(host.clock(), host.random());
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

    public void onPieces(Peer sender, Pieces pieces) {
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
        bytesInRepair = 0;
    }

    /** Starts repairs in waves, so that each peer gets many requests in one write, and answers them in one. */
    public void repairMore() {
        gapPace.onNewGaps(missing.gaps().added() - gapsCounted);
        gapsCounted = missing.gaps().added();
        if (repairs.size() > MAX_BATCHES / 2 || bytesInRepair > MAX_BYTES / 2) {
            return;
        }

        while (!paused && missing.size() > 0 && repairs.size() < MAX_BATCHES && bytesInRepair < MAX_BYTES) {
            long waitMillis = rate.waitMillis();
            if (waitMillis > 0) {
                pauseFor(waitMillis);
            } else if (!repairNextOf(missing.owed()) && !fillGap()) {
                return;
            }
        }
        if (missing.size() == 0) {
            gapPace.allFilled();
        }
    }

    /** A node that has lost its disk counts as faulty until it is complete, so its gaps are not paced separately. */
    private boolean fillGap() {
        long waitMillis =
                readiness.isLost() ? 0 : gapPace.waitMillis(missing.gaps().size(), pace.repairers());
        if (waitMillis > 0) {
            pauseFor(waitMillis);
            return false;
        }
        boolean begun = repairNextOf(missing.gaps());
        if (begun && !readiness.isLost()) {
            gapPace.charge();
        }
        return begun;
    }

    private void pauseFor(long waitMillis) {
        paused = true;
        host.clock().after(Math.max(waitMillis, 10), () -> {
            paused = false;
            repairMore();
        });
    }

    private boolean repairNextOf(RepairQueue backlog) {
        RepairQueue.Item item = backlog.take();
        if (item != null) {

            new Repair(backlog, item).start();
        }
        return item != null;
    }

    private final class Repair {
        private final RepairQueue backlog;
        private final RepairQueue.Item item;
        private final CertifiedBatch batch;

        Repair(RepairQueue backlog, RepairQueue.Item item) {
            this.backlog = backlog;
            this.item = item;
            this.batch = item.batch();
        }

        void start() {
            if (repairs.putIfAbsent(batch.id(), this) != null) {
                // Ordering named the batch twice, and the other repair will do for both.
                backlog.remove(item, new Writes(), repaired);
                return;
            }
            bytesInRepair += batch.header().length();
            if (copier.canCopy(batch.header())) {
                copier.copy(batch.header(), copied -> copied.ifPresentOrElse(this::keepCopy, this::fetch));
            } else {
                fetch();
            }
        }

        private void keepCopy(Piece own) {
            host.monitor().count("pieces_copied", 1);
            pace.onCopied(batch.header().length());
            keep(RebuiltPiece.own(batch.header(), own));
        }

        private void fetch() {
            rate.charge(batch.header().length(), missing.size() > BULK_PIECES);
            fetcher.fetch(batch, fetched -> {
                NodeIdentity self = identity;
                List<Piece> pieces = fetched.stream().map(Verified::value).toList();
                host.workers().runInBackground(() -> RebuiltPiece.from(self, batch.signedHeader(), pieces), this::keep);
            });
        }

        private void keep(RebuiltPiece rebuilt) {
            if (!equals(repairs.get(batch.id()))) {
                return;
            }
            rebuilt.report(identity.epoch(), host.monitor(), evidenceStore);
            finish(index.add(rebuilt.holding().key(), rebuilt.holding().putIn(new Writes())));
        }

        private void finish(Writes writes) {
            backlog.remove(item, writes, () -> {
                if (repairs.remove(batch.id(), this)) {
                    bytesInRepair -= batch.header().length();
                }
                repaired.run();
                repairMore();
            });
        }
    }
}

package granary.execution.catchup;

import granary.execution.archive.Archive;
import granary.execution.archive.ArchiveGap;
import granary.execution.ledger.dedup.IdWindow;
import granary.execution.ledger.history.HistoryFrontier;
import granary.execution.ledger.history.LedgerHead;
import granary.execution.ledger.history.SealedHead;
import granary.execution.ledger.register.LeafPatches;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.message.ChunkQuery;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Seal;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Downloads the snapshot of one sealed height to disk: first the register, which peers keep while they are asked
 * for it, and then the results and the uses of payment keys of the id window.
 */
final class SnapshotDownload {
    /** A head whose seal has been checked. It is of the present epoch, since retired keys could seal any state. */
    record Offer(Verified<Seal> seal, SealedHead sealed) {
        static Offer check(Verifier verifier, byte[] answer) {
            SealedHead sealed = LayoutReader.decode(answer, SealedHead::read);
            return new Offer(verifier.execution().presentSeal(sealed.seal()).orThrow(), sealed);
        }
    }

    private record CheckedPage(LeafPatches leaves, List<KeyLogHead> keyLogs) {}

    private final Verifier verifier;
    private final Archive archive;
    private final ChunkFetcher fetcher;
    private final Offer offer;
    private final LedgerHead head;
    private final int pages;
    private final List<KeyLogHead> keyLogs = new ArrayList<>();

    /** The stretches of the id window, newest first. */
    private final List<ArchiveBackfill.Progress> window = new ArrayList<>();

    private int pagesStored;
    private ArchiveGap gap;

    SnapshotDownload(Verifier verifier, Archive archive, ChunkFetcher fetcher, Offer offer) {
        this.verifier = verifier;
        this.archive = archive;
        this.fetcher = fetcher;
        this.offer = offer;
        head = offer.sealed.head();
        pages = LeafRange.page(0).rangesAtLevel(head.state().records());
        gap = archive.beginSnapshot(head.height());
    }

    long height() {
        return head.height();
    }

    void start(Runnable complete, Runnable refuted) {
        DownloadQueue.run(
                IntStream.range(0, pages).mapToObj(this::download).toList(),
                () -> fillWindow(head.history(), complete, refuted));
    }

    /** Whether the complete snapshot shows that a shorter history is wrong. Its blocks may have run during the download. */
    boolean refutes(HistoryFrontier own) {
        ArchiveBackfill.Progress nearest = window.stream()
                .filter(stretch -> stretch.trusted().size() <= own.size())
                .findFirst()
                .orElse(window.getLast());
        HistoryFrontier sealed = nearest.trusted();
        for (BlockRecord record : nearest.records()) {
            if (record.height() <= own.size()) {
                sealed = sealed.append(record).frontier();
            }
        }
        return sealed.contradicts(own);
    }

    /** Makes the complete snapshot the checkpoint. */
    void adopt(Runnable durable) {
        archive.adoptSnapshot(offer.sealed, pages, gap, durable);
    }

    String describe() {
        return pagesStored < pages
                ? "taking a snapshot of height %d: %d of %d pages of the register"
                        .formatted(height(), pagesStored, pages)
                : "taking a snapshot of height %d: the id window, back to height %d"
                        .formatted(height(), gap.heldFrom());
    }

    private DownloadQueue.Download download(int page) {
        var wanted = new ChunkQuery.Page(height(), page);
        return stored -> fetcher.fetch(wanted, answer -> checkPage(answer, wanted.range()), checked -> {
            pagesStored++;
            keyLogs.addAll(checked.keyLogs);
            archive.storeSnapshotPage(height(), page, checked.leaves, fetcher.unlessReset(stored));
        });
    }

    /** Runs as a task. */
    private CheckedPage checkPage(byte[] answer, LeafRange range) {
        ProvenRecords proven = LayoutReader.decode(answer, ProvenRecords::read);
        MalformedException.require(proven.range().equals(range), "the records are of another range");
        ProvenRecords checked =
                verifier.register().records(offer.seal, proven).orThrow().value();
        List<KeyLogHead> heads = checked.records().stream()
                .filter(KeyLogHead.class::isInstance)
                .map(KeyLogHead.class::cast)
                .toList();
        return new CheckedPage(LeafPatches.of(checked), heads);
    }

    /** Without every result that is still in the window, a transfer that is sent again would be paid twice. */
    private void fillWindow(HistoryFrontier trusted, Runnable complete, Runnable refuted) {
        long earliestMillis = IdWindow.earliestBlockMillis(verifier.epoch().timing(), head.timeMillis());
        new ArchiveBackfill(archive, fetcher, keyLogs, refuted).fillStretch(gap, trusted, progress -> {
            gap = progress.gap();
            window.add(progress);
            if (gap.isClosed() || progress.heldFromMillis() < earliestMillis) {
                complete.run();
            } else {
                fillWindow(progress.trusted(), complete, refuted);
            }
        });
    }
}

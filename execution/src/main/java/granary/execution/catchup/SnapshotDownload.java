package granary.execution.catchup;

import granary.execution.archive.Archive;
import granary.execution.archive.Gap;
import granary.execution.ledger.AccountStates;
import granary.execution.ledger.Accounts;
import granary.execution.ledger.Frontier;
import granary.execution.ledger.Head;
import granary.execution.ledger.IdWindow;
import granary.execution.ledger.SealedHead;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import granary.protocol.message.Wanted;
import granary.protocol.register.Branch;
import granary.protocol.register.ProvenRecords;
import granary.protocol.state.AccountRange;
import granary.protocol.state.ProvenAccounts;
import granary.protocol.state.Seal;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Brings one sealed height onto the disk: first the register and the accounts, which peers can serve only for a while, then the id window. */
final class SnapshotDownload {
    /** A head whose seal has been checked. */
    record Offer(Verified<Seal> seal, SealedHead sealed) {
        static Offer check(Verifier verifier, byte[] answer) {
            SealedHead sealed = Reader.decode(answer, SealedHead::read);
            return new Offer(verifier.execution().seal(sealed.seal()).orThrow(), sealed);
        }
    }

    private final Verifier verifier;
    private final Archive archive;
    private final ChunkFetcher fetcher;
    private final Offer offer;
    private final Head head;
    private final int pages;
    private int pagesStored;
    private int branchesLeft;
    private long recordsStored;
    private Gap gap;

    SnapshotDownload(Verifier verifier, Archive archive, ChunkFetcher fetcher, Offer offer) {
        this.verifier = verifier;
        this.archive = archive;
        this.fetcher = fetcher;
        this.offer = offer;
        head = offer.sealed.head();
        pages = Math.toIntExact(Math.ceilDiv(head.state().accounts(), Accounts.PAGE_SIZE));
        gap = archive.beginSnapshot(head.height());
    }

    long height() {
        return head.height();
    }

    void start(Runnable complete) {
        var downloads = new Downloads(() -> fillWindow(head.history(), complete));
        downloads.start(Stream.concat(
                        Stream.of(download(Branch.WHOLE, downloads)),
                        IntStream.range(0, pages).mapToObj(this::download))
                .toList());
    }

    /** Makes the complete snapshot the checkpoint. */
    void adopt(Runnable durable) {
        archive.adoptSnapshot(offer.sealed, pages, gap, durable);
    }

    String describe() {
        return pagesStored < pages || branchesLeft > 0
                ? "taking a snapshot of height %d: %d of %d pages of accounts, and %d records"
                        .formatted(height(), pagesStored, pages, recordsStored)
                : "taking a snapshot of height %d: the id window, back to height %d"
                        .formatted(height(), gap.heldFrom());
    }

    private Downloads.Download download(int page) {
        var wanted = new Wanted.Accounts(height(), page);
        return stored -> fetcher.fetch(wanted, answer -> checkPage(answer, wanted.range()), states -> {
            pagesStored++;
            archive.storeSnapshotPage(height(), page, states, fetcher.unlessReset(stored));
        });
    }

    /** Each answer shows which parts of the branch are still to come. */
    private Downloads.Download download(Branch branch, Downloads downloads) {
        branchesLeft++;
        return stored ->
                fetcher.fetch(new Wanted.Filings(height(), branch), answer -> checkBranch(answer, branch), proven -> {
                    branchesLeft--;
                    recordsStored += proven.records().size();
                    branch.leftOutOf(proven).forEach(rest -> downloads.insert(download(rest, downloads)));
                    archive.storeSnapshotRecords(height(), proven.records(), fetcher.unlessReset(stored));
                });
    }

    /** Runs as a task. */
    private ProvenRecords checkBranch(byte[] answer, Branch branch) {
        ProvenRecords proven = Reader.decode(answer, ProvenRecords::read);
        MalformedException.require(
                branch.isAnsweredBy(proven, head.state().registerRoot()), "the records are not those of the branch");
        return proven;
    }

    /** Runs as a task. */
    private AccountStates checkPage(byte[] answer, AccountRange range) {
        ProvenAccounts proven = Reader.decode(answer, ProvenAccounts::read);
        MalformedException.require(proven.range().equals(range), "the accounts are of another range");
        return AccountStates.of(verifier.execution()
                .accounts(offer.seal, proven)
                .orThrow()
                .value()
                .accounts());
    }

    /** Without every result that is still in the window, a transfer that is sent again would be paid twice. */
    private void fillWindow(Frontier trusted, Runnable complete) {
        long earliestMillis = IdWindow.earliestBlockMillis(verifier.genesis().timing(), head.timeMillis());
        new Backfill(archive, fetcher).fillStretch(gap, trusted, progress -> {
            gap = progress.gap();
            if (gap.isClosed() || progress.heldFromMillis() < earliestMillis) {
                complete.run();
            } else {
                fillWindow(progress.trusted(), complete);
            }
        });
    }
}

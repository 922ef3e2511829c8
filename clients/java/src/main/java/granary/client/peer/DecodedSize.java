package granary.client.peer;

import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.MerklePath;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.list.ListAnswer;
import granary.protocol.message.ClientMessage.BlockResults;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Catalogue;
import granary.protocol.register.DailyCounters;
import granary.protocol.register.Hold;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.MemberBook;
import granary.protocol.register.ProvenLeaves;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.register.ReturnedPayment;
import granary.protocol.register.TicketUse;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenEntry;
import granary.protocol.state.Seal;
import granary.protocol.statement.BlockEntries;
import granary.protocol.statement.EntryChainPage;
import granary.protocol.statement.EntryProof;
import granary.protocol.statement.EntrySpan;
import granary.protocol.statement.FeedPage;
import java.util.List;
import java.util.function.ToLongFunction;

/** Estimates the bytes of heap that a decoded reply holds. Every list whose length the sender chooses is counted. */
public final class DecodedSize {
    /** What each hash of a path counts for, in a reply that waits for its check. */
    private static final long HASH_BYTES = 56;

    /** This covers a key, a signature, or an asset's id with its code. */
    private static final long NAME_BYTES = 128;

    /** This covers a result, a block's record, or the fixed part of a leaf. */
    private static final long RECORD_BYTES = 384;

    /** This covers an entry with its reference, or an asset with its goods. */
    private static final long TEXT_BYTES = 1024;

    private DecodedSize() {}

    public static long of(ProvenRecords proven) {
        return sum(proven.leaves(), DecodedSize::of) + of(proven.path());
    }

    public static long ofResults(List<BlockResults> blocks) {
        return sum(blocks, block -> of(block.block()) + sum(block.results(), one -> RECORD_BYTES + of(one.path())));
    }

    /** The page's seal is not counted. */
    public static long of(FeedPage page) {
        return of(page.book().proven()) + sum(page.blocks(), DecodedSize::of);
    }

    public static long of(EntryChainPage page) {
        return TEXT_BYTES * page.entries().size()
                + page.later().map(DecodedSize::of).orElse(0L);
    }

    /** The entries stay packed until the page is checked, with an offset for each. */
    public static long of(KeyLogPage page) {
        long hashes = (long) page.before().peaks().size() + page.later().size();
        return page.uses().bytes().length() + (long) Integer.BYTES * page.uses().count() + HASH_BYTES * hashes;
    }

    /** The entries stay packed, and the span's seal is not counted. */
    public static long of(EntrySpan span) {
        return RECORD_BYTES * span.blocks().size()
                + HASH_BYTES * span.path().siblings().size()
                + sum(
                        span.slices(),
                        slice -> RECORD_BYTES + slice.entries().bytes().length() + of(slice.path()));
    }

    public static long of(ProvenLeaves proven) {
        return sum(proven.leaves(), each -> of(each.leaf()))
                + HASH_BYTES * proven.path().siblings().size();
    }

    public static long of(ListAnswer answer) {
        return NAME_BYTES * answer.keys().size();
    }

    public static long of(VoteCertificate certificate) {
        return RECORD_BYTES + NAME_BYTES * certificate.voters().count();
    }

    static long of(Seal seal) {
        long signatures =
                (long) seal.executors().count() + seal.finalization().voters().count();
        return TEXT_BYTES + NAME_BYTES * signatures;
    }

    private static long of(RegisterLeaf leaf) {
        return switch (leaf.record()) {
            case Account account ->
                RECORD_BYTES + NAME_BYTES * account.keys().keys().size();
            case Catalogue catalogue ->
                RECORD_BYTES + NAME_BYTES * catalogue.assets().size();
            case Hold _, MemberBook _, TicketUse _, ReturnedPayment _ -> RECORD_BYTES + NAME_BYTES;
            case DailyCounters group ->
                RECORD_BYTES + HASH_BYTES * group.counters().size();
            case KeyLogHead head ->
                RECORD_BYTES + HASH_BYTES * head.frontier().peaks().size();
            case Asset _ -> TEXT_BYTES;
        };
    }

    private static long of(EntryProof proof) {
        return of(proof.proven()) + of(proof.block()) + of(proof.seal());
    }

    private static long of(BlockEntries block) {
        return of(block.block()) + sum(block.entries(), DecodedSize::of);
    }

    private static long of(ProvenEntry proven) {
        return TEXT_BYTES + of(proven.path());
    }

    private static long of(ProvenBlock block) {
        return RECORD_BYTES + of(block.path());
    }

    private static long of(MerklePath path) {
        return HASH_BYTES * path.siblings().size();
    }

    private static <T> long sum(List<T> items, ToLongFunction<T> size) {
        return items.stream().mapToLong(size).sum();
    }
}

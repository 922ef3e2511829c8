package granary.execution.serve;

import static java.util.Objects.requireNonNull;

import granary.execution.ledger.ExecutedBlock;
import granary.execution.ledger.Ledger;
import granary.execution.ledger.history.HistoryFrontier;
import granary.execution.ledger.history.ResultTree;
import granary.execution.ledger.history.SealedHead;
import granary.execution.ledger.register.RegisterChange;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.message.ClientMessage;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.ProvenBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The view of the ledger from which clients are answered: its state, its latest seal, and its last few blocks. */
final class ReadView {
    /** The results that can be proven without the disk, at the standard capacity. */
    private static final int MAX_RECENT_RESULTS = 400_000;

    /** Reads are answered under a seal that is up to this many blocks behind the ledger. */
    private static final int MAX_UNSEALED_BLOCKS = 3;

    /** A seal is used only while the next is at most this late, so an answer is never much older than the ledger. */
    private static final long MAX_UNSEALED_MILLIS = 250;

    /** One block's change to the register. The whole block is not kept, as its entries may take tens of megabytes. */
    private record Ran(long height, RegisterChange change, long atMillis) {}

    private record Recent(BlockRecord record, ResultTree tree, HistoryFrontier before, List<Hash> completed) {}

    private final Ledger ledger;
    private final int maxRecentBlocks;
    private final NavigableMap<Long, Recent> recent = new TreeMap<>();
    private final List<Ran> latest = new ArrayList<>();
    private long recentResults;
    private HistoryFrontier history;
    private boolean sealable;
    private boolean open;
    private @Nullable SealedHead sealed;

    ReadView(Ledger ledger, boolean sealable, int maxRecentBlocks) {
        this.ledger = ledger;
        this.sealable = sealable;
        this.maxRecentBlocks = maxRecentBlocks;
        history = ledger.head().history();
    }

    Ledger ledger() {
        return ledger;
    }

    /** Whether this node may answer at all, which it may if it is at the tip and has not been outvoted. */
    boolean isOpen() {
        return open;
    }

    /** Whether this node holds a finalization of the very block that the ledger stands at. */
    boolean isSealable() {
        return sealable;
    }

    @Nullable
    SealedHead sealed() {
        return sealed;
    }

    void setOpen(boolean open) {
        this.open = open;
    }

    void setSealed(@Nullable SealedHead sealed) {
        this.sealed = sealed;
    }

    void ran(ExecutedBlock block, boolean finalizedItself, long nowMillis) {
        sealable = finalizedItself;
        latest.add(new Ran(block.height(), block.change(), nowMillis));
        // Changes that are too old to use are dropped at once, because a slow block's change may be large.
        while (latest.size() > MAX_UNSEALED_BLOCKS || nowMillis - latest.getFirst().atMillis > MAX_UNSEALED_MILLIS) {
            latest.removeFirst();
        }
        recent.put(block.height(), new Recent(block.record(), block.tree(), history, block.completed()));
        recentResults += block.record().results();
        history = block.head().history();
        while (recent.size() > maxRecentBlocks
                || recentResults > ledger.capacity().scaled(MAX_RECENT_RESULTS)) {
            recentResults -= recent.pollFirstEntry().getValue().record.results();
        }
    }

    /** Whether the ledger has not yet run too far past this seal for {@link #prove}. */
    boolean canProve(SealedHead under, long nowMillis) {
        return history.size() - under.height() <= latest.size()
                && ranSince(under.height()).allMatch(ran -> nowMillis - ran.atMillis <= MAX_UNSEALED_MILLIS);
    }

    /** Proves a read at the ledger's height, or a little below it. */
    Optional<ReadTarget.Proof> prove(ReadTarget query, long height) {
        return query.prove(ledger.register(), ranSince(height).map(Ran::change).toList());
    }

    private Stream<Ran> ranSince(long height) {
        return latest.stream().filter(ran -> ran.height > height);
    }

    /** Blocks from this height on can be proven from memory. */
    long firstRecentHeight() {
        return recent.isEmpty() ? history.size() + 1 : recent.firstKey();
    }

    ClientMessage.BlockResults proveRecent(long height, List<Integer> positions, SealedHead under) {
        Recent block = requireNonNull(recent.get(height));
        // A sibling is either a peak that stood just before the block, or was completed by a later block.
        MerklePath path = under.head()
                .history()
                .path(
                        height,
                        subtree -> subtree.lastHeight() < height
                                ? block.before.peak(subtree.level())
                                : requireNonNull(recent.get(subtree.lastHeight()))
                                        .completed
                                        .get(subtree.level()));
        return new ClientMessage.BlockResults(new ProvenBlock(block.record, path), block.tree.proveEach(positions));
    }
}

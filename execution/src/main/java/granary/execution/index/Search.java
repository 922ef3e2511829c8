package granary.execution.index;

import granary.execution.archive.Gap;
import granary.execution.archive.StoredBlocks;
import granary.execution.ledger.SealedHead;
import granary.protocol.crypto.Hash;
import granary.protocol.port.Disk;
import granary.protocol.state.Entry;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenEntry;
import granary.protocol.statement.BlockEntries;
import granary.protocol.statement.ChainPage;
import granary.protocol.statement.ChainQuery;
import granary.protocol.statement.EntryProof;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * One search of the index, as a task. It reads about a page's worth of entries at most, whatever was asked. Its answer is
 * empty if the index has a hole there, or the archive still lacks the records that would prove it.
 */
final class Search {
    private final Disk disk;
    private final StoredBlocks blocks;
    private final Gap gap;
    private final SealedHead sealed;
    private final Pages pages;

    Search(Disk disk, StoredBlocks blocks, Gap gap, SealedHead sealed) {
        this.disk = disk;
        this.blocks = blocks;
        this.gap = gap;
        this.sealed = sealed;
        pages = new Pages(disk);
    }

    /** The member had that many entries from the cursor on, at the seal. */
    Optional<List<BlockEntries>> feed(int member, long cursor, int count) {
        Disk.Entry around = disk.last(Table.BY_MEMBER.key(member), Table.BY_MEMBER.key(member, cursor + 1));
        if (around == null) {
            return Optional.empty();
        }
        var runs = new Runs(disk, around.key().array(), Table.BY_MEMBER.key(member, cursor + count));
        var byHeight = new TreeMap<Long, List<ProvenEntry>>();
        for (long next = cursor, end = cursor + count; next < end; ) {
            Run run = runs.next();
            if (run == null || !canProve(run.height())) {
                return Optional.empty();
            }
            long skipped =
                    next - pages.entry(run.height(), run.indexes().getFirst()).sequence();
            if (skipped < 0 || skipped >= run.indexes().size()) {
                return Optional.empty();
            }
            List<ProvenEntry> proven = byHeight.computeIfAbsent(run.height(), _ -> new ArrayList<>());
            for (int at = (int) skipped; at < run.indexes().size() && next < end; at++, next++) {
                proven.add(pages.prove(run.height(), run.indexes().get(at)));
            }
        }
        return Optional.of(byHeight.entrySet().stream()
                .map(block -> new BlockEntries(prove(block.getKey()), block.getValue()))
                .toList());
    }

    /** A later entry is shown only if the account has moved on since the period, and its own head proves nothing. */
    Optional<ChainPage> chain(ChainQuery query) {
        return backFrom(query.head(), query)
                .map(entries -> new ChainPage(entries, Optional.empty()))
                .or(() -> firstAfter(query)
                        .flatMap(later -> backFrom(later.entry().previous(), query)
                                .map(entries -> new ChainPage(entries, Optional.of(later)))));
    }

    private Optional<List<Entry>> backFrom(Hash newest, ChainQuery query) {
        var runs = new Runs(
                disk,
                Table.BY_ACCOUNT.key(
                        query.account(),
                        Table.descending(query.toMillis() - 1),
                        Table.descending(query.beforeSequence() - 1)),
                Table.BY_ACCOUNT.key(query.account() + 1));
        Run run = runs.next();
        if (run == null) {
            return newest.equals(Hash.ZERO) ? Optional.of(List.of()) : Optional.empty();
        }
        var found = new ArrayList<Entry>();
        Hash head = newest;
        for (run = before(query.beforeSequence(), run); run != null; run = runs.next()) {
            for (int index : run.indexes().reversed()) {
                Entry entry = pages.entry(run.height(), index);
                if (!entry.hash().equals(head)) {
                    return Optional.empty();
                }
                found.add(entry);
                head = entry.previous();
                if (query.startsWith(entry) || found.size() == ChainPage.FULL) {
                    return Optional.of(found.reversed());
                }
            }
        }
        return Optional.empty();
    }

    /** The last page may have ended within this run. */
    private Run before(long sequence, Run run) {
        int end = run.indexes().size();
        while (end > 0 && pages.entry(run.height(), run.indexes().get(end - 1)).sequence() >= sequence) {
            end--;
        }
        return new Run(run.height(), run.indexes().subList(0, end));
    }

    private Optional<EntryProof> firstAfter(ChainQuery query) {
        byte[] until = Table.BY_ACCOUNT.key(query.account(), Table.descending(query.toMillis() - 1));
        return Optional.ofNullable(query.isAtEnd() ? disk.last(Table.BY_ACCOUNT.key(query.account()), until) : null)
                .map(Run::of)
                .filter(run -> canProve(run.height()))
                .map(run -> new EntryProof(
                        pages.prove(run.height(), run.indexes().getFirst()), prove(run.height()), sealed.seal()));
    }

    private boolean canProve(long height) {
        return height > 0 && height <= sealed.height() && gap.endsBefore(height);
    }

    private ProvenBlock prove(long height) {
        return new ProvenBlock(blocks.record(height), sealed.head().history().path(height, blocks::subtree));
    }
}

package granary.execution.catchup;

import granary.execution.archive.Archive;
import granary.execution.archive.ClosedKeyLogs;
import granary.execution.ledger.keys.KeyLogGrowth;
import granary.protocol.genesis.Genesis;
import granary.protocol.rows.ClosedChain;
import granary.protocol.rows.DamagedFiles;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The pages that the closed files of the key logs have lost. It asks the peers for them, and tells a replay which to make again. */
public final class LostKeyPages {
    private final Genesis genesis;
    private final Archive archive;
    private final DamagedFiles damaged;
    private final ChunkFetcher fetcher;

    /** The logs of which pages are being fetched, by number. */
    private final Set<Integer> fetchingLogs = new TreeSet<>();

    private final Map<Long, ClosedChain.Span> blocksByFile = new TreeMap<>();
    private int fetchedPages;

    LostKeyPages(Genesis genesis, Archive archive, DamagedFiles damaged, ChunkFetcher fetcher) {
        this.genesis = genesis;
        this.archive = archive;
        this.damaged = damaged;
        this.fetcher = fetcher;
    }

    /** Fetches the pages into the database, unless others of that log are still being fetched. */
    public void fetch(ClosedKeyLogs.LostPages lost) {
        blocksByFile.put(lost.file(), lost.blocks());
        if (fetchingLogs.add(lost.log().number())) {
            var backfill = new KeyLogBackfill(archive, fetcher, List.of());
            DownloadQueue.run(
                    lost.ends().stream()
                            .map(end -> backfill.onePage(lost.log(), end))
                            .toList(),
                    () -> {
                        fetchingLogs.remove(lost.log().number());
                        fetchedPages += lost.ends().size();
                    });
        }
    }

    /** Forgets the files that have been repaired, and returns how many pages the peers have served since the last call. */
    int review() {
        if (blocksByFile.keySet().retainAll(damaged.numbersOf(ClosedKeyLogs.KIND)) && blocksByFile.isEmpty()) {
            fetcher.reset();
            fetchingLogs.clear();
        }
        int pages = fetchedPages;
        fetchedPages = 0;
        return pages;
    }

    /** The highest block that may have added to a lost page, or zero. */
    long lastHeight() {
        return blocksByFile.values().stream()
                .mapToLong(ClosedChain.Span::last)
                .max()
                .orElse(0);
    }

    boolean mayTouch(long height) {
        return blocksByFile.values().stream().anyMatch(blocks -> blocks.first() <= height && height <= blocks.last());
    }

    boolean wants(KeyLogGrowth growth) {
        return ClosedKeyLogs.filesOf(genesis, growth).anyMatch(damaged.numbersOf(ClosedKeyLogs.KIND)::contains);
    }
}

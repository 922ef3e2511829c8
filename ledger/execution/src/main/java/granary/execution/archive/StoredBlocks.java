package granary.execution.archive;

import granary.execution.ledger.history.HistoryFrontier;
import granary.execution.ledger.history.PackedResults;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Signed;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.rows.LostRowsException;
import granary.protocol.state.Attestation;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Result;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Reads and writes past blocks' records and results on disk. It holds no state, so tasks may use it. A record that
 * should be there and is missing stops the node.
 */
public final class StoredBlocks {
    /**
     * The results under one key, which is part of the disk format. A block's results are stored in pages, because the
     * index of entries reads a few of them at a time.
     */
    public static final int RESULTS_PER_PAGE = 256;

    /** The size of a full page of results. */
    private static final int PAGE_BYTES = RESULTS_PER_PAGE * Result.BYTES;

    private final Disk disk;

    public StoredBlocks(Disk disk) {
        this.disk = disk;
    }

    public static void putRecord(Writes writes, BlockRecord record, List<Hash> completed) {
        writes.put(ArchiveTable.RECORD.key(record.height()), record.encode());
        for (int level = 0; level < completed.size(); level++) {
            writes.put(
                    ArchiveTable.SUBTREE.key(record.height(), level),
                    completed.get(level).encode());
        }
    }

    /** Stores a frontier's peaks, so that later blocks can be proven although the blocks under it are missing. */
    public static void putPeaks(Writes writes, HistoryFrontier frontier) {
        for (HistoryFrontier.Subtree peak : HistoryFrontier.peaksOf(frontier.size())) {
            writes.put(
                    ArchiveTable.SUBTREE.key(peak.lastHeight(), peak.level()),
                    frontier.peak(peak.level()).encode());
        }
    }

    public static void putResults(Writes writes, PackedResults results) {
        byte[] all = results.bytes().array();
        for (int from = 0; from < all.length; from += PAGE_BYTES) {
            writes.put(
                    ArchiveTable.RESULTS.key(results.height(), from / PAGE_BYTES),
                    Arrays.copyOfRange(all, from, Math.min(all.length, from + PAGE_BYTES)));
        }
    }

    Optional<BlockRecord> findRecord(long height) {
        return find(ArchiveTable.RECORD.key(height), BlockRecord::read);
    }

    Optional<Hash> findSubtree(HistoryFrontier.Subtree subtree) {
        return find(ArchiveTable.SUBTREE.key(subtree.lastHeight(), subtree.level()), Hash::read);
    }

    Optional<HistoryFrontier> findFrontier(long size) {
        List<Hash> peaks = HistoryFrontier.peaksOf(size).stream()
                .flatMap(peak -> findSubtree(peak).stream())
                .toList();
        return peaks.size() == Long.bitCount(size) ? Optional.of(new HistoryFrontier(size, peaks)) : Optional.empty();
    }

    public BlockRecord record(long height) {
        return UnreadableDataException.decodeStored(require(ArchiveTable.RECORD.key(height)), BlockRecord::read);
    }

    public List<BlockRecord> records(long first, long last) {
        int count = Math.toIntExact(last - first + 1);
        List<Disk.Entry> stored = disk.scan(ArchiveTable.RECORD.key(first), ArchiveTable.RECORD.key(last + 1), count);
        if (stored.size() != count) {
            throw new UnreadableDataException("a record is missing between heights " + first + " and " + last);
        }
        return stored.stream().map(entry -> entry.decode(BlockRecord::read)).toList();
    }

    public PackedResults results(BlockRecord record) {
        return findResults(record)
                .orElseThrow(
                        () -> new UnreadableDataException("results of height " + record.height() + " are missing"));
    }

    Optional<PackedResults> findResults(BlockRecord record) {
        var all = ByteBuffer.allocate(record.results() * Result.BYTES);
        while (all.hasRemaining()) {
            byte[] page = disk.get(ArchiveTable.RESULTS.key(record.height(), all.position() / PAGE_BYTES));
            if (page == null) {
                return Optional.empty();
            }
            if (page.length != Math.min(PAGE_BYTES, all.remaining())) {
                throw new UnreadableDataException(
                        "the results of height " + record.height() + " have the wrong length");
            }
            all.put(page);
        }
        return Optional.of(new PackedResults(record.height(), Bytes.wrap(all.array())));
    }

    /** Returns one page of a block's results. Positions in it count from the start of the page. */
    public PackedResults resultPage(long height, int page) {
        return new PackedResults(height, Bytes.wrap(require(ArchiveTable.RESULTS.key(height, page))));
    }

    public Hash subtree(HistoryFrontier.Subtree subtree) {
        return UnreadableDataException.decodeStored(
                require(ArchiveTable.SUBTREE.key(subtree.lastHeight(), subtree.level())), Hash::read);
    }

    /** Whether any of the subtrees that a block completes is stored with another hash, as a peak of a sealed history. */
    public boolean contradicts(long height, List<Hash> completed) {
        return IntStream.range(0, completed.size()).anyMatch(level -> {
            byte[] stored = disk.get(ArchiveTable.SUBTREE.key(height, level));
            return stored != null && !Arrays.equals(stored, completed.get(level).encode());
        });
    }

    /** Whether a peak that ends with a held block is stored with another hash. Damaged rows contradict nothing. */
    public boolean contradicts(HistoryFrontier sealed, LongPredicate isHeld) {
        return HistoryFrontier.peaksOf(sealed.size()).stream()
                .filter(peak -> isHeld.test(peak.lastHeight()))
                .anyMatch(peak -> LostRowsException.unlessLost(() -> findSubtree(peak))
                        .flatMap(Function.identity())
                        .filter(stored -> !stored.equals(sealed.peak(peak.level())))
                        .isPresent());
    }

    /** Returns the record that is stored for the same block, which differs only if one run of that block was wrong. */
    public Optional<BlockRecord> earlierOf(BlockRecord record) {
        return LostRowsException.unlessLost(() -> findRecord(record.height()))
                .flatMap(Function.identity())
                .filter(stored -> stored.block().equals(record.block()));
    }

    public HistoryFrontier frontier(long size) {
        return new HistoryFrontier(
                size, HistoryFrontier.peaksOf(size).stream().map(this::subtree).toList());
    }

    /**
     * Returns some of this node's own attestations, from that height up, and none only if there are no more. One that has outlived a
     * database may be of a branch that was given up, so only those count whose blocks have their records here.
     */
    public List<Signed<Attestation>> attestations(long fromHeight, int limit) {
        for (long next = Math.max(0, fromHeight); ; ) {
            List<Signed<Attestation>> signed = rowsFrom(ArchiveTable.ATTESTATION, next, limit, Attestation::readSigned);
            if (signed.isEmpty()) {
                return signed;
            }
            List<BlockRecord> records =
                    rowsFrom(ArchiveTable.RECORD, signed.getFirst().statement().height(), limit, BlockRecord::read);
            Set<Hash> blocks = records.stream().map(BlockRecord::block).collect(Collectors.toSet());
            List<Signed<Attestation>> ofChain = signed.stream()
                    .filter(root -> blocks.contains(root.statement().block()))
                    .toList();
            if (!ofChain.isEmpty() || records.isEmpty()) {
                return ofChain;
            }
            long compared = Math.min(
                    signed.getLast().statement().height(), records.getLast().height());
            next = Math.max(records.getFirst().height(), compared + 1);
        }
    }

    private <T> List<T> rowsFrom(ArchiveTable table, long height, int limit, Function<LayoutReader, T> read) {
        return disk.scan(table.key(height), table.key(Long.MAX_VALUE), limit).stream()
                .map(entry -> entry.decode(read))
                .toList();
    }

    private <T> Optional<T> find(byte[] key, Function<LayoutReader, T> read) {
        return Optional.ofNullable(disk.get(key)).map(stored -> UnreadableDataException.decodeStored(stored, read));
    }

    byte[] require(byte[] key) {
        byte[] stored = disk.get(key);
        if (stored == null) {
            throw new UnreadableDataException("a stored record is missing from table " + key[0]);
        }
        return stored;
    }
}

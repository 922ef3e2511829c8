package granary.member.audit;

import granary.execution.ledger.keys.KeyLogGrowth;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.MerkleFrontier;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.keys.log.PackedUses;
import granary.protocol.port.Disk;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.RecordKey;
import granary.runtime.disk.CacheStore;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeoutException;

/**
 * Finds payment keys that a log has twice. Executors look only at the time since a claim's {@code since}, so a payer that
 * vouches wrongly for the time before is caught nowhere else. Every key ever used must be remembered, so they are kept
 * in a temporary folder.
 */
public final class KeyReuseFinder implements AutoCloseable {
    private static final int MOST_LISTED = 100;

    /** A use of a key after its first. */
    public record Reuse(RecordKey.OfKeyLog log, PaymentKey key, long firstHeight, KeyUse again) {}

    /**
     * What has been found.
     *
     * @param byMember how many reuses each member has, if it has any
     * @param listed the first hundred of each member
     */
    public record Findings(long keys, SortedMap<Integer, Long> byMember, List<Reuse> listed) {
        public long reuses() {
            return byMember.values().stream().mapToLong(Long::longValue).sum();
        }
    }

    /** Reads a log from the ledger. */
    public interface Pages {
        /** Returns some of the entries from that index on, or none if there are no more. */
        List<KeyUse> from(RecordKey.OfKeyLog log, long index) throws TimeoutException;
    }

    private final Path folder;
    private final CacheStore firstHeights;
    private final SortedMap<Integer, Long> byMember = new TreeMap<>();
    private final List<Reuse> listed = new ArrayList<>();
    private long keys;

    public KeyReuseFinder() {
        try {
            folder = Files.createTempDirectory("granary-audit-");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        firstHeights = new CacheStore(folder);
    }

    /** Takes a log as it stood at a checkpoint, and returns whether the pages are those that the checkpoint commits to. */
    public boolean addEarlier(KeyLogHead head, Pages pages) throws TimeoutException {
        MerkleFrontier read = MerkleFrontier.EMPTY;
        while (read.size() < head.size()) {
            List<KeyUse> page = pages.from(head.key(), read.size()).stream()
                    .limit(head.size() - read.size())
                    .toList();
            if (page.isEmpty()) {
                return false;
            }
            read = PackedUses.of(page).appendTo(read);
            compare(head.key(), page);
        }
        return read.equals(head.frontier());
    }

    /** Takes what one block appended to one log. */
    public void add(KeyLogGrowth growth) {
        compare(growth.head().key(), growth.uses().decode());
    }

    private void compare(RecordKey.OfKeyLog log, List<KeyUse> uses) {
        var rows = new HashMap<PaymentKey, Disk.Entry>();
        for (KeyUse use : uses) {
            for (PaymentKey key : use.keys()) {
                keys++;
                byte[] name = new LayoutWriter().put(log).put(key).toArray();
                Disk.Entry unwritten = rows.get(key);
                byte[] first = unwritten == null
                        ? firstHeights.get(name)
                        : unwritten.value().array();
                if (first == null) {
                    rows.put(
                            key,
                            new Disk.Entry(
                                    Bytes.wrap(name),
                                    Bytes.wrap(
                                            new LayoutWriter().i64(use.height()).toArray())));
                } else if (byMember.merge(log.member(), 1L, Long::sum) <= MOST_LISTED) {
                    listed.add(new Reuse(log, key, LayoutReader.decode(first, LayoutReader::i64), use));
                }
            }
        }
        firstHeights.put(List.copyOf(rows.values()));
    }

    public Findings findings() {
        return new Findings(keys, Collections.unmodifiableSortedMap(new TreeMap<>(byMember)), List.copyOf(listed));
    }

    @Override
    public void close() {
        firstHeights.close();
        try {
            Folders.delete(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

package granary.ordering;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Genesis;
import granary.protocol.port.Host;
import granary.protocol.verify.Verified;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Checked availability certificates that wait to be ordered. It doubles as the memory of what was checked, so that a
 * proposal usually needs no checks of its own.
 */
final class Pool {
    static final int MAX_PER_DISPERSER = 128;

    /** Batches that were cut closer together than this are of one beat. */
    private static final long SAME_BEAT_MILLIS = 50;

    /** A disperser that has cut nothing for longer than the slowest beat is not in use. */
    private static final long LAST_BEAT_MILLIS = 450;

    private final Host host;
    private final Chain chain;
    private final Map<Hash, Entry> byBatch = new HashMap<>();
    private final List<List<Entry>> byDisperser = new ArrayList<>();

    private final long[] lastCutMillis;

    record Entry(Hash batch, AvailabilityCertificate certificate, long arrivalMillis) {
        BatchHeader header() {
            return certificate.header();
        }
    }

    Pool(Genesis genesis, Host host, Chain chain) {
        this.host = host;
        this.chain = chain;
        lastCutMillis = new long[genesis.storage().size()];
        genesis.storage().nodes().forEach(_ -> byDisperser.add(new ArrayList<>()));
    }

    /** Whether it is worth checking a certificate of this batch. */
    boolean wants(Hash batch, BatchHeader header) {
        return header.disperser() < byDisperser.size()
                && !byBatch.containsKey(batch)
                && !chain.hasOrdered(batch)
                && !isExpired(header)
                && hasRoom(byDisperser.get(header.disperser()));
    }

    void add(Verified<AvailabilityCertificate> verified) {
        var entry = new Entry(
                verified.value().batch(), verified.value(), host.clock().steadyMillis());
        if (wants(entry.batch(), entry.header())) {
            byBatch.put(entry.batch(), entry);
            int disperser = entry.header().disperser();
            byDisperser.get(disperser).add(entry);
            lastCutMillis[disperser] =
                    Math.max(lastCutMillis[disperser], entry.header().cutMillis());
        }
    }

    /** Compares every byte: a valid certificate of a batch says nothing for another one of the same batch. */
    boolean hasChecked(AvailabilityCertificate certificate) {
        Entry entry = byBatch.get(certificate.batch());
        return entry != null && entry.certificate().equals(certificate);
    }

    /** Forgets what was ordered or has expired. */
    void prune() {
        byDisperser.forEach(this::prune);
    }

    /** The steady time since which some certificate has been fit for a block of this time, or from which one will be. */
    OptionalLong waitingSince(Ancestry.Known tip, long blockMillis) {
        long nowMillis = host.clock().steadyMillis();
        return byDisperser.stream()
                .flatMap(List::stream)
                .filter(entry -> isUnordered(entry, tip) && entry.header().expiryMillis() >= blockMillis)
                .mapToLong(entry -> {
                    long earlyMillis = Math.min(entry.header().cutMillis() - blockMillis, Integer.MAX_VALUE);
                    return earlyMillis > 0 ? nowMillis + earlyMillis : entry.arrivalMillis();
                })
                .min();
    }

    /** Whether a disperser that cut a batch on the beat before the oldest waiting one has yet to show its next. */
    boolean expectsMore(Ancestry.Known tip) {
        long beatMillis = byDisperser.stream()
                .flatMap(List::stream)
                .filter(entry -> isUnordered(entry, tip))
                .mapToLong(entry -> entry.header().cutMillis())
                .min()
                .orElse(0);
        return Arrays.stream(lastCutMillis)
                .anyMatch(millis -> millis > beatMillis - LAST_BEAT_MILLIS && millis < beatMillis - SAME_BEAT_MILLIS);
    }

    /** What fits in a block: the dispersers' oldest certificates in turn, starting with another one in each view. */
    List<AvailabilityCertificate> select(Ancestry.Known tip, long view, long blockMillis) {
        var turns = new ArrayDeque<Iterator<Entry>>();
        for (int i = 0; i < byDisperser.size(); i++) {
            turns.add(
                    byDisperser.get(Math.floorMod(view + i, byDisperser.size())).iterator());
        }
        var chosen = new ArrayList<AvailabilityCertificate>();
        long namedBytes = 0;
        while (!turns.isEmpty() && chosen.size() < Block.MAX_CERTIFICATES) {
            Iterator<Entry> turn = turns.remove();
            while (turn.hasNext()) {
                Entry entry = turn.next();
                if (isUnordered(entry, tip)
                        && entry.header().mayBeOrderedAt(blockMillis)
                        && namedBytes + entry.header().length() <= Block.MAX_NAMED_BYTES) {
                    chosen.add(entry.certificate());
                    namedBytes += entry.header().length();
                    turns.add(turn);
                    break;
                }
            }
        }
        return chosen;
    }

    int size() {
        return byBatch.size();
    }

    private boolean isUnordered(Entry entry, Ancestry.Known tip) {
        return !tip.batches().contains(entry.batch()) && !chain.hasOrdered(entry.batch());
    }

    private boolean isExpired(BatchHeader header) {
        return header.expiryMillis() <= chain.head().timeMillis()
                || header.expiryMillis() < host.clock().wallMillis();
    }

    /** While the chain stands still nothing else clears out what has expired. */
    private boolean hasRoom(List<Entry> entries) {
        if (entries.size() >= MAX_PER_DISPERSER) {
            prune(entries);
        }
        return entries.size() < MAX_PER_DISPERSER;
    }

    private void prune(List<Entry> entries) {
        for (Iterator<Entry> each = entries.iterator(); each.hasNext(); ) {
            Entry entry = each.next();
            boolean ordered = chain.hasOrdered(entry.batch());
            if (ordered) {
                host.monitor().time("ordering", host.clock().steadyMillis() - entry.arrivalMillis());
            }
            if (ordered || isExpired(entry.header())) {
                byBatch.remove(entry.batch());
                each.remove();
            }
        }
    }
}

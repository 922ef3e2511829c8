package granary.execution.ledger.rules;

import granary.execution.ledger.register.HashCopier;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import java.util.Arrays;

/**
 * Hashes a block's entries, a run at a time. Each holds the hash of its account's previous one, so they are hashed in rounds: first every
 * account's first entry, then every account's second, and so on. No entry of a round needs another of that round, so
 * many are hashed at a time.
 */
public final class EntryChains {
    private static final int CHUNK = 64;

    private byte[] hashes;

    public EntryChains(int expectedEntries) {
        hashes = new byte[expectedEntries * Hash.BYTES];
    }

    /** Returns the hashes so far, back to back, and perhaps some room. Later runs do not change them. */
    public byte[] hashes() {
        return hashes;
    }

    Hash hash(int entry) {
        return Hash.at(hashes, entry * Hash.BYTES);
    }

    /** Takes the block's next run, and completes each of its entries that follows another in this block. */
    public void add(EntryRun run) {
        if (run.end() * Hash.BYTES > hashes.length) {
            hashes = Arrays.copyOf(hashes, (run.end() + run.first / 4) * Hash.BYTES);
        }
        var rounds = new int[run.count];
        int lastRound = 0;
        for (int entry = 0; entry < run.count; entry++) {
            int earlier = run.earlier[entry] - run.first;
            rounds[entry] = earlier < 0 ? 0 : rounds[earlier] + 1;
            lastRound = Math.max(lastRound, rounds[entry]);
        }
        hashInOrder(run, sortedBy(rounds, lastRound + 1), rounds);
    }

    private void hashInOrder(EntryRun run, int[] order, int[] rounds) {
        byte[] entries = run.entries.array();
        int[] starts = run.starts;
        var ofChunk = new byte[CHUNK * Hash.BYTES];
        for (int from = 0, end = 0; from < order.length; from = end) {
            while (end < order.length && end - from < CHUNK && rounds[order[end]] == rounds[order[from]]) {
                end++;
            }
            HashDomain.Row row = HashDomain.ENTRY.row(end - from, ofChunk, 0);
            for (int i = from; i < end; i++) {
                int entry = order[i];
                if (run.earlier[entry] != EntryLog.NONE) {
                    HashCopier.copyHash(hashes, run.earlier[entry] * Hash.BYTES, entries, starts[entry]);
                }
                row.add(entries, starts[entry], starts[entry + 1] - starts[entry]);
            }
            for (int i = from; i < end; i++) {
                HashCopier.copyHash(ofChunk, (i - from) * Hash.BYTES, hashes, (run.first + order[i]) * Hash.BYTES);
            }
        }
    }

    /** Returns the indexes of the entries in the order of their rounds, by a counting sort. */
    private static int[] sortedBy(int[] rounds, int roundCount) {
        var next = new int[roundCount + 1];
        for (int round : rounds) {
            next[round + 1]++;
        }
        for (int round = 1; round <= roundCount; round++) {
            next[round] += next[round - 1];
        }
        var order = new int[rounds.length];
        for (int entry = 0; entry < rounds.length; entry++) {
            order[next[rounds[entry]]++] = entry;
        }
        return order;
    }
}

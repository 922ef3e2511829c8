package granary.execution.ledger.rules;

import granary.execution.ledger.register.HashCopier;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;

/**
 * Hashes a block's entries. Each holds the hash of its account's previous one, so they are hashed in rounds: first every
 * account's first entry, then every account's second, and so on. No entry of a round needs another of that round, so
 * many are hashed at a time.
 */
final class EntryChains {
    private static final int CHUNK = 64;

    private EntryChains() {}

    /**
     * Completes each entry that follows another in this block, and returns all their hashes, back to back.
     *
     * @param starts where each entry starts, and then where the last one ends
     * @param earlier for each entry, the index of its account's previous one, or {@link EntryLog#NONE}
     */
    static byte[] hash(byte[] entries, int[] starts, int[] earlier) {
        int count = starts.length - 1;
        var rounds = new int[count];
        for (int entry = 0; entry < count; entry++) {
            rounds[entry] = earlier[entry] == EntryLog.NONE ? 0 : rounds[earlier[entry]] + 1;
        }
        int[] order = sortedBy(rounds);
        var hashes = new byte[count * Hash.BYTES];
        var ofChunk = new byte[CHUNK * Hash.BYTES];
        for (int from = 0, end = 0; from < count; from = end) {
            while (end < count && end - from < CHUNK && rounds[order[end]] == rounds[order[from]]) {
                end++;
            }
            HashDomain.Row row = HashDomain.ENTRY.row(end - from, ofChunk, 0);
            for (int i = from; i < end; i++) {
                int entry = order[i];
                if (earlier[entry] != EntryLog.NONE) {
                    HashCopier.copyHash(hashes, earlier[entry] * Hash.BYTES, entries, starts[entry]);
                }
                row.add(entries, starts[entry], starts[entry + 1] - starts[entry]);
            }
            for (int i = from; i < end; i++) {
                HashCopier.copyHash(ofChunk, (i - from) * Hash.BYTES, hashes, order[i] * Hash.BYTES);
            }
        }
        return hashes;
    }

    /** Returns the entries' indexes in the order of their rounds, by a counting sort. */
    private static int[] sortedBy(int[] rounds) {
        var next = new int[rounds.length + 1];
        for (int round : rounds) {
            next[round + 1]++;
        }
        for (int round = 1; round < rounds.length; round++) {
            next[round] += next[round - 1];
        }
        var order = new int[rounds.length];
        for (int entry = 0; entry < rounds.length; entry++) {
            order[next[rounds[entry]]++] = entry;
        }
        return order;
    }
}

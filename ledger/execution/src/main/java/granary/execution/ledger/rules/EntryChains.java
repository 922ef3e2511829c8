package granary.execution.ledger.rules;

import granary.execution.ledger.register.HashCopier;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.port.Parallel;

/**
 * Hashes a block's entries. Each holds the hash of its account's previous one, so they are hashed in rounds: first every
 * account's first entry, then every account's second, and so on. No entry of a round needs another of that round, so
 * many are hashed at a time. Different accounts' chains are independent, so a large block's are dealt among several cores.
 */
final class EntryChains {
    private static final int CHUNK = 64;

    /** More parts would leave fewer entries in each round, and so empty lanes. */
    private static final int PARTS = 8;

    /** The chains that begin in so many neighbouring entries go to one part. */
    private static final int DEALT_AT_ONCE = 8;

    private EntryChains() {}

    /**
     * Completes each entry that follows another in this block, and returns all their hashes, back to back.
     *
     * @param starts where each entry starts, and then where the last one ends
     * @param earlier for each entry, the index of its account's previous one, or {@link EntryLog#NONE}
     */
    static byte[] hash(byte[] entries, int[] starts, int[] earlier, Parallel parallel) {
        int count = starts.length - 1;
        int parts = parallel.partsFor(count, PARTS);
        var rounds = new int[count];
        var partOf = new byte[count];
        int lastRound = 0;
        for (int entry = 0; entry < count; entry++) {
            boolean first = earlier[entry] == EntryLog.NONE;
            rounds[entry] = first ? 0 : rounds[earlier[entry]] + 1;
            partOf[entry] = first ? (byte) (entry / DEALT_AT_ONCE % parts) : partOf[earlier[entry]];
            lastRound = Math.max(lastRound, rounds[entry]);
        }
        int roundCount = lastRound + 1;
        var hashes = new byte[count * Hash.BYTES];
        parallel.forEach(
                parts,
                part -> hashInOrder(
                        sortedBy(rounds, roundCount, partOf, part), rounds, entries, starts, earlier, hashes));
        return hashes;
    }

    private static void hashInOrder(
            int[] order, int[] rounds, byte[] entries, int[] starts, int[] earlier, byte[] hashes) {
        int count = order.length;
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
    }

    /** Returns the indexes of one part's entries in the order of their rounds, by a counting sort. */
    private static int[] sortedBy(int[] rounds, int roundCount, byte[] partOf, int part) {
        var next = new int[roundCount + 1];
        for (int entry = 0; entry < rounds.length; entry++) {
            if (partOf[entry] == part) {
                next[rounds[entry] + 1]++;
            }
        }
        for (int round = 1; round <= roundCount; round++) {
            next[round] += next[round - 1];
        }
        var order = new int[next[roundCount]];
        for (int entry = 0; entry < rounds.length; entry++) {
            if (partOf[entry] == part) {
                order[next[rounds[entry]]++] = entry;
            }
        }
        return order;
    }
}

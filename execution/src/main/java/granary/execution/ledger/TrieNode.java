package granary.execution.ledger;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Reader;
import granary.protocol.crypto.Domain;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.register.Filed;
import granary.protocol.register.Slot;
import org.jspecify.annotations.Nullable;

/**
 * A subtree of the {@link Register} that is not empty; null stands for one that is. There are millions of these, so they
 * keep hashes as bare words and records as bytes, and spend no object on either.
 */
sealed interface TrieNode {
    Hash hash();

    /** Of all its records' layouts, up to the most that an int can say. */
    int recordBytes();

    static Hash hashOf(@Nullable TrieNode node) {
        return node == null ? Hash.ZERO : node.hash();
    }

    static int recordBytesOf(@Nullable TrieNode node) {
        return node == null ? 0 : node.recordBytes();
    }

    /** Its hash is not kept: only the fork above it needs that, and keeps its own. */
    final class Leaf implements TrieNode {
        private final long slot0;
        private final long slot1;
        private final long slot2;
        private final long slot3;
        private final byte[] layout;

        Leaf(Slot slot, byte[] layout) {
            slot0 = slot.bits().word0();
            slot1 = slot.bits().word1();
            slot2 = slot.bits().word2();
            slot3 = slot.bits().word3();
            this.layout = layout;
        }

        Slot slot() {
            return new Slot(new Hash(slot0, slot1, slot2, slot3));
        }

        Bytes layout() {
            return Bytes.wrap(layout);
        }

        Filed record() {
            return Reader.decode(layout, Filed::read);
        }

        @Override
        public Hash hash() {
            return Domain.LEAF.hash(layout);
        }

        @Override
        public int recordBytes() {
            return layout.length;
        }
    }

    /** Two or more records. They may all lie in one half. */
    final class Fork implements TrieNode {
        final @Nullable TrieNode left;
        final @Nullable TrieNode right;
        private final int recordBytes;

        /** Zero until it is hashed. A hash that truly begins so is only computed again. */
        private long hash0;

        private long hash1;
        private long hash2;
        private long hash3;

        Fork(@Nullable TrieNode left, @Nullable TrieNode right) {
            this.left = left;
            this.right = right;
            recordBytes = (int) Math.min(Integer.MAX_VALUE, (long) recordBytesOf(left) + recordBytesOf(right));
        }

        @Nullable
        TrieNode half(boolean onRight) {
            return onRight ? right : left;
        }

        Fork withHalf(boolean onRight, @Nullable TrieNode half) {
            return onRight ? new Fork(left, half) : new Fork(half, right);
        }

        @Override
        public Hash hash() {
            if (hash0 == 0) {
                Hash hash = MerkleTree.join(hashOf(left), hashOf(right));
                hash0 = hash.word0();
                hash1 = hash.word1();
                hash2 = hash.word2();
                hash3 = hash.word3();
            }
            return new Hash(hash0, hash1, hash2, hash3);
        }

        @Override
        public int recordBytes() {
            return recordBytes;
        }
    }
}

package granary.protocol.register;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.crypto.Hash;

/** A way down the register's trie, read from the highest bit: 0 is left and 1 is right. Slots sort from left to right. */
public record Slot(Hash bits) implements Encodable, Comparable<Slot> {
    public static final int DEPTH = 256;

    public static Slot read(Reader in) {
        return new Slot(Hash.read(in));
    }

    public boolean goesRightAt(int depth) {
        return word(depth / Long.SIZE) << (depth % Long.SIZE) < 0;
    }

    /** How far down the two go together: {@link #DEPTH} if they are the same. */
    public int sharedDepth(Slot other) {
        for (int word = 0; word < DEPTH / Long.SIZE; word++) {
            long difference = word(word) ^ other.word(word);
            if (difference != 0) {
                return word * Long.SIZE + Long.numberOfLeadingZeros(difference);
            }
        }
        return DEPTH;
    }

    @Override
    public int compareTo(Slot other) {
        int depth = sharedDepth(other);
        return depth == DEPTH ? 0 : goesRightAt(depth) ? 1 : -1;
    }

    @Override
    public void write(Writer out) {
        out.put(bits);
    }

    private long word(int index) {
        return switch (index) {
            case 0 -> bits.word0();
            case 1 -> bits.word1();
            case 2 -> bits.word2();
            default -> bits.word3();
        };
    }
}

package granary.protocol.register;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.crypto.Hash;
import java.util.ArrayList;
import java.util.List;

/**
 * The subtree of the register that lies so far down the way to a slot. It is what readers and learners ask for.
 *
 * <p>The answer is the whole branch if that fits in {@link #MAX_BYTES}. Otherwise the prover goes on down, each time into
 * the heavier half, until what is left fits. So a partial answer is more than half full, which the asker can check: nobody
 * can drag a download out by serving it in crumbs. The siblings on the way say what is still to be asked for.
 */
public record Branch(Slot slot, int depth) implements Encodable {
    /** Of records. Several times the largest record. */
    public static final int MAX_BYTES = 256 << 10;

    public static final Branch WHOLE = new Branch(new Slot(Hash.ZERO), 0);

    public Branch {
        MalformedException.require(depth >= 0 && depth <= Slot.DEPTH, "no branch lies that deep");
    }

    /** Room for this one record only. */
    public static Branch of(RecordKey key) {
        return new Branch(key.slot(), Slot.DEPTH);
    }

    public static Branch read(Reader in) {
        return new Branch(Slot.read(in), in.u16());
    }

    /** Whether this is a right answer for a register with that root. */
    public boolean isAnsweredBy(ProvenRecords answer, Hash root) {
        if (answer.depth() <= depth) {
            // The trie ends above this branch only where one record, or none, is left.
            return (answer.depth() == depth || answer.records().size() <= 1) && root.equals(answer.rootAround(slot));
        }
        long bytes = answer.records().stream()
                .mapToLong(record -> record.encode().length)
                .sum();
        return 2 * bytes > MAX_BYTES
                && wayOf(answer).sharedDepth(slot) >= depth
                && root.equals(answer.rootAround(wayOf(answer)));
    }

    /** The parts of this branch that a right answer left out, and that are not empty. */
    public List<Branch> leftOutOf(ProvenRecords answer) {
        var rest = new ArrayList<Branch>();
        for (int fork = depth; fork < answer.depth(); fork++) {
            if (!answer.path().siblings().get(answer.depth() - 1 - fork).equals(Hash.ZERO)) {
                rest.add(new Branch(turnedAt(wayOf(answer), fork), fork + 1));
            }
        }
        return rest;
    }

    @Override
    public void write(Writer out) {
        out.put(slot).u16(depth);
    }

    private static Slot wayOf(ProvenRecords answer) {
        return answer.records().getFirst().key().slot();
    }

    private static Slot turnedAt(Slot way, int fork) {
        byte[] bits = way.encode();
        bits[fork / Byte.SIZE] ^= (byte) (0x80 >>> fork % Byte.SIZE);
        return new Slot(Hash.at(bits, 0));
    }
}

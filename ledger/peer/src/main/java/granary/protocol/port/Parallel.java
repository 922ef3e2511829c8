package granary.protocol.port;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;

/**
 * The port through which one computation uses several cores, by fork and join. The parts must not depend on each other,
 * nor write the same memory, so the result is the same in whatever order they run. Tasks may use it too.
 */
public interface Parallel {
    Parallel SERIAL = (parts, part) -> {
        for (int index = 0; index < parts; index++) {
            part.accept(index);
        }
    };

    /** Fewer leaves than this are hashed in one part, since waking threads and moving data between cores cost processor time. */
    int LEAST_SPLIT_LEAVES = 10_000;

    /** Runs the parts numbered from 0, and returns once all have ended. What a part throws is thrown here. A part may split again. */
    void forEach(int parts, IntConsumer part);

    /** Returns the parts' results, in the order of their numbers. */
    default <T> List<T> map(int parts, IntFunction<T> part) {
        var results = new ArrayList<T>(Collections.nCopies(parts, null));
        forEach(parts, index -> results.set(index, part.apply(index)));
        return results;
    }

    default void all(Runnable... parts) {
        forEach(parts.length, index -> parts[index].run());
    }

    /** Returns this, unless so few leaves are not worth other cores. */
    default Parallel forLeaves(int leaves) {
        return leaves < LEAST_SPLIT_LEAVES ? SERIAL : this;
    }

    /** Returns into how many parts so many leaves are split. */
    default int partsFor(int leaves, int mostParts) {
        return forLeaves(leaves).equals(SERIAL) ? 1 : mostParts;
    }
}

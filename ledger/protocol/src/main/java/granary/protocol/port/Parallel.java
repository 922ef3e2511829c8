package granary.protocol.port;

import java.util.function.IntConsumer;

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

    /** Runs the parts numbered from 0, and returns once all have ended. */
    void forEach(int parts, IntConsumer part);

    /** Returns this, unless so few leaves are not worth other cores. */
    default Parallel forLeaves(int leaves) {
        return leaves < LEAST_SPLIT_LEAVES ? SERIAL : this;
    }

    /** Returns into how many parts so many leaves are split. */
    default int partsFor(int leaves, int mostParts) {
        return forLeaves(leaves).equals(SERIAL) ? 1 : mostParts;
    }
}

package granary.protocol.rows;

import granary.protocol.port.Disk;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** What a layer says about one kind of its history, so that it can be filed and repaired. */
public interface ClosedRows {
    RowLayout layout();

    /** The files below this number are closed, and the layer can fetch their rows again. */
    long closedBelow();

    /** Whether it is worth looking for rows to file. */
    default boolean hasClosedRows() {
        return closedBelow() > 0;
    }

    /** Whether the file is closed, and the layer knows of no gap in its rows. */
    boolean holds(long number);

    /** Returns any further condition for filing that needs the disk. It is tested in a task. */
    default Predicate<Disk> dueness(long number) {
        return _ -> true;
    }

    /** Returns the lowest later file that could be due although this one is not. */
    default OptionalLong nextIfNotDue(long number) {
        return OptionalLong.of(number + 1);
    }

    /** Begins the check of a file that has been written or found. A task calls this. */
    RowCheck check(long number);

    /** Begins the search for what a damaged file has lost. A task calls this. */
    default RowCheck examination(long number) {
        return check(number);
    }

    /** Whether {@link #check} proves a file complete, so that one which is already there need not be written again. */
    default boolean adoptsFiles() {
        return true;
    }

    /** Whether nobody else has the rows, so that a damaged file must outlast its repair. */
    default boolean isLastCopy() {
        return false;
    }

    /** The file whose rows the layer is fetching, which may have outlived a lost database. */
    default OptionalLong wantedFile() {
        return OptionalLong.empty();
    }

    /** All the rows of a file that was wanted can now be read. */
    default void onAdopted(long number) {}
}

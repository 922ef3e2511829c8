package granary.protocol.rows;

import granary.protocol.port.Disk;
import granary.protocol.port.Writes;

/** One pass over the rows of one file, which verifies them against the chain and notes which are missing. */
public interface RowCheck {
    /** The check of rows that nothing else can confirm. */
    RowCheck NONE = (_, _) -> false;

    /**
     * Runs as a task, checks a little more, and returns whether anything is left. It throws {@link
     * granary.protocol.codec.MalformedException} if rows are false, and {@link LostRowsException} if it needs another file
     * that is damaged.
     *
     * @param recomputed takes any missing rows that the check can make itself
     */
    boolean step(Disk rows, Writes recomputed);

    default boolean foundAll() {
        return true;
    }

    /**
     * Has the layer fetch the missing rows into its database.
     *
     * @param damagedFrom every file from this number up to the checked one awaits repair
     */
    default void repair(long damagedFrom) {}

    /** Whether the layer still stands by what the rows were checked against. */
    default boolean stillHolds() {
        return true;
    }

    /** What else changes once the file is listed: rows that its repair would need stay in the database, and needless ones go. */
    default Writes onFiled() {
        return new Writes();
    }
}

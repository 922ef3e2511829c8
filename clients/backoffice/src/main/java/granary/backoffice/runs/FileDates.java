package granary.backoffice.runs;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;

/**
 * What shows which of a run's files came first. Their rows cannot, since the file from before a row was removed is the same
 * as the one from after it was added.
 *
 * @param savedMillis the file's time of change
 * @param triedMillis when it was first given to the run
 */
record FileDates(long savedMillis, long triedMillis) implements Encodable {
    static FileDates read(LayoutReader in) {
        return new FileDates(in.i64(), in.i64());
    }

    /** Ledger time stands still between blocks, and then the times of change decide. */
    boolean wasTriedAfter(FileDates other) {
        return triedMillis == other.triedMillis ? wasSavedAfter(other) : triedMillis > other.triedMillis;
    }

    boolean wasSavedAfter(FileDates other) {
        return savedMillis > other.savedMillis;
    }

    boolean mayBeAnEditOf(FileDates other) {
        return wasTriedAfter(other) && !other.wasSavedAfter(this);
    }

    FileDates triedAt(long millis) {
        return new FileDates(savedMillis, millis);
    }

    FileDates notBefore(FileDates other) {
        return new FileDates(Math.max(savedMillis, other.savedMillis), Math.max(triedMillis, other.triedMillis));
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(savedMillis).i64(triedMillis);
    }
}

package granary.execution.index.store;

/** Thrown by a read of a page whose block lies in a gap of the archive. A page takes its transactions' keys from the results. */
public final class ResultsNotHeldException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    ResultsNotHeldException(long height) {
        super("the results of block " + height + " have yet to be fetched");
    }
}

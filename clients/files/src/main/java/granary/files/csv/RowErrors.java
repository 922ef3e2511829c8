package granary.files.csv;

import granary.client.trade.TradeException;
import granary.protocol.codec.MalformedException;
import java.util.Optional;

/** Collects the errors in a file, by line. */
public interface RowErrors {
    void add(long line, String problem);

    /** Hears that the last row, which is sound as it stands, may have lost the end of its last cell. */
    default void mayBeCut(long line, String problem) {
        add(line, problem);
    }

    /** Records an error if the check throws {@link MalformedException} or {@link TradeException}. */
    default void check(long line, Runnable check) {
        problemOf(check).ifPresent(problem -> add(line, problem));
    }

    /** A ledger that does not answer is no error of the file, so that exception passes. */
    static Optional<String> problemOf(Runnable check) {
        try {
            check.run();
            return Optional.empty();
        } catch (MalformedException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        } catch (TradeException e) {
            if (e.reason() == TradeException.Reason.UNANSWERED) {
                throw e;
            }
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }
}

package granary.client;

import granary.protocol.state.AccountRow;
import granary.protocol.state.Seal;
import java.util.List;

/** Rows of the table as they stood under a verified seal, in order. A row may have moved, and an opened account has none: for an account wherever it is kept, see {@link AccountReading}. */
public record Reading(Seal seal, List<AccountRow> accounts) {
    public long height() {
        return seal.height();
    }
}

package granary.client;

import granary.protocol.state.AccountRow;
import granary.protocol.state.Seal;
import java.util.List;

/** Accounts as they stood under a verified seal, in order. One that was asked for and is not here does not exist. */
public record Reading(Seal seal, List<AccountRow> accounts) {
    public long height() {
        return seal.height();
    }
}

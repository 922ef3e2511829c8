package granary.client;

import granary.protocol.state.Account;
import granary.protocol.state.Seal;
import java.util.List;

/** Accounts as they stood under a verified seal, in order. One that was asked for and is not here does not exist. */
public record Reading(Seal seal, List<Account> accounts) {
    public long height() {
        return seal.height();
    }
}

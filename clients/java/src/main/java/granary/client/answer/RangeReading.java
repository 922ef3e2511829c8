package granary.client.answer;

import granary.protocol.register.Account;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Seal;
import java.util.List;

/**
 * Records of neighbouring slots of the register, as they stood under a verified seal. Records that were created
 * together lie together, so this is the cheap way to read many accounts.
 */
public record RangeReading(Seal seal, List<RegisterRecord> records) {
    public long height() {
        return seal.height();
    }

    public List<Account> accounts() {
        return records.stream()
                .filter(Account.class::isInstance)
                .map(Account.class::cast)
                .toList();
    }
}

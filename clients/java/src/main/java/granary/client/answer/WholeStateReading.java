package granary.client.answer;

import granary.protocol.register.Account;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Seal;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** All that the ledger holds under one verified seal, in the order of the register's slots. */
public record WholeStateReading(Seal seal, List<RegisterRecord> records) {
    public long height() {
        return seal.height();
    }

    /** Returns the accounts in order of number. */
    public Stream<Account> accounts() {
        return records(Account.class).sorted(Comparator.comparingLong(Account::number));
    }

    public <T extends RegisterRecord> Stream<T> records(Class<T> type) {
        return records.stream().filter(type::isInstance).map(type::cast);
    }
}

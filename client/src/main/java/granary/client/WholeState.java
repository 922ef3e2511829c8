package granary.client;

import granary.protocol.register.Account;
import granary.protocol.register.Filed;
import granary.protocol.state.AccountRow;
import granary.protocol.state.Seal;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** All that the ledger holds under one verified seal: the table's rows in order, and the register's records in none. */
public record WholeState(Seal seal, List<AccountRow> rows, List<Filed> records) {
    public long height() {
        return seal.height();
    }

    /** Every account in order of number, wherever it is kept. So the founding accounts come first. */
    public Stream<Account> accounts() {
        var filed = new TreeMap<Long, Account>();
        records(Account.class).forEach(account -> filed.put(account.number(), account));
        return Stream.concat(
                rows.stream()
                        .map(row -> row.hasMoved() ? Objects.requireNonNull(filed.get(row.number())) : Account.of(row)),
                filed.tailMap((long) rows.size()).values().stream());
    }

    public <T extends Filed> Stream<T> records(Class<T> type) {
        return records.stream().filter(type::isInstance).map(type::cast);
    }
}

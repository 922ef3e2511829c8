package granary.execution.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.register.Register;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Catalogue;
import granary.protocol.register.Hold;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.state.Result;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What must be true after every block, whatever ran. It knows no rule, and goes by the entries and the state alone. */
final class Auditor {
    private final Genesis genesis;
    private final Map<Long, Long> openingBalances = new HashMap<>();
    private final Map<Long, Entry> latest = new HashMap<>();
    private final long[] sequences;

    Auditor(Fixture fixture) {
        genesis = fixture.genesis;
        fixture.opening.stream().forEach(account -> openingBalances.put(account.number(), account.balance()));
        sequences = new long[fixture.genesis.members().size()];
    }

    void check(Ledger ledger, ExecutedBlock block) {
        List<Entry> entries = Fixture.entriesOf(block);
        entries.forEach(entry -> follow(entry, block));
        assertThat(block.record().entries()).isEqualTo(entries.size());
        assertThat(block.record().entriesRoot())
                .isEqualTo(new MerkleTree(entries.stream().map(Entry::hash).toList()).root());

        List<RegisterRecord> records = ledger.register().records().toList();
        Map<Long, Account> accounts = accountsOf(records);
        accounts.values().forEach(account -> checkAccount(account, records));
        assertThat(accounts.keySet()).containsAll(latest.keySet());
        checkSupplies(accounts, records);
        for (int member = 0; member < sequences.length; member++) {
            checkBook(member, ledger.register(), accounts, records);
        }
    }

    private void follow(Entry entry, ExecutedBlock block) {
        Entry before = latest.put(entry.account(), entry);
        assertThat(entry.previous()).isEqualTo(before == null ? Hash.ZERO : before.hash());
        assertThat(entry.sequence()).isEqualTo(sequences[entry.member()]++);
        assertThat(entry.balance() - entry.amount())
                .isEqualTo(before == null ? openingBalance(entry.account()) : before.balance());
        assertThat(entry.held() - entry.heldAmount()).isEqualTo(before == null ? 0 : before.held());
        assertThat(List.of(entry.balance(), entry.held(), entry.balance() + entry.held()))
                .allMatch(amount -> amount >= 0);
        assertThat(entry.height()).isEqualTo(block.height());
        assertThat(entry.timeMillis()).isEqualTo(block.head().timeMillis());
        if (entry.kind() != Entry.Kind.EXPIRY) {
            assertThat(block.results().get(entry.position()))
                    .isEqualTo(new Result(entry.transaction(), Outcome.SETTLED));
        }
    }

    private static Map<Long, Account> accountsOf(List<RegisterRecord> records) {
        return only(Account.class, records).collect(Collectors.toMap(Account::number, account -> account));
    }

    private void checkAccount(Account account, List<RegisterRecord> records) {
        Entry last = latest.get(account.number());
        assertThat(account.entries()).isEqualTo(last == null ? Hash.ZERO : last.hash());
        assertThat(account.member()).isEqualTo(last == null ? account.member() : last.member());
        assertThat(account.balance()).isEqualTo(last == null ? openingBalance(account.number()) : last.balance());
        assertThat(account.held())
                .isEqualTo(last == null ? 0 : last.held())
                .isEqualTo(only(Hold.class, records)
                        .filter(hold -> hold.terms().from() == account.number())
                        .mapToLong(Hold::remaining)
                        .sum());
        assertThat(account.issuer())
                .isEqualTo(only(Asset.class, records).anyMatch(asset -> asset.issuer() == account.number()));
        if (account.status() == AccountStatus.CLOSED) {
            assertThat(account.balance() + account.held()).isZero();
            assertThat(account.issuer()).isFalse();
        }
    }

    private void checkSupplies(Map<Long, Account> accounts, List<RegisterRecord> records) {
        var unaccounted = new TreeMap<AssetId, BigInteger>();
        only(Asset.class, records).forEach(asset -> unaccounted.put(asset.id(), asset.issued()));
        for (Account account : accounts.values()) {
            assertThat(unaccounted).containsKey(account.asset());
            unaccounted.merge(
                    account.asset(), BigInteger.valueOf(account.balance() + account.held()), BigInteger::subtract);
        }
        assertThat(unaccounted.values()).containsOnly(BigInteger.ZERO);
    }

    private void checkBook(int member, Register register, Map<Long, Account> accounts, List<RegisterRecord> records) {
        List<AssetId> assets = only(Asset.class, records)
                .map(Asset::id)
                .filter(id -> id.member() == member)
                .toList();
        List<Long> filed = only(Account.class, records)
                .filter(account -> account.member() == member)
                .map(Account::number)
                .toList();
        Map<Boolean, Long> holds = only(Hold.class, records)
                .filter(hold -> accounts.get(hold.terms().from()).member() == member)
                .collect(Collectors.partitioningBy(hold -> hold.state() == Hold.State.ACTIVE, Collectors.counting()));
        var book = new MemberBook(
                member,
                sequences[member],
                filed.size(),
                holds.get(true).intValue(),
                filed.stream().reduce(-1L, Math::max));
        assertThat(register.get(book.key())).isEqualTo(book);
        RecordLimits limits = genesis.capacity().limitsOf(member);
        assertThat(filed).hasSizeLessThanOrEqualTo(limits.accounts());
        assertThat(holds.values()).allMatch(count -> count <= limits.holds());
        assertThat(
                        register.get(new RecordKey.OfCatalogue(member)) instanceof Catalogue found
                                ? found.assets()
                                : List.<AssetId>of())
                .hasSameSizeAs(assets)
                .allMatch(Set.copyOf(assets)::contains);
    }

    private long openingBalance(long number) {
        return openingBalances.getOrDefault(number, 0L);
    }

    private static <T> Stream<T> only(Class<T> type, List<RegisterRecord> records) {
        return records.stream().filter(type::isInstance).map(type::cast);
    }
}

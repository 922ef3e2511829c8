package granary.execution.ledger.register;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.dedup.KeyedHash;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.list.ListQuery;
import granary.protocol.list.Selection;
import granary.protocol.register.Account;
import granary.protocol.register.ProvenLeaves;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.StateSummary;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Keyring;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RegisterSearchTest {
    private static final int ACCOUNTS = 150_000;
    private static final AssetId COMMON = new AssetId(0, "USD");
    private static final AssetId RARE = new AssetId(0, "USD2");
    private static final List<Long> RARE_HOLDERS = List.of(0L, 65_535L, 65_536L, 149_999L);
    private static final Register REGISTER = register();

    @Test
    void aSearchStopsAfterItsWorkAndTheNextGoesOnFromThere() {
        var holders = new Selection.HoldersOf(RARE);
        var found = new ArrayList<RecordKey>();
        var works = new ArrayList<Integer>();
        for (Optional<RecordKey> next = Optional.of(holders.start()); next.isPresent(); ) {
            RegisterSearch search = REGISTER.search(new ListQuery(holders, next.get(), 10, 0));
            found.addAll(search.answer().keys());
            works.add(search.work());
            next = search.answer().next();
        }

        assertThat(found)
                .isEqualTo(RARE_HOLDERS.stream().map(RecordKey.OfAccount::new).toList());
        assertThat(works).containsExactly(65_536, 65_536, 18_928);
    }

    @Test
    void oneProofShowsScatteredRecordsAndAnAbsence() {
        List<RecordKey> keys = Stream.of(3L, 4L, 70_000L, 149_999L, 200_000L)
                .<RecordKey>map(RecordKey.OfAccount::new)
                .toList();

        ProvenLeaves proven = REGISTER.proveBefore(List.of(), keys);

        assertThat(proven.areIn(new StateSummary(ACCOUNTS, REGISTER.root(), Hash.ZERO)))
                .isTrue();
        assertThat(proven.answers(keys)).isTrue();
        assertThat(proven.answers(List.of(new RecordKey.OfAccount(5)))).isFalse();
        assertThat(proven.recordsOf(keys)).map(RegisterRecord::key).isEqualTo(keys.subList(0, 4));
    }

    private static Register register() {
        var keys = new Keyring(1, List.of(PublicKey.read(new LayoutReader(new byte[PublicKey.BYTES]))));
        var leaves = new LeafStore();
        for (int number = 0; number < ACCOUNTS; number++) {
            AssetId asset = RARE_HOLDERS.contains((long) number) ? RARE : COMMON;
            var account = new Account(number, number % 5, asset, AccountStatus.OPEN, false, keys, 1, 0, Hash.ZERO);
            leaves.write(number, new RegisterLeaf(new RecordKey.OfAccount((number + 1) % ACCOUNTS), account).encode());
        }
        return new Register(leaves, ACCOUNTS, new KeyedHash(1));
    }
}

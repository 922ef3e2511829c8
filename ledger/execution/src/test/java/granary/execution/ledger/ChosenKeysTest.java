package granary.execution.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import granary.execution.ledger.dedup.KeyedHash;
import granary.execution.ledger.register.AccountTails;
import granary.execution.ledger.register.KeyIndex;
import granary.execution.ledger.register.Register;
import granary.execution.ledger.rules.WorkingState;
import granary.protocol.port.Parallel;
import granary.protocol.register.Catalogue;
import granary.protocol.register.RecordKey;
import granary.protocol.transaction.AssetId;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member chooses the keys that it files and asks for, and no choice may make the register costly. */
class ChosenKeysTest {
    /** Were each survivor left in a run of its own, removing it would move the whole directory. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keysThatOutliveAllTheirNeighboursShareRuns(boolean downwards) {
        int keys = 128 * 1000;
        var index = new KeyIndex(RecordKey.OfAccount::new);
        IntStream.range(0, keys).forEach(slot -> index.add(new RecordKey.OfAccount(slot), slot));

        IntStream.range(0, keys)
                .map(slot -> downwards ? keys - 1 - slot : slot)
                .filter(slot -> slot % 128 != 0)
                .forEach(slot -> index.remove(new RecordKey.OfAccount(slot)));

        assertThat(index.runs()).isLessThanOrEqualTo(1000 / 64 + 1);
        for (int number = 0; number < keys; number++) {
            assertThat(index.floor(new RecordKey.OfAccount(number))).isEqualTo(number - number % 128);
        }
    }

    /** The highest key is a catalogue's, and its leaf covers every number below the lowest account. */
    @Test
    void anUnknownAccountCostsLittleThoughAFullCatalogueCoversIt() {
        int lowestAccount = 1000;
        var fixture = new Fixture(
                IntStream.rangeClosed(0, lowestAccount).mapToObj(_ -> 0L).toList());
        Register register = Register.open(fixture.genesis, fixture.opening, new KeyedHash(1), Parallel.SERIAL);
        var catalogue = new Catalogue(
                1,
                IntStream.range(0, Catalogue.MAX_ASSETS)
                        .mapToObj(asset -> new AssetId(1, "%032d".formatted(asset)))
                        .toList());
        register.update(
                new AccountTails(0),
                List.of(),
                IntStream.range(0, lowestAccount)
                        .<RecordKey>mapToObj(RecordKey.OfAccount::new)
                        .toList(),
                List.of(catalogue));
        var books = new WorkingState(fixture.genesis, register);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

        long before = threads.getCurrentThreadAllocatedBytes();
        boolean allUnknown = IntStream.range(0, lowestAccount).allMatch(number -> books.account(number) == null);
        long bytesEach = (threads.getCurrentThreadAllocatedBytes() - before) / lowestAccount;

        assertThat(allUnknown).isTrue();
        assertThat(bytesEach).isLessThan(catalogue.encode().length / 10);
    }
}

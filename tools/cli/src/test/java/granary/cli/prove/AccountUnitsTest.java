package granary.cli.prove;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.prove.AccountUnits.Unit;
import granary.protocol.transaction.AssetId;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class AccountUnitsTest {
    private static final Unit RULED_OUT = new Unit(new AssetId(1, "EUR"), 9);
    private static final Unit TRUE = new Unit(new AssetId(1, "USD"), 2);

    private long epoch;
    private Unit proven = RULED_OUT;
    private final AccountUnits units = new AccountUnits(
            () -> epoch, accounts -> accounts.stream().collect(Collectors.toMap(account -> account, _ -> proven)));

    /** B2644. */
    @Test
    void aUnitIsKeptUntilItsEpochEnds() {
        assertThat(units.of(List.of(7L))).containsEntry(7L, RULED_OUT);
        proven = TRUE;
        assertThat(units.of(List.of(7L))).containsEntry(7L, RULED_OUT);

        epoch++;

        assertThat(units.of(List.of(7L))).containsEntry(7L, TRUE);
    }
}

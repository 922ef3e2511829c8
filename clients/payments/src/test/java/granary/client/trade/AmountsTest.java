package granary.client.trade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.client.trade.TradeException.Reason;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Positive;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AmountsTest {
    @Property
    void whatIsWrittenReadsBackTheSame(@ForAll @Positive long minorUnits, @ForAll @IntRange(max = 9) int scale) {
        assertThat(Amounts.parse(Amounts.format(minorUnits, scale), scale)).isEqualTo(minorUnits);
        assertThat(Amounts.grouped(minorUnits, scale).replace(",", "")).isEqualTo(Amounts.format(minorUnits, scale));
    }

    @Test
    void fewerPlacesAreFilledAndMoreAreNeverRounded() {
        assertThat(Amounts.parse("12.5", 2)).isEqualTo(1250);
        assertThat(Amounts.parse("12", 2)).isEqualTo(1200);
        // To some this is twelve thousand five hundred.
        assertThatThrownBy(() -> Amounts.parse("12.500", 2)).hasFieldOrPropertyWithValue("reason", Reason.WRONG_SCALE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "0", "0.00", "-1", "+1", "1e3", "1,000", "1.", ".5", " 1", "١٢", "92233720368547758.08"})
    void anythingElseIsNoAmount(String text) {
        assertThatThrownBy(() -> Amounts.parse(text, 2)).hasFieldOrPropertyWithValue("reason", Reason.BAD_AMOUNT);
    }
}

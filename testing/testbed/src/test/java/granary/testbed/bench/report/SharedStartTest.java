package granary.testbed.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.Hash;
import granary.protocol.state.Attestation;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SharedStartTest {
    @Test
    void aShareThatReadTheBalancesDuringAnothersWarmUpIsNotFollowed() {
        RunRecord.Start joined = RunRecord.Start.earliestOf(List.of(share(90, 12, 993), share(91, 10, 1000)));

        assertThat(joined.height()).isEqualTo(90);
        assertThat(joined.balances().orElseThrow().byAccount()).containsExactly(1000);
    }

    @Test
    void anyTwoSharesThatReadAtOneHeightMustAgreeOnEveryBalance() {
        RunRecord.Start first = share(90, 10, 5, 5);

        assertThat(RunRecord.Start.agree(List.of(first, share(90, 12, 4, 6), share(90, 12, 4, 6))))
                .isTrue();
        assertThat(RunRecord.Start.agree(List.of(first, share(90, 12, 4, 7)))).isFalse();
        assertThat(RunRecord.Start.agree(List.of(first, share(90, 12, 4, 6), share(90, 12, 6, 4))))
                .isFalse();
    }

    private static RunRecord.Start share(long startHeight, long readHeight, long... balances) {
        var sealed = new Attestation(readHeight, Hash.ZERO, 0, Hash.ZERO, Hash.ZERO);
        return new RunRecord.Start(startHeight, Optional.of(new RunRecord.Balances(sealed, balances, List.of())));
    }
}

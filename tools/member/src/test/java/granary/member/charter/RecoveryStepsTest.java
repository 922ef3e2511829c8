package granary.member.charter;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecoveryStepsTest {
    /** B2620. */
    @Test
    void leavingAdoptersOutIsAdvisedOnlyWhileEnoughExecutorsRemain() {
        assertThat(new RecoverySteps.Objection("why", 1, 1).withAdvice()).contains("'recovery stop --without'");
        assertThat(new RecoverySteps.Objection("why", 2, 1).withAdvice())
                .contains("no new stop can give another")
                .doesNotContain("'recovery stop --without'");
    }
}

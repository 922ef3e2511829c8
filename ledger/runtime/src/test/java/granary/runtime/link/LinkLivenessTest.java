package granary.runtime.link;

import static org.assertj.core.api.Assertions.assertThat;

import granary.runtime.link.LinkLiveness.Due;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LinkLivenessTest {
    private final LinkLiveness link = new LinkLiveness();

    @Test
    void aLinkThatIsBusyBothWaysCarriesNoSignal() {
        for (int check = 0; check < 1000; check++) {
            link.heard();
            link.owe();
            link.sent(true);
            assertThat(link.check(false)).isEqualTo(Due.NOTHING);
        }
    }

    @Test
    void anIdleLinkIsPingedAfterTwoMinutesAndClosedOnlyIfThatIsNotAnswered() {
        assertThat(checks(59, false)).containsOnly(Due.NOTHING);
        assertThat(link.check(false)).isEqualTo(Due.PING);
        link.sent(true);

        assertThat(checks(11, false)).doesNotContain(Due.CLOSE);
        assertThat(link.check(false)).isEqualTo(Due.CLOSE);
    }

    @Test
    void anEndThatHasStoppedReadingBlamesNobodyAndStillAnswers() {
        link.sent(true);

        assertThat(checks(100, true)).contains(Due.ANSWER).doesNotContain(Due.CLOSE);
    }

    private List<Due> checks(int count, boolean holdingBack) {
        return Stream.generate(() -> link.check(holdingBack)).limit(count).toList();
    }
}

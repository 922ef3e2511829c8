package granary.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.eclipse.jetty.io.ByteArrayEndPoint;
import org.junit.jupiter.api.Test;

class UnfinishedInputTest {
    /** B3360. */
    @Test
    void theOwnerThatHoldsTheMostLosesTheSocketThatHasWaitedLongest() {
        var unfinished = new UnfinishedInput();
        var ofAnother = new ByteArrayEndPoint();
        var older = new ByteArrayEndPoint();
        var newer = new ByteArrayEndPoint();
        unfinished.set("another", ofAnother, 50);
        unfinished.set("flood", older, 10);
        unfinished.set("flood", newer, 45);
        unfinished.set("flood", older, 20);

        assertThat(unfinished.bytes()).isEqualTo(115);
        assertThat(unfinished.oldestOfLargestOwner()).isSameAs(older);

        unfinished.set("flood", older, 0);

        assertThat(unfinished.oldestOfLargestOwner()).isSameAs(ofAnother);
    }
}

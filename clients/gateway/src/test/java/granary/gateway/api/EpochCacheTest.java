package granary.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class EpochCacheTest {
    /** B2453. */
    @Test
    void nothingThatWasAskedBeforeAHandoverIsFoundAfterIt() {
        var epoch = new AtomicLong();
        var scales = new EpochCache<String, Integer>(10, epoch::get);
        scales.present().keep("USD", 2);
        assertThat(scales.present().find("USD")).contains(2);
        LruCache<String, Integer> whenAsked = scales.present();

        epoch.incrementAndGet();

        assertThat(scales.present().find("USD")).isEmpty();
        whenAsked.keep("EUR", 2);
        assertThat(scales.present().find("EUR")).isEmpty();
    }
}

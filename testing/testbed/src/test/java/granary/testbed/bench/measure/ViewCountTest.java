package granary.testbed.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Epoch;
import org.junit.jupiter.api.Test;

class ViewCountTest {
    @Test
    void viewsAddUpAcrossEpochsInWhateverOrderNodesReportThem() {
        var views = new ViewCount();

        views.observe(40);
        views.observe(Epoch.openingViewOf(1) + 7);
        views.observe(50);
        views.observe(Epoch.openingViewOf(1) + 3);

        assertThat(views.total()).isEqualTo(57);
    }
}

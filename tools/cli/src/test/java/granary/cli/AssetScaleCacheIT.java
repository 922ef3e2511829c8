package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.gateway.api.CacheProbe;
import granary.testkit.Cores;
import granary.testkit.Slow;
import org.junit.jupiter.api.Test;

@Slow
@Cores(2)
class AssetScaleCacheIT extends GatewayFixture {
    /** B2453. */
    @Test
    void anAccountsAssetAndItsScaleAreProvenOnceInEachEpoch() {
        var caches = new CacheProbe(client);
        assertThat(caches.readsFor(1, TIMEOUT)).containsExactly(1L, 1L);
        assertThat(caches.readsFor(1, TIMEOUT)).containsExactly(0L, 0L);

        granary(network.dir(), "amend", "--rekey-member", "1");
        while (client.epoch().number() == 0) {
            var _ = client.raiseFloorToPresent(TIMEOUT).join();
        }

        assertThat(caches.readsFor(1, TIMEOUT)).as("the reads after a handover").containsExactly(1L, 1L);
    }
}

package granary.gateway.http;

import static org.assertj.core.api.Assertions.assertThatNoException;

import granary.gateway.access.MemoryBudget;
import granary.gateway.access.OwnerPlaces;
import java.net.URI;
import org.junit.jupiter.api.Test;

class RequestShareTest {
    private final OwnerPlaces places = new OwnerPlaces(RequestClass.FILES.atOnce / 2);

    @Test
    void aFileMayDependOnMoreOwnersThanThereArePlacesAndLeavesRoomForAnother() {
        for (int round = 0; round < 10; round++) {
            try (RequestShare payroll = shareOf("payroll");
                    RequestShare suppliers = shareOf("suppliers")) {
                assertThatNoException().isThrownBy(() -> waitForTenBanks(payroll));
                assertThatNoException().isThrownBy(() -> waitForTenBanks(suppliers));
            }
        }
    }

    private RequestShare shareOf(String caller) {
        return new RequestShare(caller, new MemoryBudget(0), 0, places);
    }

    private static void waitForTenBanks(RequestShare file) {
        for (int bank = 0; bank < 10; bank++) {
            file.waitFor(URI.create("https://bank-" + bank + ".example.org"));
        }
    }
}

package granary.runtime.link;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.message.StorageMessage.Forwarded;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    @Test
    void forwardedPiecesGetInEverywhereButAtAnOrderer() {
        var forwarded = new Forwarded(List.of());

        assertThat(Admission.ORDERER.admits(forwarded)).isFalse();
        assertThat(Admission.ANYBODY_ELSE.admits(forwarded)).isTrue();
    }
}

package granary.member.accounts;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.crypto.PublicKey;
import granary.protocol.transaction.Keyring;
import java.util.List;
import org.junit.jupiter.api.Test;

class ListedAccountTest {
    @Test
    void aBadCellIsShown() {
        var keys = new Keyring(1, List.of(PublicKey.of(new byte[PublicKey.BYTES])));

        assertThatThrownBy(() -> new ListedAccount(1, "USD@North\u00a0Bank", keys, "0"))
                .hasMessageContaining("USD@North");
        assertThatThrownBy(() -> new ListedAccount(1, "USD", keys, "$7")).hasMessageContaining("$7");
    }
}

package granary.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.codec.MalformedException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class IssuedTokenTest {
    private final IssuedToken token = new IssuedToken(
            "payroll", "00", TokenGrant.unlimited(Permission.SIGN), Instant.EPOCH, Optional.empty(), Optional.empty());

    @Test
    void aLimitThatWasEmptiedIsDamageAndLiftsNothing() {
        ObjectNode noAccounts = token.toJson();
        noAccounts.putArray("accounts");
        ObjectNode noCeilings = token.toJson();
        noCeilings.putObject("ceilings");

        assertThat(IssuedToken.read("payroll", token.toJson())).isEqualTo(token);
        for (ObjectNode emptied : List.of(noAccounts, noCeilings)) {
            assertThatThrownBy(() -> IssuedToken.read("payroll", emptied)).isInstanceOf(MalformedException.class);
        }
    }
}

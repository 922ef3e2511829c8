package granary.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.codec.MalformedException;
import granary.protocol.transaction.AssetId;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

class IssuedTokenTest {
    private final IssuedToken token = new IssuedToken(
            "payroll", "00", TokenGrant.unlimited(Permission.SIGN), Instant.EPOCH, Optional.empty(), Optional.empty());

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "read  | \"unlimited\" | read",
                "send  | \"unlimited\" | read,send",
                "route | [7]           | read,send,route",
                "sign  | [7]           | read,send,route,pay",
                "sign  | \"unlimited\" | read,send,route,pay,open,freeze,issue,rekey"
            })
    void aTokenOfRelease02KeepsWhatItCouldDo(String may, String accounts, String rights) {
        IssuedToken old = IssuedToken.read("old", JsonMapper.shared().readTree("""
                {"name": "old", "sha256": "00", "may": "%s", "accounts": %s, "ceilings": "unlimited",
                 "made": "2027-01-01T00:00:00Z", "expires": null, "revoked": null}""".formatted(may, accounts)));

        assertThat(Permission.listed(old.grant().rights(), ",")).isEqualTo(rights);
        assertThat(old.grant().shortName()).isEqualTo(may);
        assertThat(IssuedToken.read("old", old.toJson())).isEqualTo(old);
    }

    @Test
    void aTokenOfRelease05ThatOnlyExpiresKeepsEveryRightAndANewOneStaysLimited() {
        IssuedToken old = IssuedToken.read(
                "old", token.toJson().put("expires", "2030-01-01T00:00:00Z").without("limited"));
        var limited = new TokenGrant(Set.of(Permission.SIGN), Set.of(), Map.of(), Map.of(), ZoneOffset.UTC, true);
        var made = new IssuedToken("new", "00", limited, Instant.EPOCH, old.expires(), Optional.empty());

        assertThat(old.grant()).isEqualTo(TokenGrant.unlimited(Permission.SIGN));
        assertThat(IssuedToken.read("new", made.toJson())).isEqualTo(made);
        assertThat(Permission.listed(limited.rights(), ",")).isEqualTo("read,send,route,pay");
    }

    @Test
    void aDailyLimitIsStoredWithItsZoneAndIsDamagedWithoutIt() {
        var grant = new TokenGrant(
                Set.of(Permission.PAY),
                Set.of(),
                Map.of(),
                Map.of(AssetId.parse("USD@40"), BigDecimal.TEN),
                ZoneId.of("America/Chicago"));
        var daily = new IssuedToken("desk", "00", grant, Instant.EPOCH, Optional.empty(), Optional.empty());

        assertThat(IssuedToken.read("desk", daily.toJson())).isEqualTo(daily);
        assertThatThrownBy(() -> IssuedToken.read("desk", daily.toJson().without("zone")))
                .hasMessageContaining("zone");
    }

    @Test
    void aLimitThatWasEmptiedIsDamageAndLiftsNothing() {
        ObjectNode noAccounts = token.toJson();
        noAccounts.putArray("accounts");
        ObjectNode noCeilings = token.toJson();
        noCeilings.putObject("ceilings");
        ObjectNode noDaily = token.toJson();
        noDaily.putObject("daily");

        assertThat(IssuedToken.read("payroll", token.toJson())).isEqualTo(token);
        for (ObjectNode emptied : List.of(noAccounts, noCeilings, noDaily)) {
            assertThatThrownBy(() -> IssuedToken.read("payroll", emptied)).isInstanceOf(MalformedException.class);
        }
        assertThatThrownBy(() -> IssuedToken.read("payroll", token.toJson().without("daily")))
                .hasMessageContaining("daily");
    }
}

package granary.client.keys;

import static granary.client.SampleGenesis.GENESIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.client.SampleGenesis;
import granary.client.paidbefore.OldIds;
import granary.protocol.keys.KeyLog;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No mistake gives a payer another secret than the one under which its member has always paid. */
class PaymentSecretTest {

    private static final PaymentSecret SECRET = PaymentSecret.of(GENESIS, SampleGenesis.signer("client"));

    @TempDir
    Path folder;

    @Test
    void theFileGivesANewKeyTheSameNames() {
        SECRET.write(file());

        var claimant = new Claimant(
                GENESIS, 0, SampleGenesis.signer("next"), PaymentSecret.read(file(), GENESIS, 0), KeyLog.REQUESTS);

        assertThat(claimant.secret().key("request", "invoice-1")).isEqualTo(SECRET.key("request", "invoice-1"));
        assertThat(OldIds.ofMember(claimant.secret(), "pay")).isEqualTo(OldIds.ofMember(SECRET, "pay"));
    }

    @Test
    void aLaterKeyMakesNoSecret() {
        assertThatThrownBy(() -> new Claimant(GENESIS, 0, SampleGenesis.signer("next"), KeyLog.REQUESTS))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining(PaymentSecret.FILE);
    }

    @Test
    void anotherMembersSecretIsRefused() {
        assertThatThrownBy(() -> new Claimant(GENESIS, 1, SampleGenesis.signer("next"), SECRET, KeyLog.REQUESTS))
                .hasMessageContaining("not member 1's");
    }

    @Test
    void aDamagedFileIsRefused() throws IOException {
        SECRET.write(file());
        String good = Files.readString(file());
        var damaged = new ArrayList<>(List.of(
                "",
                good.substring(0, 129),
                String.join("\n", good.lines().toList().reversed())));
        for (int at = 0; at < good.length(); at += 7) {
            damaged.add(good.substring(0, at) + (good.charAt(at) == '0' ? '1' : '0') + good.substring(at + 1));
        }

        for (String text : damaged) {
            Files.writeString(file(), text);
            assertThatThrownBy(() -> PaymentSecret.read(file(), GENESIS, 0))
                    .hasMessageContaining("is not the payment secret of member 0");
        }
    }

    private Path file() {
        return folder.resolve(PaymentSecret.FILE);
    }

    @Test
    void aNameThatUtf8CannotTellFromAnotherIsRefused() {
        PaymentSecret secret = PaymentSecret.of(SampleGenesis.GENESIS, SampleGenesis.signer("client"));

        assertThatThrownBy(() -> secret.key("application", "k" + Character.MIN_SURROGATE))
                .hasMessageContaining("surrogate");
    }
}

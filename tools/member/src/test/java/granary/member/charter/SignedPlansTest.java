package granary.member.charter;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.Hash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SignedPlansTest {
    private static final Hash ONE = new Hash(1, 0, 0, 0);
    private static final Hash OTHER = new Hash(2, 0, 0, 0);

    @Test
    void aKeySignsOneBlockInEachRoundOfAnEpoch(@TempDir Path dir) {
        Path key = dir.resolve("governance.key");

        assertThat(new SignedPlans(key).claim(0, 7, ONE)).isTrue();
        assertThat(new SignedPlans(key).claim(0, 7, OTHER)).isFalse();
        assertThat(new SignedPlans(key).claim(0, 7, ONE)).isTrue();
        assertThat(new SignedPlans(key).claim(0, 8, OTHER)).isTrue();
        assertThat(new SignedPlans(key).claim(1, 7, OTHER)).isTrue();
    }

    @Test
    void aLocaleWithItsOwnDigitsFindsTheSameNote(@TempDir Path dir) {
        var plans = new SignedPlans(dir.resolve("governance.key"));
        assertThat(plans.claim(0, 7, ONE)).isTrue();
        Locale before = Locale.getDefault();
        Locale.setDefault(Locale.forLanguageTag("ar-EG"));
        try {
            assertThat(plans.claim(0, 7, OTHER)).isFalse();
        } finally {
            Locale.setDefault(before);
        }
    }

    @Test
    void aLinkToTheKeyFindsTheSameNote(@TempDir Path dir) throws IOException {
        Path key = Files.createFile(dir.resolve("governance.key"));
        Path link = Files.createSymbolicLink(dir.resolve("link.key"), key);

        assertThat(new SignedPlans(key).claim(0, 7, ONE)).isTrue();

        assertThat(new SignedPlans(link).claim(0, 7, OTHER)).isFalse();
    }
}

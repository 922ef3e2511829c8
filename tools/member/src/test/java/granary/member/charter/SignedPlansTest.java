package granary.member.charter;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SignedPlansTest {
    private static final Hash ONE = new Hash(1, 0, 0, 0);
    private static final Hash OTHER = new Hash(2, 0, 0, 0);

    @Test
    void aKeySignsOneBlockInEachRoundOfAnEpoch(@TempDir Path dir) {
        Path key = dir.resolve("governance.key");

        assertThat(plansOf(key).claim(0, 7, ONE)).isTrue();
        assertThat(plansOf(key).claim(0, 7, OTHER)).isFalse();
        assertThat(plansOf(key).claim(0, 7, ONE)).isTrue();
        assertThat(plansOf(key).claim(0, 8, OTHER)).isTrue();
        assertThat(plansOf(key).claim(1, 7, OTHER)).isTrue();
    }

    @Test
    void aLocaleWithItsOwnDigitsFindsTheSameNote(@TempDir Path dir) {
        var plans = plansOf(dir.resolve("governance.key"));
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
    void aCopyOfTheKeyFindsTheNoteAndAnotherKeyDoesNot(@TempDir Path dir, @TempDir Path stick) {
        Path genesis = dir.resolve("genesis.json");
        var copy = new SignedPlans(stick.resolve("copy.key"), keyOf(1), genesis);

        assertThat(new SignedPlans(dir.resolve("governance.key"), keyOf(1), genesis).claim(0, 7, ONE))
                .isTrue();
        assertThat(copy.claim(0, 7, OTHER)).isFalse();
        assertThat(copy.claim(0, 7, ONE)).isTrue();
        assertThat(new SignedPlans(stick.resolve("other.key"), keyOf(2), genesis).claim(0, 7, OTHER))
                .isTrue();
    }

    /** Nothing can be written beside this genesis, so only the note beside the key counts. */
    private static SignedPlans plansOf(Path keyFile) {
        return new SignedPlans(keyFile, keyOf(1), keyFile.resolveSibling("absent/genesis.json"));
    }

    private static PublicKey keyOf(int number) {
        return PublicKey.of(Arrays.copyOf(new byte[] {(byte) number}, PublicKey.BYTES));
    }

    @Test
    void aLinkToTheKeyFindsTheSameNote(@TempDir Path dir) throws IOException {
        Path key = Files.createFile(dir.resolve("governance.key"));
        Path link = Files.createSymbolicLink(dir.resolve("link.key"), key);

        assertThat(plansOf(key).claim(0, 7, ONE)).isTrue();

        assertThat(plansOf(link).claim(0, 7, OTHER)).isFalse();
    }
}

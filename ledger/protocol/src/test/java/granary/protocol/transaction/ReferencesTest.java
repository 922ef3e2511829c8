package granary.protocol.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.Samples;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReferencesTest {
    private static final TransactionBody BARE =
            Samples.body(1, 0).withReference("").withMemo(Bytes.EMPTY);

    @Test
    void theLimitIsInBytesAndTheLongestComesBackUnchanged() {
        for (String longest : List.of("x".repeat(140), "é".repeat(70), "€".repeat(46) + "xx", "🌾".repeat(35))) {
            TransactionBody body = BARE.withReference(longest);

            assertThat(LayoutReader.decode(body.encode(), TransactionBody::read))
                    .isEqualTo(body);
            assertThatThrownBy(() -> BARE.withReference(longest + "x")).hasMessageContaining("140 bytes");
        }
    }

    @Test
    void halfACharacterIsNotSignedAsAQuestionMark() {
        assertThatThrownBy(() -> BARE.withReference("a\ud800")).isInstanceOf(MalformedException.class);
    }

    /** Control characters, then Latin-1, an overlong slash, a surrogate, and a character that is cut short. */
    @ParameterizedTest
    @ValueSource(strings = {"00", "610a", "1b", "7f", "c29b", "e9", "c0af", "eda080", "e282"})
    void aBodyWithSuchBytesForAReferenceIsMalformed(String hex) {
        assertThat(LayoutReader.decode(bodyWith("6f6b"), TransactionBody::read).reference())
                .isEqualTo("ok");
        assertThatThrownBy(() -> LayoutReader.decode(bodyWith(hex), TransactionBody::read))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("reference");
    }

    private static byte[] bodyWith(String referenceHex) {
        byte[] bare = BARE.encode();
        byte[] reference = HexFormat.of().parseHex(referenceHex);
        return new LayoutWriter()
                .raw(Arrays.copyOf(bare, bare.length - Byte.BYTES - Short.BYTES))
                .u8(reference.length)
                .raw(reference)
                .u16(0)
                .toArray();
    }
}

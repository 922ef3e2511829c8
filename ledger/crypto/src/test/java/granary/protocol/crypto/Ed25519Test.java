package granary.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class Ed25519Test {
    private static final Ed25519 PORTABLE = new Ed25519(null);
    private static final List<Ed25519> BOTH = List.of(Ed25519.SCHEME, PORTABLE);

    @ParameterizedTest(name = "{0}")
    @CsvFileSource(resources = "ed25519.csv", numLinesToSkip = 1)
    void edgeCasesGetOneVerdictWithAndWithoutNativeCode(
            String name, String verdict, String key, String message, String signature) {
        for (Ed25519 scheme : BOTH) {
            assertThat(scheme.verify(PublicKey.of(hex(key)), hex(message), Signature.of(hex(signature))))
                    .isEqualTo(verdict.equals("accept"));
        }
    }

    /** Otherwise a broken accelerator would cost only time, and the comparisons here would compare nothing. */
    @Test
    void nativeCodeLoadsOnItsOwnPlatformAndAcceptsAnOrdinarySignature() {
        NativeEd25519 accelerator = NativeEd25519.load();
        Signer signer = PORTABLE.signer(seed(1));
        byte[] message = {1, 2, 3};

        boolean accelerated = accelerator != null
                && accelerator.accepts(
                        signer.publicKey().bytes(),
                        message,
                        signer.sign(message).bytes());

        assertThat(accelerated)
                .isEqualTo(System.getProperty("os.name").equals("Linux")
                        && System.getProperty("os.arch").equals("amd64"));
    }

    @Test
    void signsAsTheSecondExampleOfRfc8032Does() {
        for (Ed25519 scheme : BOTH) {
            Signer signer = scheme.signer(hex("4ccd089b28ff96da9db6c346ec114e0f5b8a319f35aba624da8cf6ed4fb8a6fb"));

            assertThat(signer.publicKey().bytes())
                    .isEqualTo(hex("3d4017c3e843895a92b70aa74d1b7ebc9c982ccf2ec4968cc0cd55f12af4660c"));
            assertThat(signer.sign(hex("72")).bytes())
                    .isEqualTo(hex("92a009a9f0d4cab8720e820b5f642540a2b27b5416503f8fb3762223ebdb69da"
                            + "085ac1e43e15996e458f3613d0f11d8c387b2eaeb4302aeeb00d291612bb0c00"));
        }
    }

    @Property(tries = 300)
    void aSignatureVerifiesUntilAnyBitOfItOrOfTheKeyIsFlipped(
            @ForAll @Size(32) byte[] seed, @ForAll byte[] message, @ForAll @IntRange(max = 96 * 8 - 1) int bit) {
        Signer signer = Ed25519.SCHEME.signer(seed);
        Signature signature = signer.sign(message);
        byte[] damagedKey = signer.publicKey().bytes().clone();
        byte[] damagedSignature = signature.bytes().clone();
        byte[] target = bit < 64 * 8 ? damagedSignature : damagedKey;
        target[bit / 8 % 64] ^= (byte) (1 << bit % 8);

        assertThat(signature).isEqualTo(PORTABLE.signer(seed).sign(message));
        for (Ed25519 scheme : BOTH) {
            assertThat(scheme.verify(PublicKey.of(damagedKey), message, Signature.of(damagedSignature)))
                    .isFalse();
            assertThat(scheme.verify(signer.publicKey(), message, signature)).isTrue();
        }
    }

    @Test
    void messagesAroundTheNativeSizeLimitAreSignedAndVerified() {
        Signer signer = Ed25519.SCHEME.signer(seed(2));
        for (int length = (1 << 20) - 1; length <= (1 << 20) + 1; length++) {
            byte[] message = new byte[length];

            assertThat(Ed25519.SCHEME.verify(signer.publicKey(), message, signer.sign(message)))
                    .isTrue();
        }
    }

    @Test
    void aWronglyKnownPublicKeyDoesNotEnterTheSignature() {
        PublicKey stranger = PORTABLE.signer(seed(3)).publicKey();
        byte[] message = {7};
        for (Ed25519 scheme : BOTH) {
            assertThat(scheme.signer(seed(4), stranger).sign(message))
                    .isEqualTo(scheme.signer(seed(4)).sign(message));
        }
    }

    @Test
    void threadsShareSignersAndTheScheme() {
        List<Signer> signers = IntStream.range(0, 3)
                .mapToObj(i -> Ed25519.SCHEME.signer(seed(i)))
                .toList();

        assertThat(IntStream.range(0, 3_000).parallel().allMatch(i -> {
                    Signer signer = signers.get(i % signers.size());
                    return Ed25519.SCHEME.verify(signer.publicKey(), seed(i), signer.sign(seed(i)));
                }))
                .isTrue();
    }

    private static byte[] seed(int filler) {
        byte[] seed = new byte[32];
        Arrays.fill(seed, (byte) filler);
        return seed;
    }

    private static byte[] hex(String digits) {
        return HexFormat.of().parseHex(digits);
    }
}

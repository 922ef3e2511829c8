package granary.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Asks the batch equation itself, since {@code verifyAll} would hide a wrong no by asking the libraries. */
class BatchVerificationTest {
    private static final long SEED = Long.getLong("fuzz.seed", 1);
    private static final long FUZZED_CLAIMS = Long.getLong("fuzz.claims", 10_000);
    private static final Random RANDOM = new Random(3);
    private static final Forger FORGER = new Forger(RANDOM);
    private static final List<SignatureClaim> VALID =
            Stream.generate(FORGER::valid).limit(4_200).toList();

    private final Ed25519 scheme = new Ed25519(NativeEd25519.load());

    @Test
    void trueSpoiltAndRandomHintsChangeNoVerdict() {
        List<SignatureClaim> claims = VALID.subList(0, 300);
        var disperser = new Ed25519(null);
        disperser.useBatchEquation();
        scheme.useBatchEquation();
        var written = new LayoutWriter();
        assertThat(disperser.verifyAll(falseAt(7, 300), written)).isFalse();
        assertThat(written.length()).isZero();
        assertThat(disperser.verifyAll(claims, written)).isTrue();
        assertThat(written.length()).isBetween(300 * SignatureScheme.HINT_BYTES, 600 * SignatureScheme.HINT_BYTES);

        for (int spoilt : new int[] {0, 1, 30, 3000}) {
            byte[] hints = Arrays.copyOf(written.toArray(), written.length() + spoilt % 7);
            for (int i = 0; i < spoilt; i++) {
                hints[RANDOM.nextInt(hints.length)] ^= (byte) (1 << RANDOM.nextInt(8));
            }
            scheme.takeHints(Bytes.wrap(hints));

            assertThat(scheme.holdTogether(claims)).isTrue();
            assertThat(scheme.holdTogether(falseAt(spoilt % 300, 300))).isFalse();
        }
    }

    @ParameterizedTest(name = "{0}")
    @CsvFileSource(resources = "ed25519.csv", numLinesToSkip = 1)
    void edgeCasesGetTheirVerdictAloneAndInCompanyWithTheKeyKnownOrNot(
            String name, String verdict, String key, String message, String signature) {
        var edge = new SignatureClaim(PublicKey.of(hex(key)), Bytes.wrap(hex(message)), Signature.of(hex(signature)));
        for (int pass = 0; pass < 2; pass++) {
            for (int company : new int[] {0, 4, 20}) {
                var batch = new ArrayList<>(VALID.subList(0, company));
                batch.add(RANDOM.nextInt(company + 1), edge);

                assertThat(scheme.holdTogether(batch)).isEqualTo(verdict.equals("accept"));
            }
            assertThat(scheme.holdTogether(List.of(edge, edge))).isEqualTo(verdict.equals("accept"));
            scheme.expect(List.of(edge.key()));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 8, 9, 17, 41})
    void aFalseClaimIsNoticedInEveryPlace(int size) {
        assertThat(scheme.holdTogether(VALID.subList(0, size))).isTrue();
        for (int place = 0; place < size; place++) {
            assertThat(scheme.holdTogether(falseAt(place, size))).isFalse();
        }
    }

    @Test
    void aBatchThatIsCheckedInPartsLosesNoClaimAtTheJoins() {
        assertThat(scheme.holdTogether(List.of())).isTrue();
        assertThat(scheme.holdTogether(VALID)).isTrue();
        for (int place : new int[] {0, 1_399, 1_400, 2_799, 2_800, 4_199}) {
            assertThat(scheme.holdTogether(falseAt(place, 4_200))).isFalse();
        }
    }

    @Test
    void errorsThatCancelInAPlainSumAreNoticed() {
        for (int i = 0; i < 50; i++) {
            SignatureClaim claim = VALID.get(i);

            assertThat(scheme.holdTogether(FORGER.cancellingPair(claim, claim))).isFalse();
            assertThat(scheme.holdTogether(FORGER.cancellingPair(claim, VALID.get(i + 1))))
                    .isFalse();
        }
    }

    @Test
    void anApprovedSchemeGivesTheSameVerdictsAtEverySize() {
        var workload = new SignatureWarmUpWorkload(scheme);
        workload.checkOneByOne();
        workload.checkTogether();
        workload.approve();

        for (int size = 1; size < 12; size++) {
            assertThat(scheme.verifyAll(VALID.subList(0, size))).isTrue();
            assertThat(scheme.verifyAll(falseAt(size - 1, size))).isFalse();
        }
    }

    /** Every claim is new and is judged by the libraries. Each batch is tried as it is, and then spoiled. */
    @Test
    void agreesWithTheLibrariesOnFuzzedBatches() {
        var random = new Random(SEED);
        var forger = new Forger(random);
        scheme.expect(forger.regularKeys());
        long claims = 0;
        long spoiled = 0;
        while (claims < FUZZED_CLAIMS) {
            int size = 1 + random.nextInt(random.nextInt(100) == 0 ? 600 : random.nextInt(10) == 0 ? 64 : 8);
            boolean committee = random.nextInt(4) == 0;
            var batch = new ArrayList<>(Stream.generate(committee ? forger::byARegular : forger::valid)
                    .limit(size)
                    .toList());
            assertThat(scheme.holdOneByOne(batch)).isTrue();
            assertThat(scheme.holdTogether(batch)).as("%s", batch).isTrue();

            SignatureClaim victim = batch.removeLast();
            List<SignatureClaim> doubtful = random.nextInt(10) == 0
                    ? forger.cancellingPair(victim, forger.valid())
                    : List.of(forger.doubtful(victim));
            batch.addAll(doubtful);
            Collections.shuffle(batch, random);
            assertThat(scheme.holdTogether(batch)).as("%s", batch).isEqualTo(scheme.holdOneByOne(doubtful));
            claims += size + doubtful.size();
            spoiled++;
        }
        if (System.getProperty("fuzz.claims") != null) {
            System.out.printf("%,d claims, in %,d valid and as many spoiled batches%n", claims, spoiled);
        }
    }

    /** These reach the widest windows, repeat keys, and leave the thread's workspace full of stale terms. */
    @Test
    void agreesWithTheLibrariesOnLongBatches() {
        var random = new Random(SEED);
        var forger = new Forger(random);
        for (long round = 0; round < FUZZED_CLAIMS / 1_000; round++) {
            var batch = new ArrayList<>(random.ints(random.nextInt(100, 2_500), 0, VALID.size())
                    .mapToObj(VALID::get)
                    .toList());
            assertThat(scheme.holdTogether(batch)).isTrue();

            SignatureClaim doubtful = forger.doubtful(forger.valid());
            batch.set(random.nextInt(batch.size()), doubtful);
            assertThat(scheme.holdTogether(batch)).isEqualTo(scheme.holdOneByOne(List.of(doubtful)));
        }
    }

    private static List<SignatureClaim> falseAt(int place, int size) {
        var batch = new ArrayList<>(VALID.subList(0, size));
        SignatureClaim claim = batch.get(place);
        batch.set(place, new SignatureClaim(claim.key(), Bytes.wrap(new byte[201]), claim.signature()));
        return batch;
    }

    private static byte[] hex(String digits) {
        return HexFormat.of().parseHex(digits);
    }
}

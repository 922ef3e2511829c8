package granary.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.MessageDigest;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

class Sha256GroupTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void testsRunAsNodesDo() {
        assertThat(Sha256Core.IS_OPEN).isTrue();
    }

    @Test
    void agreesWithTheJdkAtEveryLength() {
        for (int length = 0; length < 2300; length++) {
            int same = length;
            assertAgrees(Sha256Group.MAX_INPUTS, () -> same);
        }
    }

    /** So many that the later ones meet the compiled kernel. */
    @Test
    void agreesWithTheJdkAtEveryCount() {
        for (int round = 0; round < 5000; round++) {
            int length = random.nextInt(200);
            assertAgrees(round % 70, () -> length);
        }
    }

    @Test
    void agreesWithTheJdkWhenLengthsDiffer() {
        for (int round = 0; round < 3000; round++) {
            assertAgrees(round % 70, () -> random.nextInt(random.nextInt(100) == 0 ? 4000 : 400));
        }
    }

    @Test
    void inputsThatLieBackToBackAgreeWithTheJdk() {
        for (int length = 0; length < 300; length++) {
            int count = random.nextInt(20);
            var source = new byte[3 + count * length];
            random.nextBytes(source);
            var hashes = new byte[1 + count * Hash.BYTES];
            HashDomain.ENTRY.hashEach(count, source, 3, length, hashes, 1);
            for (int i = 0; i < count; i++) {
                MessageDigest jdk = HashDomain.ENTRY.begin();
                jdk.update(source, 3 + i * length, length);
                assertThat(Hash.at(hashes, 1 + i * Hash.BYTES)).isEqualTo(Hash.at(jdk.digest(), 0));
            }
        }
    }

    @Test
    void anAbandonedRowLeavesNothingBehind() {
        HashDomain.LEAF.row(64, new byte[64 * Hash.BYTES], 0).add(new byte[9], 0, 9);

        assertAgrees(Sha256Group.MAX_INPUTS, () -> 64);
    }

    /** Each input ends where its array does, so reading past it would throw. */
    private void assertAgrees(int count, IntSupplier lengths) {
        HashDomain domain = HashDomain.values()[random.nextInt(HashDomain.values().length)];
        var expected = new byte[count * Hash.BYTES + 2];
        var actual = new byte[expected.length];
        HashDomain.Row row = domain.row(count, actual, 1);
        for (int i = 0; i < count; i++) {
            int offset = random.nextInt(3);
            var source = new byte[offset + lengths.getAsInt()];
            random.nextBytes(source);
            MessageDigest jdk = domain.begin();
            jdk.update(source, offset, source.length - offset);
            System.arraycopy(jdk.digest(), 0, expected, 1 + i * Hash.BYTES, Hash.BYTES);
            assertThat(domain.hash(source, offset, source.length - offset))
                    .isEqualTo(Hash.at(expected, 1 + i * Hash.BYTES));
            row.add(source, offset, source.length - offset);
        }

        assertThat(actual).isEqualTo(expected);
    }
}

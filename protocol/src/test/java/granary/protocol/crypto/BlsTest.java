package granary.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlsTest {
    private static final byte[] MESSAGE = {1, 2, 3};

    private final List<Bls.Secret> secrets = IntStream.range(0, 40)
            .mapToObj(node -> new Bls.Secret(Arrays.copyOf(new byte[] {(byte) node}, 32)))
            .toList();
    private final List<Bls.Key> keys = secrets.stream().map(Bls.Secret::key).toList();
    private final List<Signature> signatures =
            secrets.stream().map(secret -> secret.sign(MESSAGE)).toList();

    @Test
    void anAggregateHoldsForItsSignersAndItsMessageOnly() {
        var bySigner = new TreeMap<Integer, Signature>();
        signatures.forEach(signature -> bySigner.put(bySigner.size(), signature));
        byte[] encoded = Signatures.aggregateOf(bySigner).encode();
        Signatures aggregate = Reader.decode(encoded, Signatures::read);
        List<Signature> sum = List.of(aggregate.entries().getFirst().signature());

        assertThat(encoded).hasSize(2 + 5 + 48);
        assertThat(aggregate.count()).isEqualTo(40);
        assertThat(Bls.verify(keys, MESSAGE, sum)).isTrue();
        assertThat(Bls.verify(keys.subList(1, 40), MESSAGE, sum)).isFalse();
        assertThat(Bls.verify(keys, new byte[] {1, 2, 4}, sum)).isFalse();
    }

    @Test
    void bytesThatAreNoSignatureAreRefused() {
        for (int first : new int[] {0x00, 0x80, 0xc0, 0xff}) {
            Signature junk = Bls.padded(new byte[] {(byte) first});
            assertThat(Bls.verify(keys.subList(0, 1), MESSAGE, List.of(junk))).isFalse();
        }
    }

    @Test
    void aKeyNeedsItsOwnProofOfPossession() {
        byte[] borrowed = keys.get(0).encode();
        System.arraycopy(keys.get(1).encode(), 96, borrowed, 96, 48);
        byte[] identity = new byte[144];
        identity[0] = identity[96] = (byte) 0xc0;

        assertThatThrownBy(() -> new Bls.Key(borrowed)).isInstanceOf(MalformedException.class);
        assertThatThrownBy(() -> new Bls.Key(identity)).isInstanceOf(MalformedException.class);
    }
}

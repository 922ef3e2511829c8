package granary.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import granary.protocol.Samples;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.state.ProvenResult;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedPathsTest {
    private static final int LEAVES = 5001;

    private final MerkleTree tree = new MerkleTree(
            IntStream.range(0, LEAVES).mapToObj(leaf -> new Hash(leaf, 0, 0, 0)).toList());

    @Test
    void anyResultsComeBackAsTheyWere() {
        List<ProvenResult> results = prove(IntStream.of(7, 7, 6, 5000, 4999, 4096, 5000, 0, 1, 2048));

        assertThat(SharedPaths.unpack(SharedPaths.pack(results))).isEqualTo(results);
    }

    @Test
    void neighboursTakeUnderAThirdOfTheirBytes() {
        List<ProvenResult> results = prove(IntStream.range(1000, 1100));

        assertThat(SharedPaths.pack(results).stream().mapToInt(ByteString::size).sum())
                .isLessThan(results.stream()
                                .mapToInt(proven -> proven.encode().length)
                                .sum()
                        / 3);
    }

    @Test
    void aPathCannotShareWhatTheOneBeforeItLacks() {
        List<ByteString> withoutFirst =
                SharedPaths.pack(prove(IntStream.of(0, 1))).subList(1, 2);

        assertThatThrownBy(() -> SharedPaths.unpack(withoutFirst)).isInstanceOf(MalformedException.class);
    }

    private List<ProvenResult> prove(IntStream positions) {
        return positions
                .mapToObj(
                        position -> new ProvenResult(Samples.RECEIPT.proven().result(), position, tree.path(position)))
                .toList();
    }
}

package granary.execution.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.register.BlockUndo;
import granary.execution.ledger.register.LeafPatches;
import granary.protocol.codec.Bytes;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a teacher keeps of earlier heights is bounded, however many blocks there are and however much they overwrite. */
class UndoLogTest {
    private final UndoLog log = new UndoLog();

    @Test
    void lightBlocksAreKeptByTheirNumber() {
        addBlocks(20_000, 1);

        assertThat(log.reachesBack(16_384)).isTrue();
        assertThat(log.reachesBack(16_385)).isFalse();
        assertThat(log.last(2)).extracting(BlockUndo::records).containsExactly(20_000, 19_999);
    }

    @Test
    void heavyBlocksPushOutTheirElders() {
        addBlocks(100, 4 << 20);

        assertThat(log.reachesBack(48)).isTrue();
        assertThat(log.reachesBack(49)).isFalse();
    }

    @Test
    void aHeightThatIsYetToComeIsNotReached() {
        assertThat(log.reachesBack(0)).isTrue();
        assertThat(log.reachesBack(-1)).isFalse();
    }

    private void addBlocks(int count, int bytesEach) {
        var patches = new LeafPatches(Bytes.wrap(new byte[bytesEach]));
        IntStream.rangeClosed(1, count).forEach(block -> log.add(new BlockUndo(block, patches, Bytes.EMPTY)));
    }
}

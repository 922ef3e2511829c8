package granary.execution.supply;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.batch.Piece;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage.Pieces;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EarlyPiecesTest {
    private static final NodeId HONEST = NodeId.storage(0);
    private static final NodeId FLOODER = NodeId.storage(1);

    private final EarlyPieces early = new EarlyPieces();

    @Test
    void aFloodOfPiecesPushesOutOnlyItsSendersOwn() {
        early.keep(HONEST, offer(0, 100));
        IntStream.range(0, 1000).forEach(batch -> early.keep(FLOODER, offer(batch, 1)));

        assertThat(early.take(batch(0))).containsOnlyKeys(HONEST);
        assertThat(early.take(batch(999))).containsOnlyKeys(FLOODER);
        assertThat(early.take(batch(999))).isEmpty();
    }

    @Test
    void largePiecesAreBoundedByTheirBytes() {
        IntStream.range(0, 3).forEach(batch -> early.keep(FLOODER, offer(batch, 400_000)));

        assertThat(early.take(batch(0))).isEmpty();
        assertThat(early.take(batch(1))).containsOnlyKeys(FLOODER);
    }

    private static Pieces offer(int batch, int bytes) {
        return new Pieces(batch(batch), List.of(new Piece(0, Bytes.wrap(new byte[bytes]), MerklePath.EMPTY)));
    }

    private static Hash batch(int number) {
        return new Hash(number, 0, 0, 0);
    }
}

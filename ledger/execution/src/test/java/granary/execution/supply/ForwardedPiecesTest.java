package granary.execution.supply;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.Fixture;
import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage.Store;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Of four storage nodes, the first two hold the plain pieces of every batch here. */
class ForwardedPiecesTest {
    private static final NodeId HONEST = NodeId.storage(0);
    private static final NodeId FLOODER = NodeId.storage(1);

    private final BatchCode code = new BatchCode(new Fixture(List.of(0L)).genesis);
    private final ForwardedPieces forwarded = new ForwardedPieces(code, 1, Capacity.standard(1, 1));

    @Test
    void aFloodOfPiecesPushesOutOnlyItsSendersOwn() {
        keep(HONEST, 0, 100);
        IntStream.range(0, 1000).forEach(batch -> keep(FLOODER, batch, 1));

        assertThat(forwarded.take(batch(0))).containsOnlyKeys(HONEST);
        assertThat(forwarded.take(batch(999))).containsOnlyKeys(FLOODER);
        assertThat(forwarded.take(batch(999))).isEmpty();
    }

    @Test
    void anExecutorThatIsBehindKeepsItsOldestPiecesAndIsFullUntilItHasUsedThem() {
        forwarded.needThoseAfter(-1);
        keep(HONEST, 0, 100);
        IntStream.range(0, 1000).forEach(batch -> keep(FLOODER, batch, 1));

        assertThat(forwarded.has(batch(999))).isFalse();
        assertThat(forwarded.take(batch(0))).containsOnlyKeys(HONEST, FLOODER);
        assertThat(forwarded.fullHolders()).containsExactly(FLOODER);

        IntStream.range(1, ForwardedPieces.MAX_PIECES_EACH).forEach(batch -> forwarded.take(batch(batch)));
        assertThat(forwarded.fullHolders()).isEmpty();
    }

    @Test
    void piecesThatTheChainHasPassedMakeNoQuotaFull() {
        IntStream.range(0, 1000).forEach(batch -> keep(FLOODER, batch, 1));
        forwarded.needThoseAfter(999);

        keep(FLOODER, 1000, 1);

        assertThat(forwarded.has(batch(1000))).isTrue();
        assertThat(forwarded.fullHolders()).isEmpty();
    }

    @Test
    void largePiecesAreBoundedByTheirBytes() {
        IntStream.range(0, 5).forEach(batch -> keep(FLOODER, batch, BatchHeader.MAX_LENGTH));

        assertThat(forwarded.bytes()).isLessThanOrEqualTo(ForwardedPieces.MAX_DOUBTFUL_BYTES_EACH);
        assertThat(forwarded.take(batch(0))).isEmpty();
        assertThat(forwarded.take(batch(4))).containsOnlyKeys(FLOODER);
    }

    @Test
    void onlyEachHoldersOwnPieceCompletesABatch() {
        assertThat(keep(FLOODER, 0, 100)).isFalse();
        assertThat(keep(FLOODER, 0, 100)).isFalse();
        assertThat(forwarded.keep(NodeId.storage(3), batch(0), store(0, 100), 0))
                .isFalse();

        assertThat(keep(HONEST, 0, 100)).isTrue();
    }

    @Test
    void aParityPieceServesAsWellAsAPlainOne() {
        assertThat(keep(HONEST, 0, 100)).isFalse();

        assertThat(keep(NodeId.storage(2), 0, 100)).isTrue();
    }

    private boolean keep(NodeId holder, int batch, int length) {
        return forwarded.keep(holder, batch(batch), store(holder.index(), length), batch);
    }

    private Store store(int index, int length) {
        var header = new BatchHeader(HONEST, length, 1, Hash.ZERO, 0, 0);
        return new Store(
                new SignedHeader(header, Signature.of(new byte[Signature.BYTES])),
                new Piece(index, Bytes.wrap(new byte[code.pieceLength(header)]), MerklePath.EMPTY));
    }

    private static Hash batch(int number) {
        return new Hash(0, number, 0, 0);
    }
}

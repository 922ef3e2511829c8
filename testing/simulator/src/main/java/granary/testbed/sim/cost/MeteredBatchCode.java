package granary.testbed.sim.cost;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.Genesis;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/**
 * Charges for each byte that is coded or hashed. Thirteen executors check the same pieces and decode the same batch, so
 * it remembers the verdicts on recent batches. Each executor still pays for them.
 */
final class MeteredBatchCode extends BatchCode {
    private static final int REMEMBERED_BATCHES = 512;

    private final WorkMeter meter;
    private final LinkedHashMap<BatchHeader, Verdicts> recent = new LinkedHashMap<>();

    private static final class Verdicts {
        final IdentityHashMap<Piece, Boolean> onPieces = new IdentityHashMap<>();
        Optional<Bytes> batch = Optional.empty();
        boolean decoded;
    }

    MeteredBatchCode(Genesis genesis, WorkMeter meter) {
        super(genesis);
        this.meter = meter;
    }

    @Override
    public Coded encode(byte[] batch) {
        meter.charge(batch.length * meter.costs().codePicosPerByte() / 1000);
        return super.encode(batch);
    }

    @Override
    public Optional<Bytes> decode(BatchHeader header, List<Piece> pieces) {
        meter.charge(header.length() * meter.costs().codePicosPerByte() / 1000);
        Verdicts verdicts = verdictsOn(header);
        if (!verdicts.decoded) {
            verdicts.batch = super.decode(header, pieces);
            verdicts.decoded = true;
        }
        return verdicts.batch;
    }

    @Override
    public boolean belongs(BatchHeader header, Piece piece) {
        meter.charge(piece.data().length() * meter.costs().hashPicosPerByte() / 1000);
        return verdictsOn(header).onPieces.computeIfAbsent(piece, _ -> super.belongs(header, piece));
    }

    private Verdicts verdictsOn(BatchHeader header) {
        if (recent.size() > REMEMBERED_BATCHES) {
            recent.pollFirstEntry();
        }
        return recent.computeIfAbsent(header, _ -> new Verdicts());
    }
}

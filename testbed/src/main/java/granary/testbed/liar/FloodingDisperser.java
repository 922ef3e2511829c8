package granary.testbed.liar;

import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage.Available;
import granary.protocol.message.StorageMessage.Pieces;
import java.util.List;

/**
 * Cuts thin batches for their fixed cost, full ones for their bytes and signatures, and forges certificates for others
 * to check. It keeps some true certificates to itself, so that their pieces lie on disk unordered. It sends executors
 * pieces of batches that do not exist, to fill their memory. Its junk transactions are truly signed,
 * since a void batch would only get it disgraced.
 */
final class FloodingDisperser extends Liar {
    private static final int FULL_BATCH_TRIES = 2;

    private static final int JUNK_PIECE_BYTES = 100_000;

    private final Vigour vigour;
    private final RogueDispersals dispersals;
    private final BatchCode code;

    /** Its share of the time that has passed, in milliseconds of the flooders' joint effort. */
    private long effortMillis;

    private boolean coding;

    FloodingDisperser(Scene scene, Vigour vigour) {
        super(scene);
        this.vigour = vigour;
        dispersals = new RogueDispersals(scene);
        code = scene.identity().verifier().batches().code();
        effortMillis = scene.random().nextLong(vigour.fullBatchMillis());
    }

    @Override
    void onIncoming(Peer sender, Message message) {
        if (!dispersals.take(sender, message)) {
            scene.deliver(sender, message);
        }
    }

    @Override
    void tick() {
        long beforeMillis = effortMillis;
        effortMillis += Math.ceilDiv(
                Turncoat.TICK_MILLIS,
                Math.max(1, scene.plot().tellersOf(Lie.FLOOD).size()));
        for (long left = dueSince(beforeMillis, vigour.thinBatchesPerSecond()); left > 0; left--) {
            disperse(code.encode(BatchBytes.join(List.of(new Junk(scene).transaction(0)))), 1);
        }
        for (long left = dueSince(beforeMillis, vigour.forgedCertificatesPerSecond()); left > 0; left--) {
            scene.told();
            dispersals.announce(new Available(
                    Forgery.phantomCertificate(scene, scene.host().clock().wallMillis())));
        }
        for (long left = dueSince(beforeMillis, vigour.junkPiecesPerSecond()); left > 0; left--) {
            scene.told();
            var piece = new Piece(0, Bytes.wrap(new byte[JUNK_PIECE_BYTES]), MerklePath.EMPTY);
            scene.send(
                    scene.genesis().execution().nodes(),
                    new Pieces(new Hash(effortMillis, left, 0, 0), List.of(piece)));
        }
        if (effortMillis / vigour.fullBatchMillis() > beforeMillis / vigour.fullBatchMillis() && !coding) {
            cutFullBatch();
        }
    }

    private long dueSince(long beforeMillis, int perSecond) {
        return effortMillis * perSecond / 1000 - beforeMillis * perSecond / 1000;
    }

    private void cutFullBatch() {
        var junk = new Junk(scene);
        coding = true;
        scene.host()
                .workers()
                .runInBackground(
                        () -> code.encode(BatchBytes.join(junk.fullBatch(vigour.transactionBytes()))), coded -> {
                            coding = false;
                            disperse(coded, FULL_BATCH_TRIES);
                        });
    }

    private void disperse(BatchCode.Coded coded, int tries) {
        scene.told();
        dispersals.disperse(coded, coded.batch().length(), tries, available -> {
            if (scene.random().nextInt(8) != 0) {
                dispersals.announce(available);
            }
        });
    }
}

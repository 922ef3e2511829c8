package granary.testbed.liar;

import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ClientMessage.Dispersed;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.Message;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Puts members' transfers into batches that holders must sign and executors must find void, and tells the members that
 * all is well. Where the coding is at fault, some sets of pieces decode to the true transfers and others do not.
 */
final class MiscodingDisperser extends Liar {
    private static final int TICKS_BETWEEN_BATCHES = 6;
    private static final int MAX_TAKEN_BYTES = 256 << 10;
    private static final int TRIES = 5;

    private enum Flaw {
        PARITY_PIECE,
        PADDING,
        SIGNATURE,
        PLAIN_PIECE,
        MALFORMED_TRANSACTION
    }

    private final RogueDispersals dispersals;
    private final BatchCode code;
    private final List<Bytes> taken = new ArrayList<>();
    private int takenBytes;
    private long ticks;

    MiscodingDisperser(Scene scene) {
        super(scene);
        dispersals = new RogueDispersals(scene);
        code = scene.identity().verifier().batches().code();
    }

    @Override
    void onIncoming(Peer sender, Message message) {
        if (message instanceof Submit submit) {
            submit.transactions().forEach(this::take);
            scene.send(sender, new Dispersed(submit.request()));
        } else if (!dispersals.take(sender, message)) {
            scene.deliver(sender, message);
        }
    }

    @Override
    void tick() {
        if (ticks++ % TICKS_BETWEEN_BATCHES == 0) {
            Flaw flaw = Flaw.values()[(int) (ticks / TICKS_BETWEEN_BATCHES % Flaw.values().length)];
            byte[] batch = batchWith(flaw);
            dispersals.disperse(encode(batch, flaw), batch.length, TRIES, available -> {
                scene.told();
                dispersals.announce(available);
            });
        }
    }

    private void take(Bytes transaction) {
        if (transaction.length() <= Transaction.MAX_BYTES && takenBytes < MAX_TAKEN_BYTES) {
            taken.add(transaction);
            takenBytes += BatchBytes.roomFor(transaction) + BatchBytes.OVERHEAD_PER_TRANSACTION;
        }
    }

    /** Its length leaves room for padding, and its last transaction is junk. */
    private byte[] batchWith(Flaw flaw) {
        var junk = new Junk(scene);
        Bytes last = junk.transaction(0);
        if ((takenBytes + BatchBytes.roomFor(last) + BatchBytes.OVERHEAD_PER_TRANSACTION) % code.piecesNeeded() == 0) {
            last = junk.transaction(1);
        }
        byte[] bytes = last.array().clone();
        if (flaw == Flaw.SIGNATURE) {
            bytes[bytes.length - Authorisation.encodedBytes(0, 1)] ^= 1;
        }
        taken.add(Bytes.wrap(flaw == Flaw.MALFORMED_TRANSACTION ? Arrays.copyOf(bytes, bytes.length - 1) : bytes));
        byte[] batch = BatchBytes.join(taken);
        taken.clear();
        takenBytes = 0;
        return batch;
    }

    private BatchCode.Coded encode(byte[] batch, Flaw flaw) {
        return switch (flaw) {
            case SIGNATURE, MALFORMED_TRANSACTION -> code.encode(batch);
            case PLAIN_PIECE -> withAlteredPiece(batch, scene.random().nextInt(code.piecesNeeded()));
            case PARITY_PIECE ->
                withAlteredPiece(batch, scene.genesis().storage().size() - 1);
            case PADDING -> {
                byte[] padded = Arrays.copyOf(batch, batch.length + 1);
                padded[batch.length] = 1;
                yield code.encode(padded);
            }
        };
    }

    private BatchCode.Coded withAlteredPiece(byte[] batch, int index) {
        byte[][] pieces = code.encode(batch).pieces().stream()
                .map(piece -> piece.data().array())
                .toArray(byte[][]::new);
        pieces[index] =
                Forgery.altered(Bytes.wrap(pieces[index]), scene.random()).array();
        return BatchCode.commit(batch, pieces);
    }
}

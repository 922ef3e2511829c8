package granary.testbed.byzantine.storage;

import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Transaction;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.LieVariant;
import granary.testbed.byzantine.support.ActionPacer;
import granary.testbed.byzantine.support.AdversaryContext;
import granary.testbed.byzantine.support.ByzantineBehaviour;
import granary.testbed.byzantine.support.Forgery;
import granary.testbed.byzantine.support.JunkTransactions;
import granary.testbed.byzantine.support.RogueDisperser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Cuts batches that holders must acknowledge and executors must find void, as fast as the holders take them, since the
 * lane is soon suspended. A storage node puts its members' transfers into them. Where the coding is at fault, some sets of
 * pieces decode to the true transfers and others do not. A member also sends its disperser transactions that are not valid,
 * each of which spoils a joint check of signatures.
 */
public final class MiscodingDisperser extends ByzantineBehaviour {
    private static final int BATCHES_PER_SECOND = 10;
    private static final int MAX_TAKEN_BYTES = 256 << 10;

    /** Holders take so many thin batches at once. */
    private static final int FIRST_BURST = StorageMessage.MAX_OFFERED;

    private final RogueDisperser lane;
    private final ActionPacer pacing;
    private final BatchCode code;
    private final List<Bytes> taken = new ArrayList<>();
    private int takenBytes;
    private long batches;

    public MiscodingDisperser(AdversaryContext context) {
        super(context);
        lane = new RogueDisperser(context);
        pacing = new ActionPacer(context.random());
        code = context.code();
    }

    @Override
    public void onIncoming(Peer sender, Message message) {
        if (message instanceof Submit submit) {
            context.promise(sender, submit);
            submit.transactions().forEach(this::take);
        } else {
            context.deliver(sender, message);
        }
    }

    @Override
    public void tick() {
        pacing.advance(context, 1);
        pacing.repeat(BATCHES_PER_SECOND, 1000, () -> {
            do {
                cut(context.variant(batches, Lie.BAD_ENCODING.variants()));
            } while (++batches < FIRST_BURST);
        });
    }

    private void cut(LieVariant flaw) {
        context.told();
        Bytes last = lastTransaction(flaw);
        taken.add(last);
        byte[] batch = BatchBytes.join(taken);
        // The greatest false figure takes the most of the capacity for the fewest bytes.
        int work = flaw == LieVariant.FALSE_WORK ? BatchHeader.MAX_WEIGHT : taken.size();
        lane.disperse(new RogueDisperser.Contents(encode(batch, flaw), batch.length, work));
        taken.clear();
        takenBytes = 0;
        if (context.self() instanceof MemberId(int member)
                && (flaw == LieVariant.SIGNATURE || flaw == LieVariant.MALFORMED)) {
            context.genesis()
                    .disperserOf(member)
                    .ifPresent(disperser -> context.send(disperser, new Submit(List.of(last))));
        }
    }

    private void take(Bytes transaction) {
        if (transaction.length() <= Transaction.MAX_BYTES
                && takenBytes < MAX_TAKEN_BYTES
                && taken.size() < BatchHeader.MAX_WEIGHT / 2) {
            taken.add(transaction);
            takenBytes += BatchBytes.lengthOf(transaction);
        }
    }

    /** Junk, of a length that leaves the last plain piece some padding. */
    private Bytes lastTransaction(LieVariant flaw) {
        var junk = new JunkTransactions(context);
        Bytes last = junk.transaction(0);
        if ((takenBytes + BatchBytes.lengthOf(last)) % code.piecesNeeded() == 0) {
            last = junk.transaction(1);
        }
        byte[] bytes = last.array().clone();
        if (flaw == LieVariant.SIGNATURE) {
            bytes[bytes.length - Authorisation.encodedBytes(0, 1)] ^= 1;
        }
        return Bytes.wrap(flaw == LieVariant.MALFORMED ? Arrays.copyOf(bytes, bytes.length - 1) : bytes);
    }

    private BatchCode.Coded encode(byte[] batch, LieVariant flaw) {
        return switch (flaw) {
            case PLAIN_PIECE -> withAlteredPiece(batch, context.random().nextInt(code.piecesNeeded()));
            case PARITY_PIECE ->
                withAlteredPiece(batch, context.genesis().storage().size() - 1);
            case PADDING -> {
                byte[] padded = Arrays.copyOf(batch, batch.length + 1);
                padded[batch.length] = 1;
                yield code.encode(padded);
            }
            default -> code.encode(batch);
        };
    }

    private BatchCode.Coded withAlteredPiece(byte[] batch, int index) {
        byte[][] pieces = code.encode(batch).pieces().stream()
                .map(piece -> piece.data().array())
                .toArray(byte[][]::new);
        pieces[index] =
                Forgery.altered(Bytes.wrap(pieces[index]), context.random()).array();
        return BatchCode.commit(batch, pieces);
    }
}

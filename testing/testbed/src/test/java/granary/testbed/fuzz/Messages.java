package granary.testbed.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.batch.BatchBytes;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.Message;
import granary.protocol.transaction.Transaction;
import granary.protocol.wire.Wire;
import granary.runtime.link.Frames;
import java.util.Arrays;
import java.util.List;

/** What comes off a link: a stream of frames, a message in each, and transactions in some of those. */
final class Messages {
    static final Target FRAMES = Target.decoder(Messages::streams, MalformedException.class, Messages::checkStream);
    static final Target WIRE = Target.decoder(Messages::frames, MalformedException.class, Messages::checkFrame);
    static final Target BATCH = Target.decoder(Messages::batches, MalformedException.class, Messages::checkBatch);

    private Messages() {}

    static List<byte[]> frames() {
        return Recording.ONE.messages.stream().map(Wire::encode).toList();
    }

    private static List<byte[]> streams() {
        return frames().stream()
                .limit(20)
                .map(frame -> new LayoutWriter().sized(frame).sized(frame).toArray())
                .toList();
    }

    private static List<byte[]> batches() {
        return Recording.ONE.messages.stream()
                .filter(ClientMessage.Submit.class::isInstance)
                .map(submit -> BatchBytes.join(((ClientMessage.Submit) submit).transactions()))
                .toList();
    }

    private static void checkStream(byte[] stream) {
        List<byte[]> frames = Frames.of(stream, Math.max(1, stream.length));
        var again = new LayoutWriter();
        frames.forEach(again::sized);
        assertThat(again.toArray()).isEqualTo(Arrays.copyOf(stream, again.toArray().length));
        assertThat(Frames.of(stream, 3)).containsExactlyElementsOf(frames);
    }

    /** Protobuf has many spellings of one message, which is why nothing that is hashed or signed is Protobuf. */
    private static void checkFrame(byte[] frame) {
        Message message = Wire.decode(frame);
        try {
            assertThat(Wire.decode(Wire.encode(message))).isEqualTo(message);
        } catch (MalformedException e) {
            throw new AssertionError("a message that decoded cannot be sent on", e);
        }
    }

    private static void checkBatch(byte[] batch) {
        List<Transaction> transactions = BatchBytes.split(batch);
        try {
            List<Bytes> rebuilt = transactions.stream()
                    .map(read ->
                            Transaction.of(read.body(), read.authorisations()).bytes())
                    .toList();
            assertThat(BatchBytes.join(rebuilt)).isEqualTo(batch);
            assertThat(Recording.ONE.verifier.batches().transactions(rebuilt)).hasSameSizeAs(transactions);
        } catch (MalformedException e) {
            throw new AssertionError("a transaction that decoded was later found malformed", e);
        }
    }
}

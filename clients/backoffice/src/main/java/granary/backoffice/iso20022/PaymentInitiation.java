package granary.backoffice.iso20022;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A parsed {@code pain.001} payment file, as {@link Pain001} returns it.
 *
 * @param messageName such as {@code pain.001.001.09}
 * @param sentMessageId with any spaces around it
 * @param miscount the rejection, if the file's counts or control sums disagree with its payments
 * @param encodingDoubt why its text may be garbled. Such a file cannot begin, but keeps its answer if it has begun
 * @param oldDigest its digest as version 0.2 computed it
 */
public record PaymentInitiation(
        String messageName,
        String sentMessageId,
        List<CreditTransfer> transfers,
        Optional<Rejection> miscount,
        Optional<String> encodingDoubt,
        Hash digest,
        Hash oldDigest) {
    /** It goes into payment keys. Most generators count their ids up, so most files are in this order already. */
    private static final Comparator<CreditTransfer> ORDER = Comparator.<CreditTransfer>comparingInt(
                    payment -> payment.endToEndId().length())
            .thenComparing(CreditTransfer::endToEndId)
            .thenComparing(CreditTransfer::encode, Arrays::compareUnsigned);

    public String messageId() {
        return sentMessageId.strip();
    }

    /** Hashes what the file would pay, and when. Two files with one message id and one meaning are the same file. */
    public Hash meaning() {
        return hashOf(sortedPositions().stream().map(transfers::get), CreditTransfer::write);
    }

    /** Hashes the payments as they are listed and labelled, without their dates. It names their keys. */
    static Hash digestOf(List<CreditTransfer> transfers) {
        return hashOf(transfers.stream(), CreditTransfer::writeAsListed);
    }

    /** A large file's layout is never held whole. */
    private static Hash hashOf(Stream<CreditTransfer> payments, BiConsumer<CreditTransfer, LayoutWriter> layout) {
        MessageDigest digest = HashDomain.LEAF.begin();
        payments.forEachOrdered(payment -> {
            var out = new LayoutWriter();
            layout.accept(payment, out);
            digest.update(out.toArray());
        });
        return Hash.at(digest.digest(), 0);
    }

    /** Returns the payments' positions, in an order that does not depend on the file's. */
    public List<Integer> sortedPositions() {
        return IntStream.range(0, transfers.size())
                .boxed()
                .sorted(Comparator.comparing(transfers::get, ORDER))
                .toList();
    }
}

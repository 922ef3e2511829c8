package granary.protocol.verify;

import static granary.protocol.Samples.ALONE;
import static granary.protocol.Samples.VERIFIER;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.Samples;
import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.Signature;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Transaction;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A disperser chooses the bytes of its forged signatures, and so their hash codes. */
class CollidingSignaturesTest {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    /** As many as a batch has room for. No header can declare so many, which shows once all their claims are collected. */
    private static final int TRANSACTIONS = BatchHeader.MAX_LENGTH / BatchBytes.lengthOf(ALONE.bytes());

    /** Compares this thread's own processor time on two batches of one size, so a slow or busy machine is no matter. */
    @Test
    void aBatchOfCollidingForgeriesCostsNoMoreToRefuseThanAnyOther() {
        assertThat(forgery(1, 31).hashCode()).isEqualTo(forgery(2, 31).hashCode());
        assertThat(forgery(1, 30).hashCode()).isNotEqualTo(forgery(2, 30).hashCode());

        long plainNanos = leastNanosToRefuse(30);
        long collidingNanos = leastNanosToRefuse(31);

        assertThat(collidingNanos).isLessThan(10 * plainNanos);
    }

    private static long leastNanosToRefuse(int step) {
        List<Bytes> transactions = IntStream.range(0, TRANSACTIONS)
                .mapToObj(serial -> new Authorisation(forgery(serial, step), 0, 1, MerklePath.EMPTY))
                .map(forged -> Transaction.of(ALONE.body(), List.of(forged)).bytes())
                .toList();
        BatchCode.Coded coded = Samples.code(transactions);
        BatchHeader header = Samples.cut(coded).header();
        List<Verified<Piece>> pieces = coded.pieces().stream()
                .limit(Samples.GENESIS.piecesNeeded())
                .map(piece -> VERIFIER.batches().piece(header, piece).orThrow())
                .toList();
        long leastNanos = Long.MAX_VALUE;
        for (int attempt = 0; attempt < 3; attempt++) {
            long beforeNanos = THREADS.getCurrentThreadCpuTime();
            assertThat(VERIFIER.batches().batch(header, pieces)).isEqualTo(new Rejected<>(Fault.FALSE_WORK));
            leastNanos = Math.min(leastNanos, THREADS.getCurrentThreadCpuTime() - beforeNanos);
        }
        return leastNanos;
    }

    /** An array's hash code cannot tell the pair of bytes (1, 0) from (0, 31). */
    private static Signature forgery(int serial, int step) {
        var bytes = new byte[Signature.BYTES];
        for (int bit = 0; bit < 16; bit++) {
            boolean set = (serial >> bit & 1) == 1;
            bytes[32 + 2 * bit] = (byte) (set ? 1 : 0);
            bytes[33 + 2 * bit] = (byte) (set ? 0 : step);
        }
        return Signature.of(bytes);
    }
}

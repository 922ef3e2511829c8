package granary.backoffice.iso20022;

import static org.assertj.core.api.Assertions.assertThat;

import granary.backoffice.iso20022.PaymentHistory.Page;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Timing;
import granary.protocol.state.Entry;
import granary.protocol.transaction.PaymentId;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** B3225. The account made a payment every ten seconds before the period, and a page has three entries. */
class PaymentHistoryTest {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final long PERIOD_MILLIS = START_MILLIS + 10_000_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Entry> payments = IntStream.range(0, 1000)
            .mapToObj(i -> entry(Entry.Kind.TRANSFER, START_MILLIS + 10_000L * i, "E2E-" + i))
            .toList();
    private final List<Entry> read = new ArrayList<>();
    private final PaymentHistory history = new PaymentHistory(Timing.STANDARD, this::latestOf);

    @Test
    void paymentsAreFoundInWindowsThatOverlapOrLieApartAndNothingElseIsRead() throws InterruptedException {
        List<Entry> returns = IntStream.of(500, 0, 999, 510, 501, 500)
                .mapToObj(i -> returnOf(payments.get(i)))
                .toList();

        assertThat(history.referencesOfReturned(new Page(PERIOD_MILLIS, returns))
                        .values())
                .containsExactlyInAnyOrder("E2E-0", "E2E-500", "E2E-501", "E2E-510", "E2E-999");
        assertThat(read).doesNotHaveDuplicates().hasSize(31 + 41 + 1);
    }

    @Test
    void aPaymentOfThePeriodNeedsNoRead() throws InterruptedException {
        Entry paid = entry(Entry.Kind.TRANSFER, PERIOD_MILLIS, "E2E-today");

        assertThat(history.referencesOfReturned(new Page(PERIOD_MILLIS, List.of(paid, returnOf(paid))))
                        .values())
                .containsExactly("E2E-today");
        assertThat(read).isEmpty();
    }

    private Page latestOf(long fromMillis, long toMillis) {
        List<Entry> all = payments.stream()
                .filter(entry -> fromMillis <= entry.timeMillis() && entry.timeMillis() < toMillis)
                .toList();
        List<Entry> latest = all.subList(Math.max(0, all.size() - 3), all.size());
        read.addAll(latest);
        return new Page(latest.size() < all.size() ? latest.getFirst().timeMillis() : fromMillis, latest);
    }

    private Entry returnOf(Entry payment) {
        return entry(
                Entry.Kind.RETURN,
                PERIOD_MILLIS + 1,
                PaymentId.of(payment.transaction(), 0).toString());
    }

    private Entry entry(Entry.Kind kind, long timeMillis, String reference) {
        var key = new TransactionKey(1, TransactionId.at(timeMillis, random), Hash.ZERO);
        return new Entry(Hash.ZERO, 1, 0, 0, 1, timeMillis, 0, key, 0, kind, 2, 1, 0, 1, 0, reference);
    }
}

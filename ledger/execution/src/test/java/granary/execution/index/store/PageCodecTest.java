package granary.execution.index.store;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.state.Entry;
import granary.protocol.state.PackedEntries;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PageCodecTest {
    private static final long HEIGHT = 77;
    private static final long MILLIS = 1_800_000_000_000L;
    private static final long[] AWKWARD = {0, 1, -1, 127, 128, -64, -65, Long.MAX_VALUE, Long.MIN_VALUE};

    private final RandomGenerator random = new SplittableRandom(1);
    private final PageCodec codec = new PageCodec();
    private final List<TransactionKey> results =
            Stream.generate(this::key).limit(EntrySlice.PAGE_ENTRIES).toList();

    /** The fields come from so few values that neighbours agree in every combination of them. */
    @Test
    void anyPageIsReadBackAsItWas() {
        List<TransactionKey> expired = List.of(key(), key());
        for (int round = 0; round < 3000; round++) {
            List<Entry> page = Stream.generate(() -> awkward(expired))
                    .limit(1 + random.nextInt(EntrySlice.PAGE_ENTRIES))
                    .toList();

            PackedEntries read = codec.decode(
                    HEIGHT,
                    encode(page),
                    (out, position) -> out.put(results.get(position).encode()));

            assertThat(IntStream.range(0, read.count()).mapToObj(read::get)).containsExactlyElementsOf(page);
        }
    }

    /** The rest of the index has to fit in what this leaves of 150 bytes. */
    @Test
    void aTransferAfterYearsOfHistoryTakesAtMost125Bytes() {
        var page = new ArrayList<Entry>();
        for (int position = 0; page.size() < EntrySlice.PAGE_ENTRIES; position++) {
            long payer = random.nextInt(2_000_000);
            long payee = random.nextInt(2_000_000);
            page.add(side(position, payer, payee, -500_000));
            page.add(side(position, payee, payer, 500_000));
        }

        assertThat(encode(page).length / (EntrySlice.PAGE_ENTRIES / 2)).isLessThanOrEqualTo(125);
    }

    private byte[] encode(List<Entry> page) {
        return codec.encode(
                new EntryView(ByteBuffer.wrap(new LayoutWriter().each(page).toArray()), 0), page.size());
    }

    private Entry side(int position, long account, long counterparty, long amount) {
        long sequence = 20_000_000_000L + position;
        return new Entry(
                hash(),
                account,
                (int) (account % 45),
                sequence,
                HEIGHT,
                MILLIS,
                position,
                results.get(position),
                0,
                Entry.Kind.TRANSFER,
                counterparty,
                amount,
                0,
                1_000_000_000_000L,
                0,
                "INV-202700001234");
    }

    private Entry awkward(List<TransactionKey> expired) {
        int position = random.nextInt(Entry.NO_POSITION, 2);
        TransactionKey key = position == Entry.NO_POSITION ? expired.get(random.nextInt(2)) : results.get(position);
        return new Entry(
                hash(),
                number(),
                random.nextBoolean() ? 0 : 65_535,
                number(),
                HEIGHT,
                MILLIS,
                position,
                key,
                random.nextInt(2),
                random.nextBoolean() ? Entry.Kind.POST : Entry.Kind.EXPIRY,
                number(),
                number(),
                number(),
                number(),
                number(),
                random.nextBoolean() ? "" : "Weizen, 40 t à 212 €");
    }

    private long number() {
        return AWKWARD[random.nextInt(AWKWARD.length)];
    }

    private TransactionKey key() {
        return new TransactionKey(random.nextLong(), TransactionId.at(MILLIS, random), hash());
    }

    private Hash hash() {
        return new Hash(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
    }
}

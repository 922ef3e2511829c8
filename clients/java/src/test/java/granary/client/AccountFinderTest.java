package granary.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.RangeReading;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Seal;
import granary.protocol.state.StateSummary;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AccountFinderTest {
    private static final int SLOTS = 200 * 1024;
    /** Slot n holds the account whose number is n times this, so no number tells its slot by itself. */
    private static final long GAP = 1_000_003;

    private static final Supplier<Duration> TIMEOUT = () -> Duration.ofSeconds(1);
    private static final Seal SEAL = SampleGenesis.unsignedSeal(1, new StateSummary(SLOTS, Hash.ZERO, Hash.ZERO));

    private final AccountFinder finder = new AccountFinder(_ -> {}, this::readRecords, this::readRange);
    private int singleReads;
    private int rangeReads;

    @Test
    void accountsThatLieTogetherAreReadARangeAtATime() {
        List<Long> wanted =
                LongStream.range(0, 20 * 1024).map(slot -> slot * GAP).boxed().toList();

        assertThat(finder.find(wanted, TIMEOUT).keySet()).isEqualTo(Set.copyOf(wanted));
        assertThat(rangeReads).isEqualTo(20);
        assertThat(singleReads).isLessThan(1000);
    }

    @Test
    void rangesThatHaveBeenFoundAreReadAnewWithNoSingleReads() {
        List<Long> wanted =
                LongStream.range(0, 2048).map(index -> index * 4 * GAP).boxed().toList();
        var _ = finder.find(wanted, TIMEOUT);
        singleReads = 0;
        rangeReads = 0;

        assertThat(finder.find(wanted, TIMEOUT).keySet()).isEqualTo(Set.copyOf(wanted));
        assertThat(List.of(singleReads, rangeReads)).containsExactly(0, 8);
    }

    @Test
    void noRangeIsReadForTheFewAccountsThatAreLeftInIt() {
        List<Long> wanted =
                LongStream.range(0, 3200).map(index -> index * 64 * GAP).boxed().toList();

        assertThat(finder.find(wanted, TIMEOUT).keySet()).isEqualTo(Set.copyOf(wanted));
        assertThat(rangeReads).isZero();
    }

    @Test
    void noRangeIsReadOnceEveryAccountHasBeenAskedFor() {
        List<Long> present =
                LongStream.range(0, 100).map(slot -> slot * GAP).boxed().toList();
        List<Long> wanted = Stream.concat(present.stream(), Stream.of(1L)).toList();

        assertThat(finder.find(wanted, TIMEOUT).keySet()).isEqualTo(Set.copyOf(present));
        assertThat(rangeReads).isZero();
    }

    @Test
    void scatteredAccountsAreReadSinglyAndMissingOnesAreLeftOut() {
        List<Long> present =
                LongStream.range(0, 400).map(index -> index * 512 * GAP).boxed().toList();
        List<Long> wanted = present.stream()
                .flatMap(number -> Stream.of(number, number, number + 1))
                .toList();

        assertThat(finder.find(wanted, TIMEOUT).keySet()).isEqualTo(Set.copyOf(present));
        assertThat(List.of(singleReads, rangeReads)).containsExactly(800, 0);
    }

    @Test
    void aCallerThatKeepsWhatItIsShownReadsEachRangeOnceThoughEveryCallIsScattered() {
        var known = new HashSet<Long>();
        for (long call = 0; call < 1024; call++) {
            long offset = call;
            List<Long> wanted = LongStream.range(0, 200)
                    .mapToObj(range -> (range * 1024 + offset) * GAP)
                    .toList();
            finder.read(wanted, known::contains, TIMEOUT, (account, _) -> known.add(account.number()));
            assertThat(known.containsAll(wanted)).isTrue();
        }

        assertThat(rangeReads).isEqualTo(200);
        assertThat(singleReads).isLessThan(SLOTS / 50);
    }

    private CompletableFuture<List<RecordProof>> readRecords(List<RecordKey> keys, Duration timeout) {
        return CompletableFuture.completedFuture(keys.stream()
                .map(key -> proofOf(((RecordKey.OfAccount) key).number()))
                .toList());
    }

    private RecordProof proofOf(long number) {
        singleReads++;
        int slot = (int) (number / GAP);
        var leaf = new RegisterLeaf(new RecordKey.OfAccount((slot + 1) * GAP), inSlot(slot));
        var proven = new ProvenRecords(LeafRange.of(slot), List.of(leaf), MerklePath.EMPTY);
        return new RecordProof(new RecordKey.OfAccount(number), proven, SEAL);
    }

    private CompletableFuture<RangeReading> readRange(LeafRange range, Duration timeout) {
        rangeReads++;
        List<RegisterRecord> records = IntStream.range(range.first(), range.first() + range.size(SLOTS))
                .mapToObj(AccountFinderTest::inSlot)
                .toList();
        return CompletableFuture.completedFuture(new RangeReading(SEAL, records));
    }

    private static RegisterRecord inSlot(int slot) {
        return SampleGenesis.account(slot * GAP, 0);
    }
}

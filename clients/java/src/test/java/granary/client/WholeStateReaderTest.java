package granary.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.RangeReading;
import granary.client.answer.WholeStateReading;
import granary.protocol.crypto.Hash;
import granary.protocol.register.Account;
import granary.protocol.register.LeafRange;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.StateSummary;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WholeStateReaderTest {
    private static final int ACCOUNTS = 6 * 4096 + 7;

    private long reads;

    @Test
    void rangesThatWereReadBeforeTheBalancesMovedAreReadAgain() {
        WholeStateReading all =
                new WholeStateReader(range -> CompletableFuture.completedFuture(read(range, ACCOUNTS))).take();

        assertThat(all.accounts()).allMatch(account -> account.balance() == 2);
        assertThat(all.accounts().map(Account::number).toList())
                .isEqualTo(LongStream.range(0, ACCOUNTS).boxed().toList());
        assertThat(reads).isEqualTo(7 + 3);
    }

    @Test
    void aPageThatTheRegisterNoLongerHasIsLeftOut() {
        WholeStateReading all = new WholeStateReader(
                        range -> CompletableFuture.completedFuture(read(range, reads < 3 ? ACCOUNTS : 4096)))
                .take();

        assertThat(all.records()).hasSize(4096);
        assertThat(all.seal().state().records()).isEqualTo(4096);
    }

    /** Every read is at a new height, and every balance moves from 1 to 2 after the third. */
    private RangeReading read(LeafRange range, int records) {
        reads++;
        return new RangeReading(
                SampleGenesis.unsignedSeal(reads, new StateSummary(records, new Hash(balance(), 0, 0, 0), Hash.ZERO)),
                LongStream.range(range.first(), range.first() + range.size(records))
                        .<RegisterRecord>mapToObj(number -> SampleGenesis.account(number, balance()))
                        .toList());
    }

    private long balance() {
        return reads <= 3 ? 1 : 2;
    }
}

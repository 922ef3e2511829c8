package granary.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signatures;
import granary.protocol.state.AccountRange;
import granary.protocol.state.AccountRow;
import granary.protocol.state.Attestation;
import granary.protocol.state.Seal;
import granary.protocol.state.StateSummary;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CensusTest {
    private static final int ACCOUNTS = 6 * 4096 + 7;
    private static final PublicKey KEY = SampleGenesis.signer("farmer").publicKey();

    private long reads;

    @Test
    void rangesThatWereReadBeforeTheBalancesMovedAreReadAgain() {
        Reading all = new Census(range -> CompletableFuture.completedFuture(read(range))).take();

        assertThat(all.accounts()).allMatch(account -> account.balance() == 2);
        assertThat(all.accounts().stream().map(AccountRow::number).toList())
                .isEqualTo(LongStream.range(0, ACCOUNTS).boxed().toList());
        assertThat(reads).isEqualTo(7 + 3);
    }

    /** Every read is at a new height, and every balance moves from 1 to 2 after the third. */
    private Reading read(AccountRange range) {
        long balance = ++reads <= 3 ? 1 : 2;
        var state = new StateSummary(ACCOUNTS, new Hash(balance, 0, 0, 0), Hash.ZERO, Hash.ZERO);
        var unsigned = new Signatures(List.of());
        var seal = new Seal(
                new Attestation(reads, Hash.ZERO, 0, state.root(), Hash.ZERO),
                unsigned,
                new VoteCertificate(Vote.toFinalize(reads, Hash.ZERO), unsigned),
                state);
        return new Reading(
                seal,
                LongStream.range(range.first(), range.first() + range.size(ACCOUNTS))
                        .mapToObj(number -> new AccountRow(number, 0, KEY, balance, Hash.ZERO))
                        .toList());
    }
}

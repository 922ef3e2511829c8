package granary.execution.ledger.dedup;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.Fixture;
import granary.execution.ledger.history.ResultLocation;
import granary.protocol.crypto.Hash;
import granary.protocol.state.Outcome;
import granary.protocol.state.Result;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IdWindowTest {
    private static final int IDS = 200_000;

    private final IdWindow window = new IdWindow(Fixture.TIMING, new KeyedHash(1), Fixture.START_MILLIS);

    @Test
    void findsEveryIdOfACrowdThatDiffersOnlyInItsUpperBits() {
        for (int i = 0; i < IDS; i++) {
            window.add(
                    new Result(key(i, i), i % 2 == 0 ? Outcome.SETTLED : Outcome.WRONG_KEY), new ResultLocation(i, 3));
        }

        for (int i = 0; i < IDS; i++) {
            assertThat(window.statusOf(key(i, i))).isEqualTo(new IdStatus.Ran(new ResultLocation(i, 3)));
            assertThat(window.statusOf(key(i, -1)))
                    .isEqualTo(i % 2 == 0 ? new IdStatus.IdUsed(new ResultLocation(i, 3)) : IdStatus.NONE);
        }
    }

    @Test
    void idsThatCrowdOneSlotUnderOneSeedAreSpreadUnderAnother() {
        var guessed = new KeyedHash(1);
        var actual = new KeyedHash(2);
        List<TransactionKey> aimed = IntStream.range(0, IDS)
                .mapToObj(i -> key(i, i))
                .filter(key -> (guessed.ofId(key) & 255) == 0)
                .toList();

        assertThat(aimed).hasSizeGreaterThan(500);
        assertThat(aimed.stream().map(key -> actual.ofId(key) & 255).distinct()).hasSizeGreaterThan(200);
    }

    private static TransactionKey key(long id, long body) {
        return new TransactionKey(
                7,
                new TransactionId(Fixture.START_MILLIS << 16 | 0x7000, 1L << 63 | id << 40),
                new Hash(0, 0, 0, body << 40));
    }
}

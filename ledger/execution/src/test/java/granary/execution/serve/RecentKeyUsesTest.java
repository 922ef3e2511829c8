package granary.execution.serve;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.keys.KeyLogGrowth;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleFrontier;
import granary.protocol.genesis.Capacity;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.keys.log.PackedUses;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecentKeyUsesTest {
    private static final RecordKey.OfKeyLog LOG = new RecordKey.OfKeyLog(3, KeyLog.REQUESTS);

    private final SplittableRandom random = new SplittableRandom(1);
    private final RecentKeyUses recent = new RecentKeyUses();
    private MerkleFrontier frontier = MerkleFrontier.EMPTY;

    @Test
    void everyRunOfRecentBlocksIsThePageOfTheHeadThatEndsIt() {
        List<KeyLogGrowth> blocks = Stream.of(1, 70, 2, 129).map(this::append).toList();

        for (int last = 0; last < blocks.size(); last++) {
            KeyLogHead head = blocks.get(last).head();
            for (KeyLogGrowth first : blocks.subList(0, last + 1)) {
                KeyLogPage page = recent.page(head, first.first()).orElseThrow();
                assertThat(page.isPageOf(head.frontier(), first.first())).isTrue();
            }
        }
    }

    @Test
    void aPageThatBeginsOrEndsInsideABlockIsLeftToTheDisk() {
        KeyLogGrowth first = append(10);
        KeyLogGrowth acrossTwoPages = append(KeyLogPage.ENTRIES);

        assertThat(recent.page(first.head(), 1)).isEmpty();
        assertThat(recent.page(acrossTwoPages.head(), 10)).isEmpty();
    }

    @Test
    void oldBlocksAreForgotten() {
        KeyLogGrowth old = append(1);
        IntStream.range(0, 100).forEach(_ -> recent.add(List.of(), Capacity.standard(1, 1)));
        KeyLogGrowth latest = append(1);

        assertThat(recent.page(latest.head(), old.first())).isEmpty();
        assertThat(recent.page(latest.head(), latest.first())).isPresent();
    }

    private KeyLogGrowth append(int count) {
        KeyLogGrowth growth = KeyLogGrowth.of(
                LOG,
                frontier,
                PackedUses.of(Stream.generate(this::anyUse).limit(count).toList()));
        frontier = growth.head().frontier();
        recent.add(List.of(growth), Capacity.standard(1, 1));
        return growth;
    }

    private KeyUse anyUse() {
        var transaction = new TransactionKey(1, TransactionId.at(1, random), Hash.ZERO);
        return new KeyUse(
                List.of(new PaymentKey(random.nextLong(), 0)),
                new Fingerprint(1, 2),
                Bytes.EMPTY,
                false,
                transaction,
                Outcome.SETTLED,
                1,
                0,
                1);
    }
}

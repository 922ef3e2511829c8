package granary.protocol.chain;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.Samples;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.ProtocolVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LeaderOrderTest {
    private static final Genesis FULL = ledger(31, ProtocolVersions.THIRD);

    @Test
    void nobodyLeadsTwiceWithinOneViewMoreThanThereAreFaults() {
        for (int size : List.of(4, 5, 6, 7, 10, 31, 32)) {
            for (int version : List.of(ProtocolVersions.THIRD - 1, ProtocolVersions.THIRD)) {
                Genesis genesis = ledger(size, version);
                List<NodeId> leaders = leadersAsTheyCome(genesis, chain(genesis, 1, 200 * size), 200 * size);
                for (int lap = 0; lap < 200; lap++) {
                    assertThat(leaders.subList(lap * size, (lap + 1) * size))
                            .containsExactlyInAnyOrderElementsOf(
                                    genesis.ordering().nodes());
                }
                int views = genesis.ordering().faults() + 1;
                for (int from = 0; from + views <= leaders.size(); from++) {
                    assertThat(leaders.subList(from, from + views)).doesNotHaveDuplicates();
                }
            }
        }
    }

    @Test
    void theChainChoosesEveryLapAfterTheThird() {
        List<NodeId> one = leadersAsTheyCome(FULL, chain(FULL, 1, 620), 620);
        List<NodeId> other = leadersAsTheyCome(FULL, chain(FULL, 2, 620), 620);

        assertThat(one.subList(0, 93)).isEqualTo(other.subList(0, 93));
        assertThat(one.subList(0, 31)).isNotEqualTo(one.subList(31, 62));
        for (int from = 93; from < 620; from += 31) {
            assertThat(one.subList(from, from + 31)).isNotEqualTo(other.subList(from, from + 31));
        }
    }

    @Test
    void anOlderLedgerKeepsItsOrderWhateverItsChain() {
        Genesis older = ledger(31, ProtocolVersions.THIRD - 1);

        assertThat(leadersAsTheyCome(older, chain(older, 1, 310), 310))
                .isEqualTo(LongStream.range(0, 310)
                        .mapToObj(new LeaderOrder(older)::leaderOf)
                        .toList());
    }

    @Test
    void whoeverReadsOnlyTheLastBlocksFindsTheSameLeader() {
        List<BlockHeader> chain = chain(FULL, 3, 620);
        List<NodeId> leaders = leadersAsTheyCome(FULL, chain, 620);

        for (BlockHeader head : chain) {
            var order = new LeaderOrder(FULL);
            long lowest = head.height() - LeaderOrder.blocksBehindALeader(FULL);
            order.follow(head, head.view(), height -> height < lowest ? null : chain.get((int) height));
            assertThat(order.isSettled(head.view())).isTrue();
            assertThat(order.leaderOf(head.view())).isEqualTo(leaders.get((int) head.view()));
        }
    }

    @Test
    void aGuessIsMendedOnceTheGapIsFilled() {
        List<BlockHeader> chain = chain(FULL, 4, 400);
        BlockHeader head = chain.getLast();
        var order = new LeaderOrder(FULL);
        order.follow(head, head.view(), _ -> null);
        order.leaderOf(head.view());
        assertThat(order.isSettled(head.view())).isFalse();

        assertThat(order.follow(head, head.view(), height -> chain.get((int) height)))
                .isTrue();

        assertThat(order.isSettled(head.view())).isTrue();
        assertThat(order.leaderOf(head.view()))
                .isEqualTo(leadersAsTheyCome(FULL, chain, 400).get((int) head.view()));
    }

    /** Each leader is named 16 views ahead, as an orderer does, and must never change. */
    private static List<NodeId> leadersAsTheyCome(Genesis genesis, List<BlockHeader> chain, int views) {
        var order = new LeaderOrder(genesis);
        var leaders = new ArrayList<NodeId>();
        for (BlockHeader head : chain) {
            assertThat(order.follow(head, head.view(), height -> chain.get((int) height)))
                    .isFalse();
            while (leaders.size() < Math.min(views, head.view() + 16)) {
                leaders.add(order.leaderOf(leaders.size()));
            }
        }
        return leaders;
    }

    /** Some views have no block. */
    private static List<BlockHeader> chain(Genesis genesis, long seed, int views) {
        var random = new Random(seed);
        var chain = new ArrayList<>(List.of(BlockHeader.first(genesis)));
        for (long view = 1; view < views; view += 1 + random.nextInt(4) / 3) {
            BlockHeader parent = chain.getLast();
            chain.add(new BlockHeader(
                    view,
                    parent.height() + 1,
                    parent.view(),
                    parent.digest(),
                    parent.timeMillis() + 1 + random.nextInt(100),
                    Hash.ZERO));
        }
        return chain;
    }

    private static Genesis ledger(int orderers, int version) {
        return Samples.genesis("of " + orderers, orderers, 6, 4).atVersion(version);
    }
}

package granary.testbed.scenario.liar;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.testbed.byzantine.plan.AttackIntensity;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.LieVariant;
import granary.testbed.byzantine.plan.Tactic;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.check.OneChain;
import granary.testbed.sim.ledger.Workload;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Lies that break no rule, so that no honest node can catch them. Each must leave its mark in the chain all the same. */
class LawfulLiesTest {
    private final AttackFixture fixture = AttackFixture.of(1, new NetworkSize(10, 12, 7));
    private final SimWorld world = fixture.world();

    /** For each block that a liar proposed, the true time at which it left and who was sent it. */
    private final Map<Hash, Proposed> proposed = new HashMap<>();

    private record Proposed(long wallMillis, Set<Peer> audience) {}

    LawfulLiesTest() {
        world.observe(new Observer() {
            @Override
            public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
                if (!from.isHonest() && message instanceof Proposal(Block block, var _)) {
                    proposed.computeIfAbsent(block.digest(), _ -> new Proposed(world.wallMillis(), new HashSet<>()))
                            .audience()
                            .addAll(to);
                }
            }
        });
    }

    @Test
    void censorsGetBlocksFinalThatHoldJunkAndNoHonestBatch() {
        var flooder = new MemberId(1);
        fixture.atFullStrength(Lie.CENSOR);
        fixture.liars().begin(Tactic.usual(Lie.FLOOD).with(LieVariant.THIN), flooder);

        List<Block> theirs = finalBlocksOfLiars();

        assertThat(theirs).flatMap(Block::batches).map(BatchHeader::disperser).containsOnly(flooder);
        assertThat(theirs)
                .allMatch(block ->
                        block.header().timeMillis() >= proposalOf(block).wallMillis() + 900);
    }

    @Test
    void slowLeadersGetBlocksFinalThatLeftLateAndReachedABareQuorum() {
        Tactic hiding = Tactic.usual(Lie.SLOW_LEADER).with(LieVariant.HIDE);
        fixture.mostOf(Layer.ORDERING).forEach(node -> fixture.liars().begin(hiding, node));

        List<Block> theirs = finalBlocksOfLiars();

        assertThat(theirs).anyMatch(block -> !block.isEmpty());
        assertThat(theirs).allSatisfy(block -> {
            assertThat(proposalOf(block).wallMillis() - block.header().timeMillis())
                    .isGreaterThanOrEqualTo(100);
            assertThat(proposalOf(block).audience())
                    .hasSize(world.genesis().ordering().quorum() - 1);
        });
    }

    @Test
    void stallersAreNeverSkippedAndOrderNothing() {
        fixture.atFullStrength(Lie.STALL);

        assertThat(finalBlocksOfLiars()).allMatch(Block::isEmpty);
    }

    /** A liar whose own node convicted it would give up all of its turns, and so tell a milder lie than it is asked to. */
    @ParameterizedTest
    @EnumSource(names = {"SLOW_LEADER", "STALL", "CENSOR"})
    void leadersThatReplaceTheirBlocksAreConvictedByNobody(Lie lie) {
        List<SimNode> tellers = fixture.atFullStrength(lie);
        Workload members = new Workload(fixture.ledger()).start(40);
        world.runFor(10_000);
        tellers.forEach(node -> fixture.liars().end(lie, node));
        world.runFor(2000);
        members.finish();

        assertThat(fixture.liars().told(lie)).isPositive();
        assertThat(fixture.ledger().ordering())
                .allSatisfy(node ->
                        assertThat(node.monitor().metric("blamed.equivocation")).isZero());
    }

    @ParameterizedTest
    @EnumSource(names = {"ONE_SHORT", "POSTDATED"})
    void aHoardIsOrderedOnlyOnceItIsReleasedAndThenAtOnce(LieVariant variant) {
        var hoarder = new MemberId(1);
        long periodMillis = TestGenesis.SHORT_TIMING.batchLifetimeMillis() / 2;
        world.runFor(periodMillis - world.wallMillis() % periodMillis);
        long releaseMillis = world.wallMillis() + periodMillis;
        fixture.liars().begin(Tactic.usual(Lie.HOARD).with(variant).at(50), hoarder);

        Workload members = new Workload(fixture.ledger()).start(40);
        world.runFor(periodMillis + 1000);
        members.finish();

        List<Long> orderedMillis = finalBlocks()
                .flatMap(block -> block.batches().stream()
                        .filter(batch -> batch.disperser().equals(hoarder)
                                && batch.weight() > 1000
                                && batch.cutMillis() <= releaseMillis
                                && (batch.cutMillis() < releaseMillis - 200 || variant == LieVariant.POSTDATED))
                        .map(_ -> block.header().timeMillis()))
                .toList();
        assertThat(orderedMillis)
                .hasSize(AttackIntensity.SIMULATED.hoardedBatches())
                .allSatisfy(millis -> assertThat(millis).isBetween(releaseMillis - 10, releaseMillis + 500));
    }

    private List<Block> finalBlocksOfLiars() {
        Workload members = new Workload(fixture.ledger()).start(40);
        world.allowWaitsOf(30_000);
        fixture.runUntil(
                "ten final blocks of liars",
                () -> finalBlocks()
                                .filter(block -> proposed.containsKey(block.digest()))
                                .count()
                        >= 10);
        members.finish();
        return finalBlocks()
                .filter(block -> proposed.containsKey(block.digest()))
                .toList();
    }

    private Stream<Block> finalBlocks() {
        OneChain chain = fixture.ledger().checkers().chain();
        return LongStream.rangeClosed(1, chain.tip().height()).mapToObj(chain::block);
    }

    private Proposed proposalOf(Block block) {
        return Objects.requireNonNull(proposed.get(block.digest()));
    }
}

package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Vote.Choice;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.BlockBody;
import granary.protocol.message.OrderingMessage.BlockRequest;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.Echo;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimConditions;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testkit.Slow;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failed turns stretch the deadline only if honest messages are measured to be late, or the chain has stopped. */
@Slow
class MeasuredDelayTest {
    @Test
    void liarsGainNothingByLyingInTheirEchoes() {
        Cluster cluster = loaded(7);
        loseWhatIsRelayed(cluster);
        spoilTurns(cluster, 2);
        cluster.world
                .links()
                .rewrite(envelope -> envelope.message() instanceof Echo echo
                                && !envelope.from().isHonest()
                        ? new Echo(echo.number(), Long.MAX_VALUE, Long.MAX_VALUE, true)
                        : envelope.message());

        assertThat(deadlinesOver(cluster, 15_000).getMax()).isEqualTo(150);
        assertThat(cluster.honest()).allMatch(node -> node.monitor().metric("echo.requests") > 0);
    }

    @Test
    void liarsCannotKeepItStretchedOnceTheNetworkHasRecovered() {
        Cluster cluster = loaded(7);
        loseWhatIsRelayed(cluster);
        spoilTurns(cluster, 2);
        cluster.world.setConditions(new SimConditions(300_000, 1000, 4000, 0, 0, 0, 0));
        assertThat(deadlinesOver(cluster, 10_000).getMax()).isGreaterThan(300);

        cluster.world.setConditions(SimConditions.CALM);
        runViews(cluster, 5 * 7);

        assertThat(deadlinesOver(cluster, 10_000).getMax()).isEqualTo(150);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 105})
    void lateEchoesDoNotHelpLiarsThatSpoilOnlyTheNextTurn(int relayMillis) {
        Cluster cluster = loaded(7);
        delayBlockBodies(cluster, relayMillis);
        cluster.world.links().drop(envelope -> envelope.carries(Echo.class));
        spoilTurns(cluster, 1);

        assertThat(deadlinesOver(cluster, 15_000).getMax()).isEqualTo(150);
    }

    /** The bound allows T + 4kδ + 3δ for ordering, with two liars in a row, and δ for the block to reach a follower. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void liarsThatWithholdTheirBlocksDoNotBreakTheBoundOnTheWait(int victims) {
        var cluster = new Cluster(1, 7);
        cluster.every(100, () -> cluster.offer(cluster.batches.next(new MemberId(0), 16)));
        spoilTurns(cluster, victims);
        cluster.world.allowWaitsOf(10_000);

        assertThat(cluster.waitsOver(30_000).getLast()).as("the longest wait").isLessThan(100 + (4 * 2 + 3 + 1) * 50);
    }

    /** One honest node then starts the next leader's deadline while those that hold the block are still in the liar's view. */
    @ParameterizedTest
    @ValueSource(ints = {ProtocolVersions.FIRST, ProtocolVersions.THIRD})
    void norDoLiarsThatAlsoShowTheNotarizationToOneNodeAlone(int version) {
        var cluster = new Cluster(new SimWorld(1, new TestGenesis(new NetworkSize(7, 4, 4)).atVersion(version)));
        cluster.every(100, () -> cluster.offer(cluster.batches.next(new MemberId(0), 16)));
        var givenUp = new TreeSet<Long>();
        cluster.world.links().drop(envelope -> {
            if (envelope.from().isHonest()
                    && envelope.message() instanceof Cast(var vote)
                    && vote.statement().choice() == Choice.NULLIFY) {
                givenUp.add(vote.statement().view());
            }
            return false;
        });
        spoilTurns(cluster, 2, 50);
        cluster.world.links().drop(envelope -> {
            long view = switch (envelope.message()) {
                case Cast(var vote)
                when vote.statement().choice() == Choice.NOTARIZE ->
                    vote.statement().view();
                case Certified(var certificate) -> certificate.view();
                default -> 0;
            };
            return view > 0
                    && !envelope.from().isHonest()
                    && envelope.to().isHonest()
                    && honestLeadersAfter(cluster, view).skip(1).findFirst().orElseThrow() != envelope.to();
        });
        cluster.world.allowWaitsOf(10_000);

        assertThat(cluster.waitsOver(20_000).getLast()).as("the longest wait").isLessThan(100 + (4 * 2 + 3 + 1) * 50);
        assertThat(givenUp).noneMatch(view -> cluster.leaderOf(view).isHonest());
    }

    @Test
    void noParentIsRelayedWhileAllVoteInTime() {
        Cluster cluster = loaded(7);

        cluster.world.runFor(3000);

        assertThat(cluster.orderers()).allMatch(node -> node.monitor().metric("parents.relayed") == 0);
    }

    @Test
    void noEchoIsAskedForWhileTurnsSucceed() {
        Cluster cluster = loaded(7);

        cluster.world.runFor(3000);

        assertThat(cluster.orderers()).allMatch(node -> node.monitor().metric("echo.requests") == 0);
    }

    @Test
    void slowDisksStretchItWithinALap() {
        Cluster cluster = loaded(13);

        cluster.world.setConditions(new SimConditions(2000, 1000, 300_000, 0, 0, 0, 0));
        runViews(cluster, 13);

        assertThat(deadlines(cluster)).allMatch(millis -> millis > 150);
    }

    /** A task takes between a quarter of this time and all of it. The shorter fails most turns, but does not stop the chain. */
    @ParameterizedTest
    @ValueSource(ints = {140, 400})
    void slowChecksOfSignaturesStretchItWithinTwoLaps(int taskMillis) {
        Cluster cluster = loaded(7);

        cluster.world.setConditions(new SimConditions(2000, taskMillis * 1000, 4000, 0, 0, 0, 0));
        runViews(cluster, 2 * 7);

        assertThat(deadlinesOver(cluster, 10_000).getMin()).isGreaterThan(150);
    }

    /** The first orderer's own links are quick, but it waits for votes on blocks that cross the slow ones. */
    @Test
    void slowLinksBetweenTheOthersStretchItWithinTwoLaps() {
        Cluster cluster = loaded(7);
        List<SimNode> far = cluster.orderers().subList(1, 7);

        cluster.world
                .links()
                .delay(envelope ->
                        envelope.from() != envelope.to() && far.contains(envelope.from()) && far.contains(envelope.to())
                                ? 200
                                : 0);
        runViews(cluster, 2 * 7);

        assertThat(deadlines(cluster)).allMatch(millis -> millis > 150);
    }

    /** Only the votes are slow. */
    @Test
    void aCauseThatNoEchoShowsStretchesItOnceTheChainHasStoppedAndThenForLong() {
        Cluster cluster = loaded(7);
        SimNetwork.Rule slowVotes = cluster.world.links().delay(envelope -> envelope.carries(Cast.class) ? 400 : 0);
        runViews(cluster, 32 + 7);
        int height = cluster.chain().size();

        assertThat(deadlinesOver(cluster, 15_000).getMin()).isGreaterThan(150);
        assertThat(cluster.chain()).hasSizeGreaterThan(height + 10);

        slowVotes.lift();
        runViews(cluster, 2 + 7);
        assertThat(deadlines(cluster)).containsOnly(150L);
    }

    private static Cluster loaded(int orderers) {
        var cluster = new Cluster(1, orderers);
        cluster.startLoad();
        return cluster;
    }

    /** Honest messages take 35 ms. Two liars propose late, keep each block from so many honest leaders, and abstain. */
    private static void spoilTurns(Cluster cluster, int victims) {
        spoilTurns(cluster, victims, 100);
    }

    private static void spoilTurns(Cluster cluster, int victims, int lateMillis) {
        cluster.orderers().subList(1, 3).forEach(SimNode::markFaulty);
        cluster.world
                .links()
                .drop(envelope -> !envelope.from().isHonest()
                        && envelope.to().isHonest()
                        && (helps(cluster, envelope.message()) || isWithheld(cluster, envelope, victims)));
        cluster.world.links().delay(envelope -> {
            if (envelope.from() == envelope.to()) {
                return 0;
            }
            return envelope.from().isHonest() ? 35 : envelope.carries(Proposal.class) ? lateMillis : 0;
        });
    }

    /** Everybody must then fetch the parent and its notarization, so liars can spoil two honest turns each. */
    private static void loseWhatIsRelayed(Cluster cluster) {
        var requests = new HashSet<SimMessage>();
        cluster.world.links().drop(envelope -> switch (envelope.message()) {
            case BlockRequest _ -> {
                requests.add(envelope);
                yield false;
            }
            case BlockBody(var block) ->
                !requests.contains(new SimMessage(envelope.to(), envelope.from(), new BlockRequest(block.digest())));
            case Certified(var certificate) -> envelope.from() == cluster.leaderOf(certificate.view() + 1);
            default -> false;
        });
    }

    /** Liars can spoil an honest turn only if their block is slow to be relayed. */
    private static void delayBlockBodies(Cluster cluster, int millis) {
        cluster.world
                .links()
                .delay(envelope -> envelope.from().isHonest() && envelope.carries(BlockBody.class) ? millis : 0);
    }

    /** Every honest vote is then needed, including those of the voters that must first fetch a liar's block. */
    private static boolean helps(Cluster cluster, Message message) {
        return message instanceof BlockBody
                || (message instanceof Cast(var vote)
                        && switch (vote.statement().choice()) {
                            case NOTARIZE ->
                                cluster.leaderOf(vote.statement().view()).isHonest();
                            case FINALIZE -> true;
                            case NULLIFY -> false;
                        });
    }

    private static boolean isWithheld(Cluster cluster, SimMessage envelope, int victims) {
        return envelope.message() instanceof Proposal proposal
                && honestLeadersAfter(cluster, proposal.block().header().view())
                        .limit(victims)
                        .anyMatch(leader -> leader == envelope.to());
    }

    private static Stream<SimNode> honestLeadersAfter(Cluster cluster, long view) {
        return LongStream.iterate(view + 1, next -> next + 1)
                .mapToObj(cluster::leaderOf)
                .filter(SimNode::isHonest);
    }

    private static void runViews(Cluster cluster, int views) {
        long view = cluster.view();
        cluster.world.runUntil(() -> cluster.view() > view + views, 30_000);
    }

    private static LongSummaryStatistics deadlinesOver(Cluster cluster, long millis) {
        var seen = new LongSummaryStatistics();
        for (long passedMillis = 0; passedMillis < millis; passedMillis += 50) {
            cluster.world.runFor(50);
            deadlines(cluster).forEach(seen::accept);
        }
        return seen;
    }

    private static List<Long> deadlines(Cluster cluster) {
        return cluster.honest().stream()
                .map(node -> node.monitor().metric("view_deadline_millis"))
                .toList();
    }
}

package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.VoteCertificate;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Layer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ExecutionMessage.Echoed;
import granary.protocol.message.NodeStatus;
import granary.protocol.register.LeafRange;
import granary.protocol.state.Receipt;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Ordering finalizes two branches. The layer fails the test as soon as an honest executor attests anything but its own
 * chain, so the rival branch must never be attested.
 */
class ForkTest {
    private final ExecutionLayer layer = ExecutionLayer.withThirteenExecutors();
    private final SimWorld world = layer.world;
    private final QueryClient client = layer.inquirer(0);
    private final List<SimNode> executors = layer.executors();
    private final SimNode loser = layer.executor(0);
    private final SimNode winner = layer.executor(12);
    private final RivalBranch rival = new RivalBranch(layer);
    private final Transaction spend = layer.transfer(1, 2, TestGenesis.OPENING_BALANCE);
    private final Transaction spendAgain = layer.transfer(1, 3, TestGenesis.OPENING_BALANCE);

    @Test
    void aSplitOfSevenAndSixSavesNothingRaisesTheAlarmAndLeavesEvidence() {
        long height = winner.height();
        SimNetwork.Rule apart = mislead(executors.subList(0, 6), spendAgain);
        layer.order(spend);
        layer.setOrdering(true);
        world.runFor(1000);
        apart.lift();
        client.watch(winner, spend);
        client.watch(loser, spendAgain);
        world.runFor(10_000);

        assertThat(client.receipts()).isEmpty();
        assertThat(executors).allSatisfy(node -> {
            assertThat(node.height()).isEqualTo(height);
            assertThat(node.status().state()).isEqualTo(NodeStatus.State.HALTED);
            assertThat(node.status().detail()).contains("ordering has forked");
            assertThat(node.monitor().metric("alarm.fork")).isPositive();
            assertThat(node.monitor().blames()).isEmpty();
            assertThat(client.evidenceOf(node)).hasAtLeastOneElementOfType(Evidence.Fork.class);
        });
    }

    @Test
    void aBranchThatStaysBelowTheLogsRaisesTheAlarmAndLeavesEvidence() {
        VoteCertificate finalization = rival.add(spendAgain).segment().finalization();
        layer.order(spend);
        layer.setOrdering(true);
        world.runFor(2000);

        world.links()
                .rewrite(sent -> sent.message() instanceof ChainMessage.Tip tip
                        ? new ChainMessage.Tip(tip.nonce(), rival.tip(), finalization, null)
                        : sent.message());
        world.runFor(5000);

        assertThat(winner.monitor().metric("alarm.fork")).isPositive();
        assertThat(client.evidenceOf(winner)).hasAtLeastOneElementOfType(Evidence.Fork.class);
    }

    @Test
    void fourLiarsWhoEchoBothBranchesGetOnlyOneSaved() {
        List<SimNode> misled = executors.subList(0, 4);
        List<SimNode> liars = executors.subList(4, 8);
        mislead(misled, spendAgain);
        for (SimNode liar : liars) {
            liar.markFaulty();
            misled.forEach(node -> world.links().inject(new SimMessage(liar, node, new Echoed(rival.tip()))));
        }
        world.runFor(1000);
        layer.order(spend);
        client.watch(loser, spendAgain);
        world.runFor(5000);

        assertThat(client.receipts()).isEmpty();
        assertThat(loser.status().detail()).contains("has the echoes of 8 executors, and saving needs 9");
        assertThat(client.receiptFrom(winner, spend).height())
                .isEqualTo(rival.tip().height());
    }

    @Test
    void executorsOnTheLosingBranchDropTheBlockThatTheyAppliedAndJoinTheOthers() {
        SimNetwork.Rule apart = mislead(executors.subList(0, 4), spendAgain);
        layer.order(spend);
        world.runFor(1000);

        apart.lift();
        layer.awaitReady();

        assertThat(client.receiptFrom(loser, spend).height())
                .isEqualTo(rival.tip().height());
        assertThat(client.balanceFrom(loser, 3, loser.height())).isEqualTo(TestGenesis.OPENING_BALANCE);
        assertThat(loser.monitor().metric("unfinished_blocks_dropped")).isEqualTo(1);
        world.runFor(1000);
        assertThat(loser.monitor().metric("alarm.fork")).isPositive();
        assertThat(client.evidenceOf(loser))
                .hasAtLeastOneElementOfType(Evidence.Fork.class)
                .hasAtLeastOneElementOfType(Evidence.ConflictingVotes.class);
    }

    /** The ledger goes back to its checkpoint in the same process, with the uses of the dropped block in its window. */
    @Test
    void aKeyThatOnlyTheLosingBranchUsedIsFreeAndOneFromBeforeTheForkIsTaken() {
        var payers = new Payers(layer);
        long sinceMillis = layer.chain.tip().timeMillis();
        layer.order(payers.note(Payers.BUSY, sinceMillis, 1));
        var branch = new RivalBranch(layer);
        SimNetwork.Rule apart = world.links()
                .drop(envelope -> envelope.from().equals(loser) && envelope.to().isIn(Layer.EXECUTION));
        branch.add(payers.note(Payers.BUSY, sinceMillis, 2)).showTo(List.of(loser));
        world.runFor(500);

        layer.order(payers.note(Payers.BUSY, sinceMillis, 1), payers.note(Payers.BUSY, sinceMillis, 2));
        world.runFor(1000);
        apart.lift();
        layer.setOrdering(true);
        layer.awaitReady();

        assertThat(loser.monitor().metric("unfinished_blocks_dropped")).isEqualTo(1);
        assertThat(new KeyLogClient(world, 1).all(loser, Payers.BUSY))
                .hasSize(2)
                .isEqualTo(payers.logged(Payers.BUSY));
    }

    @Test
    void aSealIsEnoughToLeaveTheLosingBranch() {
        SimNetwork.Rule apart = mislead(List.of(loser), spendAgain);
        world.links()
                .drop(envelope -> envelope.to().equals(loser)
                        && envelope.carries(Echoed.class)
                        && !envelope.from().equals(winner));
        layer.order(spend);
        layer.setOrdering(true);
        world.runFor(1000);

        apart.lift();
        layer.awaitReady();

        assertThat(client.receiptFrom(loser, spend).height())
                .isEqualTo(rival.tip().height());
    }

    /** One executor alone has logged and applied blocks that a recovery gave up, and gets that disk back later. */
    @ParameterizedTest
    @ValueSource(ints = {1000, 30_000})
    void aDiskWithGivenUpBlocksLeavesNothingOfThemInTheRootsTheIndexOrTheEvidence(int awayMillis) {
        rival.add(layer.transfer(4, 5, 1)).add(layer.transfer(4, 5, 2));
        SimNetwork.Rule apart = mislead(List.of(loser), spendAgain);
        world.runFor(5000);
        loser.disk().writeBack();
        loser.crash();
        apart.lift();
        layer.setLoad(20);
        layer.setOrdering(true);
        world.runFor(awayMillis);

        loser.start();
        layer.setLoad(0);
        layer.awaitReady();
        world.runFor(20_000);

        assertThat(loser.monitor().metric("snapshot.adopted") > 0).isEqualTo(awayMillis > 1000);
        assertThat(client.rootsOf(loser))
                .isNotEmpty()
                .allMatch(root -> root.statement()
                        .equals(layer.blockAt(root.statement().height()).attestation()));
        layer.setOrdering(false);
        world.runFor(1000);
        assertThat(feedOf(loser).blocks()).isNotEmpty().isEqualTo(feedOf(winner).blocks());
        assertThat(Stream.of(loser, winner).flatMap(node -> client.evidenceOf(node).stream()))
                .noneMatch(evidence -> loser.id().equals(evidence.accused()));
    }

    @Test
    void orderersThatGoOnFromBelowASavedBlockHaltTheLedgerAndUndoNothing() {
        rival.add(spendAgain).add();
        Receipt saved = client.receiptFrom(winner, orderedNow(spend));
        world.runFor(1000);

        rival.showTo(executors);
        world.runFor(5000);

        assertThat(executors)
                .allMatch(node -> node.status().state() == NodeStatus.State.HALTED && node.height() == saved.height());
        assertThat(client.evidenceOf(winner)).hasAtLeastOneElementOfType(Evidence.Fork.class);
        assertThat(client.receiptFrom(winner, spend).height()).isEqualTo(saved.height());
    }

    @Test
    void aBranchThatIsDatedInTheFutureIsNeverEchoedAndGivesWayToAnother() {
        rival.addAt(world.wallMillis() + 86_400_000).showTo(executors);
        world.runFor(10_000);
        assertThat(executors).allMatch(node -> node.status().detail().contains("dated in the future"));
        assertThat(winner.monitor().metric("log_height")).isEqualTo(rival.tip().height() - 1);

        layer.setOrdering(true);

        assertThat(client.receiptFrom(winner, orderedNow(layer.transfer(1, 2, 3)))
                        .height())
                .isEqualTo(rival.tip().height());
    }

    /**
     * This takes more than four faulty executors, or a disk of a release without logs from before a recovery. Two runs of one
     * network stand for the two chains.
     */
    @ParameterizedTest
    @CsvSource({"2000, true", "60000, true", "2000, false", "60000, false"})
    void anExecutorThatHasFinishedAnotherChainHalts(int laterMillis, boolean hasLog) {
        var other = ExecutionLayer.withThirteenExecutors();
        other.order(other.transfer(1, 2, 500));
        other.world.runFor(5000);
        other.executor(0).disk().writeBack();
        other.executor(0).crash();
        if (!hasLog) {
            BlockLogTest.removeLogAndMark(other.executor(0));
        }
        layer.setOrdering(true);
        world.runFor(laterMillis);
        loser.markFaulty();

        loser.rollBack(other.executor(0).snapshot());
        world.runFor(10);
        long read = client.sendRead(loser, LeafRange.of(1), 0);
        world.runFor(15_000);

        assertThat(client.answerTo(read)).isEmpty();
        assertThat(loser.status().state()).isEqualTo(NodeStatus.State.HALTED);
        assertThat(loser.status().detail()).contains("move its data folder aside");
        assertThat(winner.isReady()).isTrue();
        loser.restart();
        world.runFor(5000);
        assertThat(loser.status().state()).isEqualTo(NodeStatus.State.HALTED);
    }

    /** These executors alone log a rival block, and hear of no other until the rule is lifted. */
    private SimNetwork.Rule mislead(List<SimNode> misled, Transaction transaction) {
        SimNetwork.Rule apart = world.links()
                .drop(envelope -> envelope.from().isIn(Layer.EXECUTION)
                        && envelope.to().isIn(Layer.EXECUTION)
                        && misled.contains(envelope.from()) != misled.contains(envelope.to())
                        && !(envelope.message() instanceof Echoed(var block)
                                && !envelope.from().isHonest()
                                && block.equals(rival.tip())));
        rival.add(transaction).showTo(misled);
        SimNetwork.Rule withheld = world.links()
                .drop(envelope ->
                        misled.contains(envelope.to()) && envelope.from().isIn(Layer.ORDERING));
        return () -> {
            apart.lift();
            withheld.lift();
        };
    }

    private Transaction orderedNow(Transaction transaction) {
        layer.order(transaction);
        return transaction;
    }

    private FeedPage feedOf(SimNode executor) {
        client.puppet.forgetReceived();
        client.puppet.send(executor.id(), new ClientMessage.FeedRequest(1, 0, 0, 0, 0));
        world.runFor(2000);
        return client.puppet.received(ClientMessage.Feed.class).getFirst().page();
    }
}

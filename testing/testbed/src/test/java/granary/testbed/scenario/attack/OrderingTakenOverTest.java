package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.client.answer.Answer;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.List;
import org.junit.jupiter.api.Test;

/** More than a third of ordering is faulty, and the other two layers are honest. SECURITY.md makes these claims. */
class OrderingTakenOverTest {
    @Test
    void overAThirdCanStopTheLedgerAndClientsThenLearnNothing() {
        var ledger = new Takeover(NetworkSize.SMALL, Layer.ORDERING, 2);

        ledger.world.allowWaitsOf(120_000);
        assertThat(ledger.submit(ledger.client(0), ledger.transfer(0, 1, 5))).isInstanceOf(Answer.Unknown.class);
    }

    /** The faulty orderers run honest code twice, once on each side of a split that the attacker makes. */
    @Test
    void overAThirdThatAlsoSplitsTheNetworkCanForkButNotHaveTheSameMoneySpentTwice() {
        var ledger = new Takeover(NetworkSize.SMALL, Layer.ORDERING, 0);
        SimWorld world = ledger.world;
        List<SimNode> orderers = world.nodes(Layer.ORDERING);
        List<SimNode> executors = world.nodes(Layer.EXECUTION);
        SimClient<ClientMachine> leftClient = ledger.client(0);
        SimClient<ClientMachine> rightClient = ledger.client(0);
        List<SimProcess> left = List.of(
                orderers.get(0), orderers.get(1), orderers.get(2), executors.get(0), executors.get(1), leftClient);
        List<SimProcess> right = List.of(
                orderers.get(0).startTwin(),
                orderers.get(1).startTwin(),
                orderers.get(3),
                executors.get(2),
                executors.get(3),
                rightClient);
        world.links().partition(left, right);
        // Storage follows the left. Each side is shown only the acknowledgements that suit the attacker.
        world.links()
                .drop(envelope -> right.contains(envelope.from())
                        && envelope.from().isIn(Layer.ORDERING)
                        && envelope.to().isIn(Layer.STORAGE));
        var toRight =
                world.links().drop(envelope -> envelope.carries(Acknowledged.class) && right.contains(envelope.to()));
        world.allowWaitsOf(120_000);
        world.runFor(3000);

        Answer first = ledger.submit(leftClient, ledger.transfer(0, 1, TestGenesis.OPENING_BALANCE));
        world.runFor(TestGenesis.SHORT_TIMING.batchLifetimeMillis());
        toRight.lift();
        Answer second = ledger.submit(rightClient, ledger.transfer(0, 2, TestGenesis.OPENING_BALANCE));

        assertThat(List.of(first, second)).allMatch(Answer.Unknown.class::isInstance);
        assertThat(orderers.subList(2, 4)).as("both sides finalize").allMatch(orderer -> orderer.height() > 20);
    }

    @Test
    void notEvenAllOfItCanMakeExecutorsWaitForABatchThatNobodyHolds() {
        var ledger = new Takeover(NetworkSize.SMALL, Layer.ORDERING, 4);
        long nowMillis = ledger.world.wallMillis() + 1;
        var phantom = new BatchHeader(NodeId.storage(0), 500, 1, Hash.ZERO, nowMillis, nowMillis + 1000);
        var unsigned = new SignedHeader(
                phantom, ledger.keys.identity(NodeId.ordering(0)).sign(SignedHeader.cut(phantom.id())));

        finalizeFirstBlock(ledger, nowMillis, new AvailabilityCertificate(List.of(unsigned), List.of(), List.of()));

        ledger.world.runUntil(
                () -> ledger.honestNodes(Layer.EXECUTION).stream().allMatch(executor -> executor.height() == 1));
        assertThat(ledger.figure(Layer.EXECUTION, "alarm.uncertified_batch")).isEqualTo(4);
        assertThat(ledger.figure(Layer.EXECUTION, "results")).isZero();
    }

    @Test
    void aQuorumThatPushesLedgerTimeAheadStopsTheLedgerAndExpiresNothing() {
        var ledger = new Takeover(NetworkSize.SMALL, Layer.ORDERING, 4);

        finalizeFirstBlock(ledger, ledger.world.wallMillis() + 86_400_000, AvailabilityCertificate.EMPTY);

        ledger.world.allowWaitsOf(120_000);
        assertThat(ledger.submit(ledger.client(0), ledger.transfer(0, 1, 5))).isInstanceOf(Answer.Unknown.class);
    }

    private static void finalizeFirstBlock(Takeover ledger, long timeMillis, AvailabilityCertificate named) {
        Block block = Block.after(BlockHeader.first(ledger.keys.genesis()), 1, timeMillis, named, Reservations.FULL);
        Vote vote = Vote.toFinalize(1, block.digest());
        var finalization = new VoteCertificate(vote, ledger.keys.quorum(Layer.ORDERING, vote));
        var blocks = new Blocks(new ChainSegment(List.of(block), List.of(), finalization));
        for (ScriptedMachine orderer : ledger.puppets) {
            orderer.on(
                    TipRequest.class,
                    (peer, request) ->
                            orderer.send(peer, new Tip(request.nonce(), block.header(), finalization, null)));
            orderer.on(BlocksRequest.class, (peer, _) -> orderer.send(peer, blocks));
        }
    }
}

package granary.testbed.sim.epochs;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.chain.OrderingTable;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.MembershipMessage;
import granary.protocol.port.Writes;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimRecovery;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** True blocks under a true proof, which is not the one that an honest node would give, cost no more than silence (B2002). */
class OddProofsTest {
    private final Simulation ledger = Boundaries.running(1, NetworkSize.SMALL);
    private final SimWorld world = ledger.world();

    @ParameterizedTest(name = "the bridge leads to {0}")
    @ValueSource(strings = {"the block itself", "an older block"})
    void anExecutorThatReturnsToAnOpeningBlockSignsItsEcho(String bridgedTo) {
        SimNode away = ledger.execution().getFirst();
        SimNode liar = ledger.execution().getLast();
        var older = new ArrayList<ChainSegment>();
        world.links().rewrite(sent -> {
            if (sent.message() instanceof ChainMessage.Blocks(ChainSegment segment)) {
                older.add(segment);
            }
            return sent.message();
        });
        away.crash();
        world.runFor(30_000);
        liar.markFaulty();
        world.links()
                .drop(sent -> sent.from().equals(liar)
                        && sent.message() instanceof MembershipMessage.Notice notice
                        && notice.echo() != null);
        world.links()
                .drop(sent -> sent.to().equals(liar)
                        && sent.message() instanceof MembershipMessage.Notice notice
                        && notice.echo() != null);
        SimAmendment amendment = new SimAmendment(world).begin();
        world.runFor(5000);
        assertThat(amendment.isEnacted()).isFalse();
        var odd = new ArrayList<SimProcess>();
        world.links().rewrite(sent -> {
            if (!(sent.message() instanceof ChainMessage.Ancestors(ChainSegment whole)) || !odd.isEmpty()) {
                return sent.message();
            }
            odd.add(sent.to());
            ChainSegment proof = bridgedTo.equals("the block itself") ? whole : older.getFirst();
            return new ChainMessage.Ancestors(
                    new ChainSegment(whole.blocks(), List.of(proof.finalized()), proof.finalization()));
        });
        SimNetwork.Rule onlyAncestors =
                world.links().drop(sent -> sent.to().equals(away) && sent.carries(ChainMessage.Blocks.class));

        away.start();
        world.runUntil(amendment::isEnacted);

        assertThat(odd).containsExactly(away);
        onlyAncestors.lift();
        Boundaries.saveInNewestEpoch(ledger);
    }

    @Test
    void anExecutorThatWasGivenTheLastBlockUnderABridgeReportsOnIt() {
        SimNode lagging = ledger.execution().getFirst();
        ledger.checkers().chain().allowRecoveries();
        lagging.crash();
        ledger.save(ledger.transfer(0, 1, 5));
        var withheld = new ArrayList<ChainSegment>();
        SimNetwork.Rule cut = world.links()
                .drop(sent -> ledger.ordering().contains(sent.from())
                        && ledger.execution().contains(sent.to())
                        && sent.message() instanceof ChainMessage.Blocks(ChainSegment segment)
                        && withheld.add(segment));
        world.runFor(2000);
        ledger.ordering().forEach(SimNode::wipe);
        cut.lift();
        var bridged = new ArrayList<BlockHeader>();
        SimNetwork.Rule lie = world.links().rewrite(sent -> {
            if (!(sent.to().equals(lagging) && sent.message() instanceof ChainMessage.Blocks(ChainSegment whole))) {
                return sent.message();
            }
            ChainSegment next = withheld.getLast();
            bridged.add(whole.last());
            return new ChainMessage.Blocks(new ChainSegment(
                    whole.blocks(), next.blocks().stream().map(Block::header).toList(), next.finalization()));
        });
        lagging.start();
        world.runUntil(() -> !bridged.isEmpty());
        lie.lift();
        world.runFor(1000);
        ledger.execution().getLast().crash();

        Block opening = new SimRecovery(world, 1).carryOut(false);

        assertThat(opening.header().follows(bridged.getFirst())).isTrue();
        Boundaries.saveInNewestEpoch(ledger);
    }

    /** Repair, and peers that leave them out, may cost a node any finalization but that of its last block. */
    @Test
    void historyIsServedAcrossEpochsWithoutItsFinalizations() {
        new SimAmendment(world).enact();
        long height = Boundaries.saveInNewestEpoch(ledger).height();
        world.runFor(3000);
        for (SimNode orderer : ledger.ordering()) {
            orderer.crash();
            orderer.disk()
                    .tamper(new Writes()
                            .deleteRange(OrderingTable.FINALIZATIONS.key(0), OrderingTable.FINALIZATIONS.key(height)));
            orderer.start();
        }

        Boundaries.replayFromGenesis(ledger);

        assertThat(ledger.execution()).allMatch(executor -> executor.height() > height);
    }
}

package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Disk;
import granary.protocol.recovery.RecoveryPlan;
import granary.storage.store.BatchKey;
import granary.storage.store.StorageTable;
import granary.testbed.byzantine.ordering.ForkingOrdering;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimRecovery;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.check.OneChain;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.Workload;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A holder has followed blocks that a recovery gives up. */
class HolderAboveTheBaseTest {
    private enum Trouble {
        RESTARTED,
        LACKS_A_PIECE,
        ON_ANOTHER_BRANCH
    }

    private final Simulation ledger = Simulation.small(1);
    private final SimWorld world = ledger.world();
    private final SimNode holder = ledger.storage().getLast();

    @ParameterizedTest
    @EnumSource
    void itFollowsAgainFromASealedBlockAndGetsEveryPiece(Trouble trouble) {
        ledger.checkers().chain().allowRecoveries();
        world.allowWaitsOf(120_000);
        Workload load = new Workload(ledger).start(30);
        world.runUntil(() -> holder.height() > 300);
        SimNetwork.Rule noPieces = world.links()
                .drop(sent -> trouble == Trouble.LACKS_A_PIECE
                        && sent.to().equals(holder)
                        && (sent.carries(StorageMessage.Store.class)
                                || sent.carries(StorageMessage.PiecesAnswer.class)));
        world.runUntil(() -> holder.height() > 560);
        load.stop();
        load.finish();
        assertThat(holder.monitor().metric("pieces_missing") > 0).isEqualTo(trouble == Trouble.LACKS_A_PIECE);
        SimRecovery recovery = trouble == Trouble.ON_ANOTHER_BRANCH ? afterAFork() : new SimRecovery(world, 1);
        RecoveryPlan plan = recovery.gather(false).orElseThrow();
        world.runUntil(() -> holder.height() > plan.adoption().block().height());
        if (trouble == Trouble.RESTARTED) {
            holder.disk().writeBack();
            holder.crash();
        }
        var asked = new TreeSet<Long>();
        world.links().rewrite(sent -> {
            if (sent.from().equals(holder) && sent.message() instanceof BlocksRequest(long height)) {
                asked.add(height);
            }
            return sent.message();
        });

        recovery.enact(plan);
        ledger.start();
        world.runUntil(() -> holder.epoch().number() == 1);
        noPieces.lift();
        ledger.save(ledger.transfer(0, 1, 5));
        ledger.awaitReady();
        world.pollUntil(
                () -> "the holder to be complete", () -> holder.membership().complete());

        assertThat(asked.first()).isGreaterThan(trouble == Trouble.LACKS_A_PIECE ? 256 : 512);
        OneChain chain = ledger.checkers().chain();
        Disk disk = holder.disk().inspect();
        assertThat(LongStream.range(1, plan.adoption().block().height())
                        .mapToObj(chain::block)
                        .flatMap(block -> block.batches().stream()))
                .isNotEmpty()
                .allMatch(batch -> disk.get(StorageTable.PIECES.key(BatchKey.of(batch))) != null);
    }

    private SimRecovery afterAFork() {
        ForkingOrdering ordering = ledger.takeOverOrdering(ForkingOrdering.Growth.LAWFUL);
        ForkingOrdering.Branch first = ordering.branches().getFirst();
        ordering.show(holder.id(), ordering.fork(first, first.tip().height(), ForkingOrdering.Growth.LAWFUL));
        world.runFor(3000);
        return new SimRecovery(
                world,
                1,
                ledger.replacing(world.epoch().ordering().nodes()).begin().signed());
    }
}

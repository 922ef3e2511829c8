package granary.testbed.sim.epochs;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Role;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** The steps that scenarios with a change of epoch share. */
final class Boundaries {
    /** No transfer waits longer than this at a boundary. */
    static final long PROMISED_WAIT_MILLIS = 2000;

    /** Newcomers catch up, and holders fill their gaps, in about a third of this. */
    private static final long CHANGE_MILLIS = 30_000;

    private Boundaries() {}

    /** Returns a ready ledger that has saved a few transfers. */
    static Simulation running(long seed, NetworkSize size) {
        var ledger = new Simulation(
                        seed,
                        new TestGenesis(
                                size,
                                TestGenesis.SHORT_TIMING,
                                Collections.nCopies(TestGenesis.ACCOUNTS, TestGenesis.OPENING_BALANCE)))
                .start()
                .awaitReady();
        ledger.world().allowWaitsOf(CHANGE_MILLIS);
        for (int from = 0; from < TestGenesis.MEMBERS; from++) {
            ledger.save(ledger.transfer(from, from + 1, 1));
        }
        return ledger;
    }

    static List<NodeId> everySeat(Simulation ledger) {
        return ledger.world().epoch().terms().seated();
    }

    /** Returns f seats of each layer. Successive rounds go through all the seats. */
    static List<NodeId> thirdOfEachLayer(Simulation ledger, int round) {
        return ledger.world().epoch().terms().committees().stream()
                .flatMap(committee -> IntStream.range(0, committee.faults())
                        .mapToObj(i -> committee.node((round * committee.faults() + i) % committee.size())))
                .toList();
    }

    /** Waits until the honest leavers say that they have retired, and then deletes the disks of all the leavers. */
    static void deleteLeavers(Simulation ledger, SimAmendment enacted) {
        List<SimNode> leavers = enacted.leavers();
        ledger.world()
                .pollUntil(
                        () -> "the leavers to retire",
                        () -> leavers.stream().allMatch(node -> node.role() == Role.RETIRED || !node.isHonest()));
        leavers.forEach(node -> node.replaceDisk(SimDisk.Copy.EMPTY));
    }

    static Answer.Saved saveInNewestEpoch(Simulation ledger) {
        Answer.Saved saved = ledger.save(ledger.transfer(0, 1, 1));
        assertThat(saved.height()).isGreaterThan(ledger.world().epoch().start().height());
        return saved;
    }

    /** Wipes every executor, so that the next receipt needs every block and every batch since genesis. */
    static void replayFromGenesis(Simulation ledger) {
        ledger.execution().forEach(SimNode::wipe);
        ledger.awaitReady();
        saveInNewestEpoch(ledger);
    }

    static long total(Collection<SimNode> nodes, String metric) {
        return nodes.stream().mapToLong(node -> node.monitor().metric(metric)).sum();
    }
}

package granary.execution.supply;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage.WantForwarding;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimWorld;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ForwarderChoiceTest {
    private static final int COUNT = 24;

    private final SimWorld world = new SimWorld(1, new NetworkSize(4, 60, 4));
    private final ScriptedMachine executor = world.scripted(NodeId.execution(0));
    private final ForwarderChoice choice = new ForwarderChoice(world.genesis(), executor.host(), 0, COUNT);
    private final NavigableSet<NodeId> asked = new TreeSet<>();
    private long batches;

    @BeforeEach
    void linkTheHolders() {
        for (NodeId holder : world.genesis().storage().nodes()) {
            world.scripted(holder).on(WantForwarding.class, (_, message) -> {
                var _ = message.wanted() ? asked.add(holder) : asked.remove(holder);
            });
        }
        world.runFor(1000);
        rounds(4, asked);
    }

    @Test
    void batchesThatFewForwardedCostNobodyItsSeat() {
        var before = Set.copyOf(asked);

        rounds(4, firstAsked(8));

        assertThat(asked).hasSize(COUNT).isEqualTo(before);
    }

    @Test
    void aSilentMajorityIsReplacedInTheEnd() {
        Set<NodeId> silent = firstAsked(20);

        rounds(12, allBut(silent));

        assertThat(asked).hasSize(COUNT).doesNotContainAnyElementsOf(silent);
    }

    @Test
    void holdersThatSentNothingAreTriedAfterThoseThatFailedOnce() {
        var withholding = new TreeSet<>(world.genesis().storage().nodes().subList(0, 20));
        for (int turn = 0; turn < 40; turn++) {
            var failing = new TreeSet<>(withholding);
            asked.stream()
                    .filter(holder -> !withholding.contains(holder))
                    .findFirst()
                    .ifPresent(failing::add);
            rounds(1, allBut(failing));
            rounds(5, allBut(withholding));

            assertThat(turn < 25 || asked.stream().noneMatch(withholding::contains))
                    .isTrue();
        }
    }

    private Set<NodeId> firstAsked(int holders) {
        return new TreeSet<>(asked.stream().limit(holders).toList());
    }

    private Set<NodeId> allBut(Set<NodeId> holders) {
        var others = new TreeSet<>(world.genesis().storage().nodes());
        others.removeAll(holders);
        return others;
    }

    /** In each round five batches are ordered, which those of these holders have forwarded that were asked to. */
    private void rounds(int count, Set<NodeId> forwarding) {
        for (int round = 0; round < count; round++) {
            for (int inRound = 0; inRound < 5; inRound++) {
                var batch = new Hash(++batches, 0, 0, 0);
                asked.stream().filter(forwarding::contains).forEach(holder -> choice.onPiece(holder, batch));
                choice.onOrdered(batch);
            }
            choice.review(Set.of(), List.of());
            world.runFor(250);
        }
    }
}

package granary.testbed.sim.epochs;

import static granary.testbed.sim.epochs.Boundaries.deleteLeavers;
import static granary.testbed.sim.epochs.Boundaries.replayFromGenesis;
import static granary.testbed.sim.epochs.Boundaries.running;
import static granary.testbed.sim.epochs.Boundaries.total;
import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.batch.Piece;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Role;
import granary.protocol.message.StorageMessage;
import granary.storage.StorageNode;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import granary.testkit.Slow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A storage seat's pieces pass from its leaver to its newcomer, and no batch is lost on the way. */
class PieceHandoverTest {
    private static final NodeId SEAT = NodeId.storage(3);

    @Test
    void aNewcomerCopiesItsPiecesAndOwesNone() {
        Simulation ledger = running(1, NetworkSize.SMALL);

        SimAmendment amendment = ledger.replacing(List.of(SEAT)).enact();
        deleteLeavers(ledger, amendment);

        List<SimNode> newcomer = amendment.newcomers();
        assertThat(total(newcomer, "pieces_copied")).isPositive().isEqualTo(total(newcomer, "pieces_repaired"));
        assertThat(total(newcomer, "losses")).as("only its empty disk").isEqualTo(1);
    }

    @ParameterizedTest(name = "crowded: {0}, and each piece takes {1} ms")
    @CsvSource({"true, 1500, true", "false, 1500, false", "true, 60000, false"})
    void onACrowdedMachineANewcomerWaitsForASlowPredecessorButNotForEver(boolean crowded, long millis, boolean copies) {
        Simulation ledger = running(1, NetworkSize.SMALL);
        SimNode slow = ledger.world().node(SEAT);
        SimAmendment amendment = ledger.replacing(List.of(SEAT));
        SimNode newcomer = amendment.newcomers().getFirst();
        newcomer.setCrowded(crowded);
        ledger.world()
                .links()
                .delay(sent -> sent.from().equals(slow)
                                && sent.to().equals(newcomer)
                                && sent.carries(StorageMessage.PiecesAnswer.class)
                        ? millis
                        : 0);

        amendment.enact();
        ledger.awaitReady();

        assertThat(newcomer.monitor().metric("pieces_repaired")).isPositive();
        assertThat(newcomer.monitor().metric("pieces_copied") > 0).isEqualTo(copies);
    }

    @Test
    void aNewcomerRebuildsWhatADeadHolderHad() {
        Simulation ledger = running(2, NetworkSize.SMALL);
        ledger.world().node(SEAT).crash();

        SimNode newcomer = ledger.replacing(List.of(SEAT)).enact().newcomers().getFirst();
        ledger.awaitReady();

        assertThat(newcomer.machine(StorageNode.class).isComplete()).isTrue();
        assertThat(newcomer.monitor().metric("pieces_copied")).isZero();
        assertThat(newcomer.monitor().metric("pieces_repaired")).isPositive();
    }

    @Test
    void aNewcomerKeepsNoFalsePieceOfItsPredecessor() {
        Simulation ledger = running(3, NetworkSize.SMALL);
        SimNode liar = ledger.world().node(SEAT);
        liar.markFaulty();
        ledger.world()
                .links()
                .rewrite(sent -> sent.from().equals(liar)
                                && sent.message() instanceof StorageMessage.Pieces(var batch, var pieces, int _)
                        ? new StorageMessage.Pieces(
                                batch,
                                pieces.stream()
                                        .map(PieceHandoverTest::falsified)
                                        .toList())
                        : sent.message());

        SimNode newcomer = ledger.replacing(List.of(SEAT)).enact().newcomers().getFirst();
        ledger.awaitReady();

        assertThat(newcomer.machine(StorageNode.class).isComplete()).isTrue();
        assertThat(newcomer.monitor().metric("pieces_copied")).isZero();
    }

    @Test
    @Slow
    void aBatchOutlivesTheLeavingOfOneOfExactlyTwentyHonestHolders() {
        Simulation ledger = running(4, new NetworkSize(4, 60, 4));
        SimWorld world = ledger.world();
        List<SimNode> liars = ledger.storage().subList(20, 40);
        List<SimNode> passedOver = ledger.storage().subList(40, 60);
        liars.forEach(SimNode::markFaulty);
        SimNetwork.Rule bareQuorum = world.links()
                .drop(sent -> passedOver.contains(sent.to()) && sent.message() instanceof StorageMessage.Store);
        SimNetwork.Rule noRepair = world.links()
                .drop(sent -> sent.to().isIn(Layer.STORAGE) && sent.message() instanceof StorageMessage.PiecesAnswer);
        world.links()
                .drop(sent -> liars.contains(sent.from()) && sent.message() instanceof StorageMessage.PiecesAnswer);
        Answer.Saved saved = ledger.save(ledger.transfer(0, 1, 5));
        assertThat(ledger.signersOf(saved).filter(SimNode::isHonest))
                .hasSize(20)
                .contains(world.node(SEAT));
        bareQuorum.lift();

        SimAmendment amendment = ledger.replacing(List.of(SEAT)).enact();
        ledger.execution().forEach(SimNode::wipe);
        ledger.awaitReady(ledger.execution());

        assertThat(amendment.leavers().getFirst().role())
                .as("the twentieth piece came from it")
                .isEqualTo(Role.LEAVER);
        noRepair.lift();
        deleteLeavers(ledger, amendment);
        replayFromGenesis(ledger);
    }

    @Test
    void newcomersThatDieBeforeTheyHoldAnythingAreReplacedFromTheLeavers() {
        Simulation ledger = running(5, NetworkSize.SMALL);
        SimWorld world = ledger.world();
        List<NodeId> seats = world.epoch().storage().nodes().subList(0, 3);
        SimAmendment doomed = ledger.replacing(seats);
        List<SimNode> dying = doomed.newcomers();
        world.links().drop(sent -> dying.contains(sent.to()) && sent.message() instanceof StorageMessage.PiecesAnswer);
        doomed.enact();
        dying.forEach(SimNode::crash);
        world.runFor(2000);
        assertThat(doomed.leavers()).allMatch(node -> node.role() == Role.LEAVER);

        ledger.replacing(seats).enact();

        deleteLeavers(ledger, doomed);
        replayFromGenesis(ledger);
    }

    private static Piece falsified(Piece piece) {
        byte[] data = piece.data().array().clone();
        data[0] ^= 1;
        return new Piece(piece.index(), Bytes.wrap(data), piece.path());
    }
}

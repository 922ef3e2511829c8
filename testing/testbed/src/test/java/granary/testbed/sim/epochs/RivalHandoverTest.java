package granary.testbed.sim.epochs;

import static granary.testbed.sim.epochs.Boundaries.running;
import static granary.testbed.sim.epochs.Boundaries.saveInNewestEpoch;
import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.client.answer.Answer;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Handover;
import granary.protocol.chain.OpeningEcho;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Layer;
import granary.protocol.membership.Directory;
import granary.protocol.message.DirectoryContents;
import granary.protocol.message.MembershipMessage.DirectoryPage;
import granary.protocol.message.NodeStatus;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** B2523. A thief of the first epoch's keys has put the true charter into another opening block, above or below the true one. */
class RivalHandoverTest {
    private final Simulation ledger = running(1, NetworkSize.SMALL);
    private final SimWorld world = ledger.world();

    @ParameterizedTest
    @ValueSource(longs = {1_000_000, -1})
    void aClientThatTookItComesToTheTrueOneAndPays(long lift) {
        enact();
        Directory rival = rival(lift);
        SimClient<ClientMachine> client = world.startClient(
                0,
                rival,
                host -> new ClientMachine(rival.verifier(), 0, world.keys().memberSigner(0), host));
        // Until it knows better, it blames honest executors.
        client.markFaulty();
        // Such a call takes its floor from the false opening block.
        var deaf = world.links().drop(sent -> sent.to().equals(client) && sent.message() instanceof DirectoryPage);
        var floor = new CompletableFuture<Optional<Long>>();
        client.run(() -> client.machine().raiseFloorToPresent(Simulation.TIMEOUT_MILLIS, floor::complete));
        assertThat(ledger.await(floor).orElseThrow())
                .isGreaterThan(rival.epoch().start().height());
        deaf.lift();

        var answer = new CompletableFuture<Answer>();
        client.run(
                () -> client.machine().submit(ledger.transfer(0, 1, 1), Simulation.TIMEOUT_MILLIS, answer::complete));

        assertThat(ledger.await(answer)).isInstanceOf(Answer.Settled.class);
        world.runUntil(() -> client.roster()
                .directory()
                .verifier()
                .opening()
                .equals(world.verifier().opening()));
        assertThat(client.machine().floor())
                .isLessThanOrEqualTo(saveInNewestEpoch(ledger).height());
    }

    @ParameterizedTest
    @CsvSource({
        "STORAGE, 1000000, false",
        "STORAGE, -1, false",
        "STORAGE, 1000000, true",
        "ORDERING, 1000000, false",
        "ORDERING, -1, false",
        "EXECUTION, 1000000, false",
        "EXECUTION, -1, false"
    })
    void aNodeThatTookItSaysSoAndBlamesNobody(Layer layer, long lift, boolean isFurtherEpoch) {
        SimNode victim = world.nodes(layer).getFirst();
        victim.crash();
        enact();
        victim.replaceDirectory(rival(lift));
        victim.markFaulty();
        if (isFurtherEpoch) {
            enact();
        }

        victim.start();

        world.runUntil(() -> victim.status().detail().contains("false handover"));
        assertThat(victim.status().state()).isEqualTo(NodeStatus.State.HALTED);
        var blames = victim.monitor().blames().toString();
        world.runFor(3000);
        assertThat(victim.monitor().blames()).hasToString(blames);
        saveInNewestEpoch(ledger);
        assertThat(world.nodes().stream().filter(node -> !node.equals(victim))).allMatch(SimNode::isReady);
    }

    private void enact() {
        ledger.replacing(List.of()).enact();
        saveInNewestEpoch(ledger);
    }

    private Directory rival(long lift) {
        Handover real = world.verifier().handovers().getFirst();
        var parent = new BlockHeader(
                real.header().parentView(), real.header().height() + lift - 1, 1, Hash.ZERO, 1, Hash.ZERO);
        Block block = Block.openingAfter(parent, real.header().timeMillis(), real.amendment(), Reservations.FULL);
        Vote vote = Vote.toFinalize(parent.view() + 1, block.digest());
        CommitteeSignatures echoes = CommitteeSignatures.NONE;
        for (SimNode executor : ledger.execution()) {
            echoes = echoes.with(executor.id().index(), executor.identity().sign(OpeningEcho.of(block.header())));
        }
        var handover =
                new Handover(block, new VoteCertificate(vote, world.keys().quorum(Layer.ORDERING, vote)), echoes);
        return Directory.of(world.keys().verifier()).with(new DirectoryContents(List.of(handover), null, List.of()));
    }
}

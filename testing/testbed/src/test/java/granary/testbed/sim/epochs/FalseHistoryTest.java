package granary.testbed.sim.epochs;

import static granary.testbed.sim.epochs.Boundaries.deleteLeavers;
import static granary.testbed.sim.epochs.Boundaries.everySeat;
import static granary.testbed.sim.epochs.Boundaries.running;
import static granary.testbed.sim.epochs.Boundaries.saveInNewestEpoch;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Role;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.StorageMessage;
import granary.protocol.state.Attestation;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A thief has every key of the first epoch, which has ended, and tries to lead the nodes that follow the chain astray. */
class FalseHistoryTest {
    private final Simulation ledger = running(1, NetworkSize.SMALL);
    private final SimWorld world = ledger.world();

    @ParameterizedTest
    @EnumSource(
            value = Layer.class,
            names = {"STORAGE", "EXECUTION"})
    void aNodeWithAnEmptyDiskTakesNoFalseChainOfTheEndedEpoch(Layer layer) {
        deleteLeavers(ledger, ledger.replacing(everySeat(ledger)).enact());
        SimNode victim = world.nodes(layer).getLast();
        ChainSegment forged = falseChain(0, 2, 1);
        assertThat(world.verifier().ordering().segment(forged).holds()).isTrue();
        var told = new ArrayList<SimMessage>();
        // Every source lies at first, so the test does not depend on which one is asked.
        SimNetwork.Rule lying = world.links().rewrite(sent -> {
            if (sent.to().equals(victim) && sent.message() instanceof ChainMessage.Blocks) {
                told.add(sent);
                return new ChainMessage.Blocks(forged);
            }
            return sent.message();
        });
        SimNetwork.Rule fromOrderersOnly = world.links()
                .drop(sent -> sent.to().isIn(Layer.EXECUTION) && sent.message() instanceof ChainMessage.BlocksRequest);
        ledger.ordering().forEach(SimNode::markFaulty);

        victim.wipe();

        assertThat(world.reaches(() -> victim.height() > 0 || victim.monitor().metric("log_height") == 2, 1000))
                .isFalse();
        assertThat(told).isNotEmpty();
        lying.lift();
        fromOrderersOnly.lift();
        ledger.awaitReady();
        assertThat(victim.monitor().metric("alarm.fork")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"STORAGE, 1, 1", "STORAGE, 200, 1", "STORAGE, 1, 86400000", "EXECUTION, 1, 1", "EXECUTION, 200, 1"})
    void aNodeThatWasMisledBeforeItHadTheHandoverReturnsToTheTrueChain(Layer layer, int falseBlocks, long gapMillis) {
        SimNode victim = world.nodes(layer).getLast();

        SimNetwork.Rule unaware = world.links().drop(sent -> sent.to().equals(victim));
        world.runFor(3000);
        ChainSegment forged = falseChain(
                layer == Layer.STORAGE ? victim.height() : victim.monitor().metric("log_height"),
                falseBlocks,
                gapMillis);
        SimAmendment amendment =
                ledger.replacing(world.epoch().ordering().nodes()).enact();
        saveInNewestEpoch(ledger);
        List<SimNode> stolen = amendment.leavers();
        world.pollUntil(() -> "retirements", () -> stolen.stream().allMatch(node -> node.role() == Role.RETIRED));
        var lie = new ChainMessage.Blocks(forged);
        SimNetwork.Rule stillUnaware = world.links()
                .drop(sent -> sent.to().equals(victim) && !sent.message().equals(lie));
        unaware.lift();
        stolen.forEach(SimNode::markFaulty);
        stolen.forEach(thief -> world.links().inject(new SimMessage(thief, victim, lie, 0)));
        world.runUntil(() -> Math.max(victim.height(), victim.monitor().metric("log_height"))
                == forged.last().height());

        stillUnaware.lift();

        world.pollUntil(
                () -> victim + " to be complete",
                () -> victim.epoch().number() == 1 && victim.membership().complete());
        ledger.awaitReady();
        world.nodes(layer).get(2).crash();
        saveInNewestEpoch(ledger);
    }

    @Test
    void aLyingExecutorRaisesNoAlarmWithABlockOfTheEndedEpoch() {
        world.runFor(3000);
        ChainSegment forged = falseChain(2, 1, 1);
        ledger.replacing(world.epoch().ordering().nodes()).enact();
        saveInNewestEpoch(ledger);
        SimNode liar = ledger.execution().getFirst();
        SimNode victim = ledger.execution().getLast();
        liar.markFaulty();
        long view = world.epoch().openingView() + 2;
        var echo = new ExecutionMessage.Echoed(
                new BlockHeader(view, forged.last().height(), view - 1, Hash.ZERO, 1, Hash.ZERO));
        var told = new ArrayList<SimMessage>();
        world.links().rewrite(sent -> {
            if (sent.from().equals(liar) && sent.message() instanceof ChainMessage.Ancestors) {
                told.add(sent);
                return new ChainMessage.Ancestors(forged);
            }
            return sent.from().equals(liar) && sent.message() instanceof ExecutionMessage.Echoed
                    ? echo
                    : sent.message();
        });

        liar.restart();
        victim.restart();
        world.runFor(5000);

        assertThat(told).anyMatch(sent -> sent.to().equals(victim));
        assertThat(ledger.execution()).noneMatch(node -> node.monitor().metric("alarm.fork") > 0);
    }

    @Test
    void anExecutorThatRetiredKeysOutvotedGoesOnOnceItHasTheHandover() {
        SimNode victim = ledger.execution().getLast();
        List<SimNode> stolen = List.copyOf(ledger.execution().subList(0, 2));
        // Once the victim has checked a true attestation, a false one of that signer and height only convicts the
        // signer.
        SimNetwork.Rule unheard = world.links()
                .drop(sent -> sent.to().equals(victim)
                        && stolen.contains(sent.from())
                        && sent.carries(ExecutionMessage.Attested.class));
        ledger.save(ledger.transfer(0, 1, 1));
        world.runFor(50);
        SimNetwork.Rule unaware = world.links().drop(sent -> sent.to().equals(victim));
        unheard.lift();
        world.runFor(3000);
        BlockHeader last = ledger.checkers().chain().header(victim.height());
        var falseRoot = new Attestation(last.height(), last.digest(), last.timeMillis(), Hash.ZERO, Hash.ZERO);
        List<SimMessage> lies = stolen.stream()
                .map(thief -> new SimMessage(
                        thief,
                        victim,
                        new ExecutionMessage.Attested(thief.identity().signed(falseRoot)),
                        0))
                .toList();
        ledger.replacing(stolen.stream().map(SimNode::id).toList()).enact();
        saveInNewestEpoch(ledger);
        SimNetwork.Rule stillUnaware = world.links()
                .drop(sent -> sent.to().equals(victim)
                        && lies.stream().noneMatch(lie -> lie.message().equals(sent.message())));
        unaware.lift();
        stolen.forEach(SimNode::markFaulty);
        lies.forEach(world.links()::inject);
        world.runUntil(() -> victim.status().state() == NodeStatus.State.HALTED);

        stillUnaware.lift();

        world.pollUntil(
                () -> "readiness of " + victim.status(), () -> victim.epoch().number() == 1 && victim.isReady());
        ledger.execution().get(2).crash();
        saveInNewestEpoch(ledger);
    }

    /** The block is of that epoch, and so far above the victim's last. Nobody has its contents. */
    @ParameterizedTest
    @CsvSource({"3, 0, 0", "2, 0, 1", "2, 0, 15", "2, 0, 1000000", "2, 1, 1000000", "3, 5, 1000000"})
    void anExecutorToWhichRetiredKeysConfirmedAFalseBlockGoesOnOnceItHasTheHandover(
            int keys, long epoch, long blocksAbove) {
        SimNode victim = ledger.execution().getLast();
        List<SimNode> stolen = List.copyOf(ledger.execution().subList(0, keys));
        SimNetwork.Rule unaware = world.links().drop(sent -> sent.to().equals(victim));
        world.runFor(3000);
        BlockHeader last = ledger.checkers().chain().header(victim.height());
        long view = Epoch.openingViewOf(epoch) + last.view() + 1;
        long height = last.height() + blocksAbove;
        var forged = new BlockHeader(view, height, view - 1, Hash.ZERO, last.timeMillis() + 1, Hash.ZERO);
        var root = new Attestation(height, forged.digest(), forged.timeMillis(), Hash.ZERO, Hash.ZERO);
        List<SimMessage> lies = stolen.stream()
                .flatMap(thief -> Stream.of(
                                new ExecutionMessage.Echoed(forged),
                                new ExecutionMessage.Attested(thief.identity().signed(root)))
                        .map(lie -> new SimMessage(thief, victim, lie, 0)))
                .toList();
        ledger.replacing(stolen.stream().map(SimNode::id).toList()).enact();
        saveInNewestEpoch(ledger);
        SimNetwork.Rule stillUnaware = world.links()
                .drop(sent -> sent.to().equals(victim)
                        && lies.stream().noneMatch(lie -> lie.message().equals(sent.message())));
        unaware.lift();
        stolen.forEach(SimNode::markFaulty);
        for (SimMessage lie : lies) {
            world.links().inject(lie);
            world.runFor(200);
        }

        stillUnaware.lift();

        world.pollUntil(
                () -> "readiness of " + victim.status(), () -> victim.epoch().number() == 1 && victim.isReady());
        ledger.execution().get(2).crash();
        saveInNewestEpoch(ledger);
    }

    @Test
    void noExecutorTakesASnapshotUnderASealOfTheEndedEpoch() {
        var payers = new Payers(ledger, 50);
        world.runFor(5000);
        payers.finish();
        SimNode victim = ledger.execution().getLast();
        SimNode liar = ledger.execution().getFirst();
        var chunks = new ArrayList<ExecutionMessage.Chunk>();
        var wanted = new ArrayList<ChunkQuery>();
        world.links().rewrite(sent -> switch (sent.message()) {
            case ExecutionMessage.ChunkRequest request -> {
                wanted.add(request.wanted());
                yield request;
            }
            case ExecutionMessage.Chunk chunk -> {
                chunks.add(chunk);
                yield chunk;
            }
            default -> sent.message();
        });
        SimNetwork.Rule noReplay = starve(victim);
        victim.wipe();
        world.runUntil(() -> victim.monitor().metric("snapshot.adopted") == 1);
        noReplay.lift();
        Bytes oldOffer = chunks.getFirst().bytes();
        new SimAmendment(world).enact();
        saveInNewestEpoch(ledger);
        ledger.awaitReady();
        liar.markFaulty();
        SimNetwork.Rule onlyTheLiar = world.links()
                .rewrite(sent -> sent.message() instanceof ExecutionMessage.Chunk chunk
                        ? sent.from().equals(liar) ? new ExecutionMessage.Chunk(chunk.request(), 0, 1, oldOffer) : null
                        : sent.message());
        starve(victim);
        wanted.clear();

        victim.wipe();
        world.runFor(8000);

        assertThat(wanted).isNotEmpty().hasOnlyElementsOfType(ChunkQuery.Head.class);
        onlyTheLiar.lift();
        world.runUntil(() -> victim.height() > world.epoch().start().height());
    }

    private SimNetwork.Rule starve(SimNode executor) {
        return world.links()
                .drop(sent -> sent.to().equals(executor) && sent.message() instanceof StorageMessage.PiecesAnswer);
    }

    /** Returns empty blocks that branch off above that height, with a finalization by the founding orderers. */
    private ChainSegment falseChain(long aboveHeight, int length, long gapMillis) {
        var blocks = new ArrayList<Block>();
        BlockHeader last = ledger.checkers().chain().header(aboveHeight);
        while (blocks.size() < length) {
            blocks.add(Block.after(
                    last,
                    last.view() + 1,
                    last.timeMillis() + gapMillis,
                    AvailabilityCertificate.EMPTY,
                    new Reservations(0, List.of())));
            last = blocks.getLast().header();
        }
        Vote vote = Vote.toFinalize(last.view(), last.digest());
        return new ChainSegment(
                blocks, List.of(), new VoteCertificate(vote, world.keys().quorum(Layer.ORDERING, vote)));
    }
}

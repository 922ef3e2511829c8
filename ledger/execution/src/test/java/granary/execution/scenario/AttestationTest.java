package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.Hash;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.NodeStatus;
import granary.protocol.register.LeafRange;
import granary.protocol.state.Attestation;
import granary.protocol.state.Receipt;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Fault;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Seals, and executors that sign what is not so. */
class AttestationTest {
    private final ExecutionLayer layer = ExecutionLayer.withThirteenExecutors();
    private final SimWorld world = layer.world;
    private final QueryClient client = layer.inquirer(0);
    private final SimNode honest = layer.executor(12);

    @Test
    void fourExecutorsSigningTheSameFalseRootOnlyConvictThemselves() {
        List<SimNode> liars = layer.executors().subList(0, 4);
        liars.forEach(this::makeSignFalseRoots);
        Transaction transfer = layer.transfer(1, 2, 500);
        layer.order(transfer);

        Receipt receipt = client.receiptFrom(honest, transfer);
        world.runFor(1000);

        assertThat(receipt.seal().attestation())
                .isEqualTo(layer.blockAt(receipt.seal().height()).attestation());
        assertThat(layer.executors().subList(4, 13)).allMatch(SimNode::isReady);
        assertThat(client.evidenceOf(honest))
                .hasOnlyElementsOfType(Evidence.FalseRoot.class)
                .extracting(Evidence::accused)
                .containsExactlyInAnyOrderElementsOf(
                        liars.stream().map(SimNode::id).toList());
    }

    @Test
    void executorThatSeesFiveAgreeAgainstItHaltsAndAnswersNothing() {
        world.runFor(100);
        layer.executors().subList(0, 5).forEach(this::makeSignFalseRoots);

        layer.awaitState(honest, NodeStatus.State.HALTED);
        long height = honest.height();
        client.sendRead(honest, LeafRange.of(1), 0);
        client.watch(honest, layer.transfer(1, 2, 500));
        world.runFor(2000);

        assertThat(honest.monitor().metric("alarm.outvoted")).isEqualTo(1);
        assertThat(honest.height()).isEqualTo(height);
        assertThat(client.puppet.received()).isEmpty();
    }

    @Test
    void rootsWithForgedSignaturesHaltNobodyAndConvictNobody() {
        for (SimNode forger : layer.executors().subList(0, 5)) {
            layer.corrupt(
                    forger,
                    envelope -> envelope.message() instanceof ExecutionMessage.Attested(var signed)
                            ? new ExecutionMessage.Attested(
                                    new Signed<>(falsified(signed.statement()), signed.signer(), signed.signature()))
                            : envelope.message());
        }

        world.runFor(2000);

        assertThat(honest.isReady()).isTrue();
        assertThat(honest.monitor().hasBlamed(NodeId.execution(0), Fault.BAD_SIGNATURE))
                .isTrue();
        assertThat(client.evidenceOf(honest)).noneMatch(Evidence.FalseRoot.class::isInstance);
    }

    @Test
    void twoRootsForOneHeightAreKeptAsEvidence() {
        world.runFor(100);
        SimNode liar = layer.executor(0);
        Attestation second = falsified(layer.blockAt(honest.height()).attestation());

        world.links()
                .inject(new SimMessage(
                        liar,
                        honest,
                        new ExecutionMessage.Attested(liar.identity().signed(second))));
        world.runFor(100);

        assertThat(client.evidenceOf(honest))
                .anyMatch(evidence -> evidence instanceof Evidence.ConflictingRoots
                        && liar.id().equals(evidence.accused()));
    }

    @Test
    void fourExecutorsRunOnButCannotSealAndAFifthThatReturnsCanWithoutANewBlock() {
        List<SimNode> cutOff = layer.executors().subList(0, 9);
        layer.executor(0).crash();
        layer.isolateLedgers(cutOff.subList(1, 9));
        Transaction transfer = layer.transfer(1, 2, 500);
        layer.setOrdering(false);
        long height = layer.order(transfer).height();
        client.watch(honest, transfer);
        world.runFor(5000);
        assertThat(honest.height()).isEqualTo(height);
        assertThat(client.receipts()).isEmpty();

        layer.executor(0).start();

        world.allowWaitsOf(5000);
        assertThat(client.receiptFrom(honest, transfer).height()).isEqualTo(height);
        assertThat(client.receiptFrom(layer.executor(0), transfer).height()).isEqualTo(height);
    }

    @Test
    void everyHeightIsAttestedAndReportedToTheOtherLayers() {
        layer.setLoad(5);
        world.runFor(2000);
        honest.cutPower();
        world.runFor(2000);
        honest.start();
        layer.setOrdering(false);
        layer.awaitReady();
        world.runFor(1000);

        long tip = layer.chain.tip().height();
        assertThat(client.rootsOf(honest))
                .extracting(Signed::statement)
                .isEqualTo(LongStream.rangeClosed(1, tip)
                        .mapToObj(height -> layer.blockAt(height).attestation())
                        .toList());
        assertThat(layer.chain.orderers().getFirst().received())
                .contains(new ScriptedMachine.Received(honest.id(), new ExecutionMessage.Progress(tip)));
    }

    private void makeSignFalseRoots(SimNode liar) {
        layer.corrupt(
                liar,
                envelope -> envelope.message() instanceof ExecutionMessage.Attested(var signed)
                        ? new ExecutionMessage.Attested(liar.identity().signed(falsified(signed.statement())))
                        : envelope.message());
    }

    private static Attestation falsified(Attestation truth) {
        return new Attestation(truth.height(), truth.block(), truth.timeMillis(), Hash.ZERO, truth.resultsRoot());
    }
}

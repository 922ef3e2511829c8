package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Signed;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.Message;
import granary.protocol.message.OperatorMessage;
import granary.protocol.register.Account;
import granary.protocol.register.LeafRange;
import granary.protocol.state.Absence;
import granary.protocol.state.Attestation;
import granary.protocol.state.Receipt;
import granary.protocol.state.Seal;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.ExecutionVerifier;
import granary.protocol.verify.Verified;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** A client that asks one executor at a time, and checks every proof that it is given. */
final class QueryClient {
    private static final long ASK_AGAIN_MILLIS = 1000;

    final ScriptedMachine puppet;

    private final SimWorld world;
    private final ExecutionVerifier verifier;
    private final List<Receipt> receipts = new ArrayList<>();
    private final List<Signed<Absence>> absences = new ArrayList<>();
    private final Map<Long, ClientMessage.Found> readings = new HashMap<>();
    private long lastRequest;

    QueryClient(SimWorld world, int member) {
        this.world = world;
        verifier = world.keys().verifier().execution();
        puppet = world.scriptedClient(member)
                .on(ClientMessage.Outcomes.class, (_, outcomes) -> check(outcomes))
                .on(
                        ClientMessage.Absent.class,
                        (_, absent) -> absences.add(
                                verifier.absence(absent.absence()).orThrow().value()))
                .on(ClientMessage.Found.class, (_, answer) -> {
                    world.keys()
                            .verifier()
                            .register()
                            .records(verifier.seal(answer.seal()).orThrow(), answer.records())
                            .orThrow();
                    readings.put(answer.request(), answer);
                });
    }

    List<Receipt> receipts() {
        return receipts;
    }

    List<Signed<Absence>> absences() {
        return absences;
    }

    void watch(SimNode executor, Transaction transaction) {
        puppet.send(executor.id(), new ClientMessage.Watch(List.of(transaction.key())));
    }

    /** The receipt with which that executor answers a new watch. */
    Receipt receiptFrom(SimNode executor, Transaction transaction) {
        receipts.clear();
        askUntil(
                () -> watch(executor, transaction),
                () -> receiptUnderIdOf(transaction).isPresent());
        return receiptUnderIdOf(transaction).orElseThrow();
    }

    long sendRead(SimNode executor, LeafRange range, long floorHeight) {
        puppet.send(executor.id(), new ClientMessage.Read(++lastRequest, range, floorHeight));
        return lastRequest;
    }

    Optional<ClientMessage.Found> answerTo(long request) {
        return Optional.ofNullable(readings.get(request));
    }

    long balanceFrom(SimNode executor, int account, long floorHeight) {
        askUntil(
                () -> sendRead(executor, LeafRange.of(account), floorHeight),
                () -> answerTo(lastRequest).isPresent());
        return balanceIn(answerTo(lastRequest).orElseThrow());
    }

    static long balanceIn(ClientMessage.Found answer) {
        return ((Account) answer.records().records().getFirst()).balance();
    }

    List<Signed<Attestation>> rootsOf(SimNode executor) {
        return ask(executor, new OperatorMessage.RootsRequest(1, 0), OperatorMessage.Roots.class)
                .attestations();
    }

    List<Evidence> evidenceOf(SimNode executor) {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> ask(
                                executor,
                                new OperatorMessage.EvidenceRequest(1, index),
                                OperatorMessage.EvidenceItem.class)
                        .evidence())
                .takeWhile(Objects::nonNull)
                .map(evidence ->
                        world.keys().verifier().evidence(evidence).orThrow().value())
                .toList();
    }

    private <M extends Message> M ask(SimNode executor, Message request, Class<M> answer) {
        puppet.forgetReceived();
        askUntil(
                () -> puppet.send(executor.id(), request),
                () -> !puppet.received(answer).isEmpty());
        return puppet.received(answer).getFirst();
    }

    private void askUntil(Runnable ask, BooleanSupplier answered) {
        long deadlineMillis = world.elapsedMillis() + world.deadlineMillis();
        do {
            assertThat(world.elapsedMillis())
                    .as("no answer came\n%s", world.describeNodes())
                    .isLessThan(deadlineMillis);
            ask.run();
        } while (!world.reaches(answered, ASK_AGAIN_MILLIS));
    }

    private Optional<Receipt> receiptUnderIdOf(Transaction transaction) {
        return receipts.stream()
                .filter(receipt -> receipt.key().sharesIdWith(transaction.key()))
                .findFirst();
    }

    private void check(ClientMessage.Outcomes outcomes) {
        Verified<Seal> seal = verifier.seal(outcomes.seal()).orThrow();
        for (ClientMessage.BlockResults block : outcomes.blocks()) {
            verifier.receipts(seal, block.block(), block.results())
                    .orThrow()
                    .value()
                    .forEach(receipt -> receipts.add(receipt.value()));
        }
    }
}

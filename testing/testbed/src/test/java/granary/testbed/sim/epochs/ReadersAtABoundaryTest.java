package granary.testbed.sim.epochs;

import static granary.testbed.sim.ledger.Simulation.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.client.answer.Answer;
import granary.client.answer.StatementAnswer;
import granary.client.file.FileVerdict;
import granary.client.file.ReceiptFile;
import granary.execution.ledger.Ledger;
import granary.member.audit.AuditReplay;
import granary.member.audit.AuditReplay.Replayed;
import granary.protocol.keys.KeyLog;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Seal;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Clients and auditors that began with genesis alone, while every node is replaced. */
class ReadersAtABoundaryTest {
    private final Simulation ledger = Boundaries.running(1, new NetworkSize(4, 6, 4));
    private final SimWorld world = ledger.world();

    @Test
    void aTransferFromBeforeTheFirstEpochEndedIsProvenAgainUnderTheNewestSeal() {
        Transaction old = ledger.transfer(2, 3, 5);
        Answer.Saved before = ledger.save(old);
        SimClient<ClientMachine> reader = startReader();
        replaceAll();
        replaceAll();

        Answer.Saved again = (Answer.Saved)
                this.<Answer>ask(reader, (client, done) -> client.outcome(old.key(), TIMEOUT_MILLIS, done));

        assertThat(again.receipt().seal().epoch()).isEqualTo(2);
        assertThat(again.receipt().proven()).isEqualTo(before.receipt().proven());
        assertThat(ReceiptFile.check(
                        new ReceiptFile(old, again.proof()).toJson(world.epoch()),
                        world.keys().verifier()))
                .isInstanceOf(FileVerdict.Genuine.class);
        assertThat(ReceiptFile.check(
                        new ReceiptFile(old, before.proof()).toJson(world.keys().genesis()), world.verifier()))
                .isInstanceOf(FileVerdict.Genuine.class);
    }

    @Test
    void everyKindOfReadGoesOnThroughTheBoundary() {
        SimClient<ClientMachine> reader = startReader();
        var log = new RecordKey.OfKeyLog(0, KeyLog.REQUESTS);
        var unanswered = new ArrayList<String>();
        long millis = Boundaries.PROMISED_WAIT_MILLIS;
        keepAsking(
                reader,
                "account",
                unanswered,
                (client, done) -> client.account(1, millis, read -> done.accept(read.isPresent())));
        keepAsking(
                reader,
                "feed",
                unanswered,
                (client, done) -> client.feed(0, 0, 0, millis, page -> done.accept(page.isPresent())));
        keepAsking(
                reader,
                "keys",
                unanswered,
                (client, done) -> client.keyLog(log, 0, 500, millis, page -> done.accept(page.isPresent())));
        keepAsking(
                reader,
                "floor",
                unanswered,
                (client, done) -> client.raiseFloorToPresent(millis, floor -> done.accept(floor.isPresent())));
        keepAsking(
                reader,
                "statement",
                unanswered,
                (client, done) -> client.statement(
                        1, 0, Long.MAX_VALUE, millis, found -> done.accept(found instanceof StatementAnswer.Proven)));

        replaceAll();
        world.runFor(2 * millis);

        assertThat(unanswered).isEmpty();
        assertThat(reader.machine().floor()).isGreaterThan(world.epoch().start().height());
    }

    @Test
    void anAuditReplaysEveryEpochFromTheNewestNodes() {
        var throughout = new ArrayList<Replayed>();
        var afterwards = new ArrayList<Replayed>();
        audit(throughout);
        replaceAll();
        Boundaries.saveInNewestEpoch(ledger);
        replaceAll();
        Seal seal = Boundaries.saveInNewestEpoch(ledger).receipt().seal();

        audit(afterwards);
        world.runFor(20_000);

        assertThat(List.of(throughout, afterwards))
                .allSatisfy(blocks ->
                        assertThat(blocks).extracting(Replayed::attestation).contains(seal.attestation()));
    }

    private void replaceAll() {
        Boundaries.deleteLeavers(
                ledger, ledger.replacing(Boundaries.everySeat(ledger)).enact());
    }

    private void audit(List<Replayed> replayed) {
        TestGenesis keys = world.keys();
        world.startClient(0, world.directory(), host -> {
            var replay = new AuditReplay(
                    keys.verifier().in(host.membership().epoch()),
                    host,
                    Ledger.open(keys.genesis(), keys.accounts(), 1),
                    replayed::add);
            replay.runTo(Long.MAX_VALUE);
            return replay;
        });
    }

    private SimClient<ClientMachine> startReader() {
        return world.startClient(
                0,
                host -> new ClientMachine(
                        world.keys().verifier(), 0, world.keys().memberSigner(0), host));
    }

    private <T> T ask(SimClient<ClientMachine> reader, BiConsumer<ClientMachine, Consumer<T>> call) {
        var answer = new CompletableFuture<T>();
        reader.run(() -> call.accept(reader.machine(), answer::complete));
        return ledger.await(answer);
    }

    private static void keepAsking(
            SimClient<ClientMachine> reader,
            String name,
            List<String> unanswered,
            BiConsumer<ClientMachine, Consumer<Boolean>> call) {
        reader.run(() -> repeat(reader.machine(), () -> unanswered.add(name), call));
    }

    private static void repeat(
            ClientMachine client, Runnable failed, BiConsumer<ClientMachine, Consumer<Boolean>> call) {
        call.accept(client, answered -> {
            if (!answered) {
                failed.run();
            }
            repeat(client, failed, call);
        });
    }
}

package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.client.answer.KeyLogReading;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.keys.Claim;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.message.ClientMessage.KeyLogRequest;
import granary.protocol.message.ClientMessage.KeyUses;
import granary.protocol.register.RecordKey;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.verify.Fault;
import granary.testbed.byzantine.execution.PageFalsification;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.CheckedClient;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every reading is also compared with the model's log. Member 0's client asks executor 0 first. */
class KeyLogReadingTest {
    private static final RecordKey.OfKeyLog LOG = new RecordKey.OfKeyLog(0, KeyLog.REQUESTS);
    private static final long TIMEOUT_MILLIS = 5000;

    private final Simulation ledger = Simulation.small(1);
    private final SimWorld world = ledger.world();
    private final CheckedClient client = ledger.clients().getFirst();
    private final SimNode first = ledger.execution().getFirst();
    private long nextKey;

    @ParameterizedTest
    @EnumSource
    void anExecutorThatDropsOrForgesUsesIsCaughtAndTheTruthStillArrives(PageFalsification falsehood) {
        use(5);
        lie(truth -> new KeyUses(truth.request(), truth.head(), falsehood.in(truth.page(), world.random())));

        assertThat(read(0, 0).orElseThrow().uses()).hasSize(5);
        assertThat(client.process().monitor().hasBlamed(first.id(), Fault.FALSE_ENTRIES))
                .isTrue();
    }

    @Test
    void aTruePageOfAnotherLogDoesNotShowThatThisOneIsEmpty() {
        use(2);
        ledger.save(note(KeyLog.FILES));
        first.markFaulty();
        world.links()
                .rewrite(envelope -> envelope.to().equals(first) && envelope.message() instanceof KeyLogRequest asked
                        ? new KeyLogRequest(
                                asked.request(), new RecordKey.OfKeyLog(0, KeyLog.RUNS), 0, asked.floorHeight(), 0)
                        : envelope.message());

        assertThat(read(0, 0).orElseThrow().uses()).hasSize(2);
        assertThat(client.process().monitor().hasBlamed(first.id(), Fault.BAD_PROOF))
                .isTrue();
    }

    @Test
    void anOldPageCannotHideAUseThatTheReaderSawSaved() {
        use(1);
        var pages = new ArrayList<KeyUses>();
        lie(truth -> {
            pages.add(truth);
            return new KeyUses(
                    truth.request(), pages.getFirst().head(), pages.getFirst().page());
        });
        assertThat(read(0, 0).orElseThrow().uses()).hasSize(1);
        use(1);

        for (int turn = 0; turn < ledger.execution().size(); turn++) {
            assertThat(read(0, 0).orElseThrow().uses()).hasSize(2);
        }
        assertThat(client.process().monitor().hasBlamed(first.id(), Fault.STALE_READ))
                .isTrue();
    }

    @Test
    void aSilentExecutorCostsALongPollUnderASecond() {
        first.markFaulty();
        world.links().drop(envelope -> envelope.from().equals(first) && envelope.message() instanceof KeyUses);
        long askedMillis = world.wallMillis();
        CompletableFuture<Optional<KeyLogReading>> poll = ask(0, 1000);
        use(1);

        assertThat(ledger.await(poll).orElseThrow().uses()).hasSize(1);
        assertThat(world.wallMillis() - askedMillis).isLessThan(2000);
        assertThat(read(1, 1000).orElseThrow().uses()).isEmpty();
    }

    @Test
    void aPlaceBeyondTheLogsEndGetsNoAnswer() {
        use(2);
        world.allowWaitsOf(TIMEOUT_MILLIS + 1000);

        assertThat(read(3, 0)).isEmpty();
        assertThat(read(2, 0).orElseThrow().size()).isEqualTo(2);
    }

    private void lie(UnaryOperator<KeyUses> falsehood) {
        first.markFaulty();
        world.links()
                .rewrite(envelope -> envelope.from().equals(first) && envelope.message() instanceof KeyUses truth
                        ? falsehood.apply(truth)
                        : envelope.message());
    }

    private Optional<KeyLogReading> read(long from, long waitMillis) {
        return ledger.await(ask(from, waitMillis));
    }

    private CompletableFuture<Optional<KeyLogReading>> ask(long from, long waitMillis) {
        var reading = new CompletableFuture<Optional<KeyLogReading>>();
        client.keyLog(LOG, from, waitMillis, TIMEOUT_MILLIS, reading::complete);
        return reading;
    }

    private void use(int count) {
        LongStream.range(0, count).forEach(_ -> {
            var answer = new CompletableFuture<Answer>();
            client.submit(note(LOG.log()), Simulation.TIMEOUT_MILLIS, answer::complete);
            assertThat(ledger.await(answer)).isInstanceOf(Answer.Settled.class);
        });
    }

    private Transaction note(KeyLog log) {
        Signer member = world.keys().memberSigner(0);
        long sinceMillis = ledger.checkers().chain().tip().timeMillis();
        var claim = new Claim(
                0,
                log,
                member.publicKey(),
                sinceMillis,
                List.of(new PaymentKey(0, nextKey++)),
                new Fingerprint(0, 0),
                Bytes.EMPTY);
        TransactionId id = TransactionId.at(world.wallMillis(), world.random());
        return world.keys().claimed(TransactionBody.note(world.genesis(), id, claim), member, member);
    }
}

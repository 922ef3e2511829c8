package granary.client.trade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.client.answer.Answer;
import granary.client.sign.Wallet;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.genesis.Timing;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Outcome;
import granary.protocol.state.OutcomeProof;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.Receipt;
import granary.protocol.state.Result;
import granary.protocol.transaction.Ticket;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DraftDeadlineTest {
    private static final String PAYMENT = "{'type':'transfer','from':1001,'to':1002,'amount':'5','asset':'USD@0'}";
    private static final Timing TIMING = Market.GENESIS.timing();
    private static final long HOUR = 3_600_000;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final long LEDGER_MILLIS =
            Market.proofBundle().proofOf(1001).seal().timeMillis();

    /** A ledger that has no ticket on file, and gives these answers in turn. The last is repeated, and null never comes. */
    private record Scripted(List<Function<TransactionKey, @Nullable Answer>> script, List<TransactionKey> asked)
            implements DraftSettler.Answers {
        @Override
        public CompletableFuture<RecordProof> record(RecordKey key, Duration timeout) {
            return CompletableFuture.completedFuture(Market.proofBundle().proofOf(key));
        }

        @Override
        public CompletableFuture<Answer> submit(Transaction transaction, Duration timeout) {
            return outcome(transaction.key(), timeout);
        }

        @Override
        public CompletableFuture<Answer> outcome(TransactionKey key, Duration timeout) {
            asked.add(key);
            Answer answer =
                    script.get(Math.min(asked.size(), script.size()) - 1).apply(key);
            return answer == null ? new CompletableFuture<>() : CompletableFuture.completedFuture(answer);
        }
    }

    @Test
    void oneSignatureCoversEveryMomentOfTenHours() {
        Draft draft = signed(LEDGER_MILLIS, LEDGER_MILLIS + 10 * HOUR);

        for (long millis = draft.opensMillis(); millis <= LEDGER_MILLIS + 10 * HOUR; millis += 1000) {
            long moment = millis;
            assertThat(draft.keys()).anyMatch(key -> key.id().mayRunAt(moment, TIMING));
        }
        assertThat(draft.closesMillis()).isEqualTo(LEDGER_MILLIS + 10 * HOUR);
        assertThat(new Verifier(Market.GENESIS, Ed25519.SCHEME)
                        .batches()
                        .transactions(draft.keys().stream()
                                .map(key -> draft.transaction(key).bytes())
                                .toList()))
                .allMatch(Verified.class::isInstance);
        assertThatThrownBy(draft::transaction).hasMessageContaining("DraftSettler");
    }

    @Test
    void aDeadlineThatNoSeriesReachesIsRefused() {
        for (long deadline : List.of(LEDGER_MILLIS + 11 * HOUR, LEDGER_MILLIS, Long.MAX_VALUE, Long.MIN_VALUE)) {
            assertThatThrownBy(() -> signed(LEDGER_MILLIS, deadline))
                    .isInstanceOf(TradeException.class)
                    .hasMessageContaining("deadline");
        }
    }

    @Test
    void aTicketOfAnotherDraftOrWithoutAPartyIsRefused() {
        Draft draft = signed(LEDGER_MILLIS, LEDGER_MILLIS + HOUR);
        Ticket ticket = Objects.requireNonNull(draft.body().ticket());

        for (TransactionBody body : List.of(
                draft.body().withReference("other terms"),
                draft.body().withTicket(new Ticket(ticket.terms(), ticket.deadlineMillis(), List.of(1002L))))) {
            assertThatThrownBy(() -> new Draft(body, Market.proofBundle(), Map.of()))
                    .hasMessageContaining("its ticket is not");
        }
    }

    @Test
    void aBodyThatExpiresOnItsWayIsFollowedByTheNext() {
        Draft draft = signed(LEDGER_MILLIS - HOUR, LEDGER_MILLIS + HOUR);
        var ledger = new Scripted(List.of(DraftDeadlineTest::expired, Answer.Unknown::new), new ArrayList<>());

        assertThat(new DraftSettler(ledger).submit(draft, TIMEOUT)).isEqualTo(new DraftOutcome.Unanswered());
        assertThat(ledger.asked()).isEqualTo(draft.keys().subList(12, 14));
    }

    @Test
    void itHasLapsedOnlyOnceEveryBodyIsProvenAbsent() {
        Draft draft = signed(LEDGER_MILLIS - HOUR, LEDGER_MILLIS - 1);
        var silentOnOne = new Scripted(
                List.of(DraftDeadlineTest::expired, Answer.Unknown::new, DraftDeadlineTest::expired),
                new ArrayList<>());
        var complete = new Scripted(List.of(DraftDeadlineTest::expired), new ArrayList<>());

        assertThat(new DraftSettler(silentOnOne).outcome(draft, TIMEOUT)).isEqualTo(new DraftOutcome.Unanswered());
        assertThat(new DraftSettler(complete).outcome(draft, TIMEOUT)).isEqualTo(new DraftOutcome.Lapsed());
        assertThat(complete.asked()).isEqualTo(draft.keys());
    }

    /** B3249. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aLateBodysReceiptDecidesWithoutTheEarlierOnesAbsences() {
        Draft draft = signed(LEDGER_MILLIS - HOUR, LEDGER_MILLIS - 1);
        TransactionKey last = draft.keys().getLast();
        var receipt = new Receipt(
                new ProvenResult(new Result(last, Outcome.SETTLED), 0, MerklePath.EMPTY),
                new ProvenBlock(new BlockRecord(1, Hash.ZERO, 1, 1, Hash.ZERO, 0, Hash.ZERO), MerklePath.EMPTY),
                Market.proofBundle().proofOf(1001).seal());
        Answer.Saved settled = Answer.Saved.of(last, OutcomeProof.own(receipt));
        var ledger = new Scripted(List.of(key -> key.equals(last) ? settled : null), new ArrayList<>());

        assertThat(new DraftSettler(ledger).outcome(draft, TIMEOUT)).isEqualTo(new DraftOutcome.Ran(settled));
    }

    private static Answer expired(TransactionKey key) {
        return new Answer.Expired(key, new CommitteeSignatures(List.of()));
    }

    private static Draft signed(long idMillis, long deadlineMillis) {
        return Draft.of(
                        Market.ID.withTime(idMillis),
                        Market.read(PAYMENT),
                        "",
                        Bytes.EMPTY,
                        Market.proofBundle(),
                        Wallet.EMPTY,
                        List.of())
                .until(deadlineMillis)
                .signedBy(List.of(Market.signer("farmer")));
    }
}

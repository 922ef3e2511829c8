package granary.client.trade;

import granary.client.GranaryClient;
import granary.client.answer.Answer;
import granary.client.answer.RecordReading;
import granary.protocol.genesis.Timing;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.register.TicketUse;
import granary.protocol.transaction.Ticket;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Submits drafts, finds out what became of them, and calls them off. It keeps nothing, so any call may be repeated from any machine. Each call
 * blocks for at most its timeout.
 */
public final class DraftSettler {
    /** The verified answers that it needs, as {@link GranaryClient} gives them. */
    public interface Answers {
        CompletableFuture<RecordProof> record(RecordKey key, Duration timeout);

        CompletableFuture<Answer> submit(Transaction transaction, Duration timeout);

        CompletableFuture<Answer> outcome(TransactionKey key, Duration timeout);
    }

    private final Answers ledger;

    public DraftSettler(Answers ledger) {
        this.ledger = ledger;
    }

    public DraftSettler(GranaryClient client) {
        this(new Answers() {
            @Override
            public CompletableFuture<RecordProof> record(RecordKey key, Duration timeout) {
                return client.record(key, timeout).thenApply(RecordReading::proof);
            }

            @Override
            public CompletableFuture<Answer> submit(Transaction transaction, Duration timeout) {
                return client.submit(transaction, timeout);
            }

            @Override
            public CompletableFuture<Answer> outcome(TransactionKey key, Duration timeout) {
                return client.outcome(key, timeout);
            }
        });
    }

    /** Sends nothing, and needs no signature. A draft without a deadline cannot be proven open, so this waits for its end. */
    public DraftOutcome outcome(Draft draft, Duration timeout) {
        return outcome(draft, countingDown(timeout));
    }

    /** Sends whichever body of a fully signed draft can run now, unless the draft has ended. */
    public DraftOutcome submit(Draft draft, Duration timeout) {
        Transaction first = draft.transaction(draft.key());
        if (!draft.hasDeadline()) {
            return decidedBy(ledger.submit(first, timeout).join());
        }
        return sendWhileOpen(
                draft,
                timeout,
                ledgerMillis -> draft.keys().reversed().stream()
                        .filter(key -> key.id().timeMillis() <= ledgerMillis)
                        .findFirst()
                        .map(draft::transaction)
                        .orElse(first));
    }

    /** Uses up the ticket of a draft with a deadline, whoever has signed the draft so far. If the draft comes first, that is the outcome. */
    public DraftOutcome callOff(Draft draft, CallOff callOff, Duration timeout) {
        return sendWhileOpen(draft, timeout, callOff::signedAt);
    }

    /** The transaction is chosen by the ledger's time, so the local clock plays no part in it. */
    private DraftOutcome sendWhileOpen(Draft draft, Duration timeout, LongFunction<Transaction> dueAt) {
        Supplier<Duration> timeLeft = countingDown(timeout);
        Timing timing = draft.proofBundle().genesis().timing();
        long ledgerMillis = 0;
        DraftOutcome outcome = outcome(draft, timeLeft);
        while (outcome instanceof DraftOutcome.Open open) {
            ledgerMillis = Math.max(ledgerMillis, open.proof().seal().timeMillis());
            if (ledgerMillis > draft.closesMillis()) {
                return search(draft, timeLeft);
            }
            Answer answer =
                    ledger.submit(dueAt.apply(ledgerMillis), timeLeft.get()).join();
            if (answer instanceof Answer.Unknown
                    || answer instanceof Answer.Invalid
                    || (usesTicket(answer) && draft.keys().contains(answer.key()))) {
                return decidedBy(answer);
            }
            outcome = outcome(draft, timeLeft);
            if (answer instanceof Answer.Saved saved && outcome instanceof DraftOutcome.Open still) {
                return new DraftOutcome.Open(still.proof(), Optional.of(saved.outcome()));
            }
            ledgerMillis = answer.key().id().closesMillis(timing) + 1;
        }
        return outcome;
    }

    private DraftOutcome outcome(Draft draft, Supplier<Duration> timeLeft) {
        Ticket ticket = draft.body().ticket();
        if (ticket == null) {
            return decidedBy(ledger.outcome(draft.key(), timeLeft.get()).join());
        }
        Optional<RecordProof> read = ledger.record(new RecordKey.OfTicket(ticket.name()), timeLeft.get())
                .handle((proof, _) -> Optional.ofNullable(proof))
                .join();
        if (read.isEmpty()) {
            return new DraftOutcome.Unanswered();
        }
        RecordProof proof = read.get();
        Optional<TransactionKey> user = proof.record(TicketUse.class).map(TicketUse::user);
        if (user.isEmpty()) {
            return proof.seal().timeMillis() <= ticket.deadlineMillis()
                    ? new DraftOutcome.Open(proof, Optional.empty())
                    : search(draft, timeLeft);
        }
        return draft.keys().contains(user.get())
                ? decidedBy(ledger.outcome(user.get(), timeLeft.get()).join())
                : new DraftOutcome.CalledOff(user.get(), proof);
    }

    /** After the deadline the register forgets the ticket, but every body has a receipt or an absence for ever. */
    private DraftOutcome search(Draft draft, Supplier<Duration> timeLeft) {
        List<CompletableFuture<Answer>> asked = draft.keys().stream()
                .map(key -> ledger.outcome(key, timeLeft.get()))
                .toList();
        // A receipt may come long before the earlier bodies' absences, which executors that have pruned must search
        // for.
        var ran = new CompletableFuture<Answer>();
        CompletableFuture<?> all = CompletableFuture.allOf(asked.stream()
                .map(each -> each.thenApply(answer -> usesTicket(answer) && ran.complete(answer)))
                .toArray(CompletableFuture<?>[]::new));
        CompletableFuture.anyOf(ran, all).join();
        if (ran.isDone()) {
            return decidedBy(ran.join());
        }
        return asked.stream().map(CompletableFuture::join).anyMatch(Answer.Unknown.class::isInstance)
                ? new DraftOutcome.Unanswered()
                : new DraftOutcome.Lapsed();
    }

    private static Supplier<Duration> countingDown(Duration timeout) {
        long startNanos = System.nanoTime();
        return () -> Collections.max(List.of(Duration.ZERO, timeout.minusNanos(System.nanoTime() - startNanos)));
    }

    private static boolean usesTicket(Answer answer) {
        return answer instanceof Answer.Saved saved && saved.outcome().usesTicket();
    }

    private static DraftOutcome decidedBy(Answer answer) {
        return switch (answer) {
            case Answer.Saved saved -> new DraftOutcome.Ran(saved);
            case Answer.Expired _ -> new DraftOutcome.Lapsed();
            case Answer.Unknown _ -> new DraftOutcome.Unanswered();
            case Answer.Invalid invalid ->
                throw TradeException.Reason.BAD_DRAFT.because(invalid.fault().explanation());
        };
    }
}

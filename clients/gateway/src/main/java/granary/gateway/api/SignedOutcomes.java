package granary.gateway.api;

import granary.client.GranaryClient;
import granary.client.answer.Answer;
import granary.client.answer.StatementAnswer;
import granary.protocol.crypto.Hash;
import granary.protocol.register.RecordKey;
import granary.protocol.register.TicketUse;
import granary.protocol.state.Entry;
import granary.protocol.statement.AccountStatement;
import granary.protocol.transaction.TransactionKey;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Asks the ledger what became of signatures that have left the gateway. Its methods block. */
record SignedOutcomes(GranaryClient client, OutcomeLookups outcomes) {
    /** A draft's ticket is looked at this often, since a party may call the draft off. */
    private static final Duration ROUND = Duration.ofSeconds(15);

    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final int MOST_ENTRIES = 25_000;

    /** The most memory that {@link #settledAt} takes. */
    static final long STATEMENT_BYTES = 768L * MOST_ENTRIES;

    /** Returns true only with the proof that none of the bodies has settled or ever will. It gives up when the time runs out. */
    boolean neverSettles(String caller, GivenSignature signed, Supplier<Duration> timeLeft)
            throws InterruptedException {
        for (int next = 0; next < signed.keys().size(); ) {
            if (!timeLeft.get().isPositive()) {
                return false;
            }
            Optional<TransactionKey> user = signed.ticket().flatMap(this::userOf);
            if (user.isPresent() && !signed.keys().contains(user.get())) {
                return true;
            }
            TransactionKey key = user.orElse(signed.keys().get(next));
            switch (outcomes.tryAsk(caller, key, ROUND)
                    .map(CompletableFuture::join)
                    .orElseGet(() -> new Answer.Unknown(key))) {
                case Answer.Settled _, Answer.Invalid _ -> {
                    return false;
                }
                case Answer.Refused _, Answer.Expired _ ->
                    next = user.isPresent() ? signed.keys().size() : next + 1;
                case Answer.Unknown _ -> Thread.sleep(PAUSE);
            }
        }
        return true;
    }

    /**
     * Returns the transactions that have moved an account's money since one time, unless that is not proven through the other.
     */
    Optional<Set<TransactionKey>> settledAt(long account, long fromMillis, long throughMillis, Duration timeout) {
        try {
            if (client.statement(account, fromMillis, Long.MAX_VALUE, MOST_ENTRIES, timeout)
                                    .join()
                            instanceof StatementAnswer.Proven(AccountStatement statement)
                    && statement.toMillis() > throughMillis) {
                return Optional.of(
                        statement.entries().stream().map(Entry::transaction).collect(Collectors.toSet()));
            }
        } catch (CompletionException _) {
            // The payment is then charged again, until its earlier tries have expired.
        }
        return Optional.empty();
    }

    private Optional<TransactionKey> userOf(Hash ticket) {
        return client.record(new RecordKey.OfTicket(ticket), ROUND)
                .thenApply(reading -> reading.proof().record(TicketUse.class).map(TicketUse::user))
                .exceptionally(_ -> Optional.empty())
                .join();
    }
}

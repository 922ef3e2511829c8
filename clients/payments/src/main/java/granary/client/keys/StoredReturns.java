package granary.client.keys;

import granary.client.GranaryClient;
import granary.client.trade.TradeException;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.statement.AccountStatement;
import granary.protocol.transaction.Operation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Recognises the retry of returns whose key release 0.5 has used. Its fingerprints covered a return's evidence, which no later caller
 * can make again, so the request is compared with the entries that the key's transaction made.
 */
record StoredReturns(Entries ledger) {
    /** Gives an account's verified entries at one ledger time. */
    interface Entries {
        List<Entry> at(long account, long timeMillis, Duration timeout);
    }

    static StoredReturns of(GranaryClient client) {
        return new StoredReturns((account, timeMillis, timeout) -> {
            try {
                return client.statement(account, timeMillis, timeMillis + 1, timeout)
                        .join()
                        .map(AccountStatement::entries)
                        .orElse(List.of());
            } catch (CompletionException e) {
                if (e.getCause() instanceof TimeoutException) {
                    throw new TradeException(
                            TradeException.Reason.UNANSWERED,
                            "the key has been used, and no executor proved in time for what. Call again with the same key");
                }
                throw e;
            }
        });
    }

    /** Whether the use made these returns and transfers, and did nothing else to their accounts. */
    boolean wereMadeBy(
            KeyUse use, long origin, List<Operation> operations, String reference, Supplier<Duration> timeLeft) {
        if (use.outcome() != Outcome.SETTLED
                || !ApplicationKeys.mayCoverEvidence(use.fingerprint())
                || use.transaction().origin() != origin
                || operations.stream().noneMatch(Operation.Return.class::isInstance)) {
            return false;
        }
        List<Move> asked = IntStream.range(0, operations.size())
                .mapToObj(step -> movesOf(step, operations.get(step), reference))
                .flatMap(List::stream)
                .toList();
        if (asked.size() != 2 * operations.size()) {
            return false;
        }
        List<Move> made = asked.stream()
                .map(Move::account)
                .distinct()
                .flatMap(account -> ledger.at(account, use.timeMillis(), timeLeft.get()).stream())
                .filter(entry -> entry.transaction().equals(use.transaction()))
                .map(entry -> new Move(entry.step(), entry.kind(), entry.account(), entry.amount(), entry.reference()))
                .toList();
        return made.size() == asked.size() && made.containsAll(asked);
    }

    private record Move(int step, Entry.Kind kind, long account, long amount, String reference) {}

    private static List<Move> movesOf(int step, Operation operation, String reference) {
        return switch (operation) {
            case Operation.Transfer(long from, long to, long amount) ->
                List.of(
                        new Move(step, Entry.Kind.TRANSFER, from, -amount, reference),
                        new Move(step, Entry.Kind.TRANSFER, to, amount, reference));
            case Operation.Return back -> {
                String linked = back.payment() + (reference.isEmpty() ? "" : " " + reference);
                yield List.of(
                        new Move(step, Entry.Kind.RETURN, back.from(), -back.amount(), linked),
                        new Move(step, Entry.Kind.RETURN, back.to(), back.amount(), linked));
            }
            default -> List.of();
        };
    }
}

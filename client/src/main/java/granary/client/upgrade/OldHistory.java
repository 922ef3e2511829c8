package granary.client.upgrade;

import granary.client.GranaryClient;
import granary.client.answer.Answer;
import granary.client.trade.TradeException;
import granary.protocol.register.MemberBook;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.state.RefusalPage;
import granary.protocol.state.RefusalQuery;
import granary.protocol.state.Result;
import granary.protocol.transaction.TransactionKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Reads from the ledger what became of transactions of release 0.2. */
final class OldHistory {
    /** How long one answer may take. */
    static final Duration PATIENCE = Duration.ofMinutes(2);

    private static final int FEEDS_AT_ONCE = 8;
    private static final int OUTCOMES_AT_ONCE = 512;

    private final GranaryClient client;

    OldHistory(GranaryClient client) {
        this.client = client;
    }

    List<OldOutcome> outcomes(List<TransactionKey> keys, Function<TransactionKey, Optional<OldOutcome>> known) {
        return keys.stream()
                .gather(Gatherers.windowFixed(OUTCOMES_AT_ONCE))
                .flatMap(some -> some.stream()
                        .map(key -> known.apply(key)
                                .map(CompletableFuture::completedFuture)
                                .orElseGet(() -> client.outcome(key, PATIENCE).thenApply(OldHistory::ended)))
                        .toList()
                        .stream())
                .map(outcome -> proven(outcome, "no executor proved how an old transaction ended"))
                .toList();
    }

    /**
     * Returns the wanted transactions through that height, in the order of the ledger. Their entries may be in any
     * member's feed, and those that made none are among the executors' lists of refusals.
     */
    List<OldTrace> traces(int members, long height, Predicate<TransactionKey> wanted, IntConsumer onFeedRead) {
        Map<TransactionKey, Entry> lastEntries = new ConcurrentHashMap<>();
        IntStream.range(0, members)
                .boxed()
                .gather(Gatherers.mapConcurrent(FEEDS_AT_ONCE, member -> {
                    readFeed(member, height, wanted, lastEntries);
                    return member;
                }))
                .forEachOrdered(onFeedRead::accept);
        var traces = new ArrayList<OldTrace>();
        lastEntries.forEach((key, entry) -> traces.add(new OldTrace(
                new OldOutcome(key, Optional.of(Outcome.SETTLED), entry.height(), entry.position(), entry.timeMillis()),
                Optional.of(entry))));
        outcomes(listed(height, wanted.and(key -> !lastEntries.containsKey(key))), _ -> Optional.empty())
                .forEach(ended -> traces.add(new OldTrace(ended, Optional.empty())));
        traces.sort(Comparator.comparingLong((OldTrace trace) -> trace.ended().height())
                .thenComparingInt(trace -> trace.ended().position()));
        return traces;
    }

    private void readFeed(int member, long height, Predicate<TransactionKey> wanted, Map<TransactionKey, Entry> found) {
        long end = proven(client.book(member, PATIENCE), "no executor proved a fresh answer")
                .value()
                .map(MemberBook::entries)
                .orElse(0L);
        for (long cursor = 0; cursor < end; ) {
            List<Entry> page = proven(
                            client.feed(member, cursor, Duration.ZERO, PATIENCE),
                            "no indexer served the members' feeds (see 'Indexers' in docs/statements.md)")
                    .entries();
            page.stream()
                    // An expiry names the transaction that placed the hold, but not its place.
                    .filter(entry -> entry.height() <= height && entry.kind() != Entry.Kind.EXPIRY)
                    .filter(entry -> wanted.test(entry.transaction()))
                    .forEach(entry -> found.merge(
                            entry.transaction(), entry, BinaryOperator.maxBy(Comparator.comparingInt(Entry::step))));
            cursor = page.getLast().height() > height ? end : cursor + page.size();
        }
    }

    private List<TransactionKey> listed(long height, Predicate<TransactionKey> wanted) {
        var found = new ArrayList<TransactionKey>();
        for (var query = RefusalQuery.between(0, height); query.isPresent(); ) {
            RefusalPage page =
                    proven(client.refusals(query.get(), PATIENCE), "too few executors served the ledger's refusals");
            page.refusals().stream().map(Result::key).filter(wanted).forEach(found::add);
            query = query.get().after(page);
        }
        return found;
    }

    private static OldOutcome ended(Answer answer) {
        return switch (answer) {
            case Answer.Saved saved ->
                new OldOutcome(
                        saved.key(),
                        Optional.of(saved.outcome()),
                        saved.height(),
                        saved.position(),
                        saved.receipt().block().record().timeMillis());
            case Answer.Expired expired -> OldOutcome.expired(expired.key());
            case Answer.Unknown _, Answer.Invalid _ -> throw new CompletionException(answer.toString(), null);
        };
    }

    private static <T> T proven(CompletableFuture<T> answer, String problem) {
        try {
            return answer.join();
        } catch (CompletionException _) {
            throw new TradeException(TradeException.Reason.UNANSWERED, problem + " in time");
        }
    }
}

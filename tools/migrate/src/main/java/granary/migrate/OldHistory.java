package granary.migrate;

import granary.client.GranaryClient;
import granary.client.answer.Answer;
import granary.client.keys.PaymentKeys;
import granary.client.trade.TradeException;
import granary.protocol.genesis.Timing;
import granary.protocol.register.MemberBook;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.state.RefusalPage;
import granary.protocol.state.RefusalQuery;
import granary.protocol.state.Result;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionKey;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Reads from the ledger what became of transactions of release 0.2. */
final class OldHistory {
    /** How long one answer may take. */
    static final Duration PATIENCE = Duration.ofMinutes(2);

    private static final int FEEDS_AT_ONCE = 8;
    private static final int OUTCOMES_AT_ONCE = 512;
    private static final long ANNOUNCED_SLACK_MILLIS = 10_000;

    private final GranaryClient client;
    private final OldBlocks blocks;
    private final Timing timing;
    private final Consumer<String> progress;
    private long announcedMillis;

    OldHistory(GranaryClient client, OldBlocks blocks, Timing timing, Consumer<String> progress) {
        this.client = client;
        this.blocks = blocks;
        this.timing = timing;
        this.progress = progress;
    }

    List<OldOutcome> outcomes(List<TransactionKey> keys, Function<TransactionKey, Optional<OldOutcome>> known) {
        return keys.stream()
                .gather(Gatherers.windowFixed(OUTCOMES_AT_ONCE))
                .flatMap(some -> some.stream()
                        .map(key -> known.apply(key)
                                .map(CompletableFuture::completedFuture)
                                .orElseGet(() -> outcome(key)))
                        .toList()
                        .stream())
                .map(outcome -> proven(outcome, "no executor proved how an old transaction ended"))
                .toList();
    }

    /** Returns the bodies of transactions that have used their ids, in the same order. */
    List<TransactionBody> bodies(List<OldOutcome> ran) {
        var bodies = new HashMap<TransactionKey, TransactionBody>();
        Map<Long, Set<TransactionKey>> byBlock = ran.stream()
                .collect(Collectors.groupingBy(
                        OldOutcome::height, Collectors.mapping(OldOutcome::transaction, Collectors.toSet())));
        try {
            for (var block : byBlock.entrySet()) {
                blocks.fetch(block.getKey(), block.getValue(), PaymentKeys.within(PATIENCE))
                        .forEach((key, transaction) -> bodies.put(key, transaction.body()));
            }
        } catch (TimeoutException e) {
            throw new TradeException(TradeException.Reason.UNANSWERED, e.getMessage() + " in time");
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new TradeException(TradeException.Reason.UNANSWERED, "the upgrade was interrupted");
        }
        return ran.stream()
                .map(each -> Objects.requireNonNull(bodies.get(each.transaction())))
                .toList();
    }

    /** That a transaction never ran can be proven only once its window has closed. */
    private CompletableFuture<OldOutcome> outcome(TransactionKey key) {
        long closesMillis = key.id().timeMillis() + timing.idWindowMillis();
        long nowMillis = System.currentTimeMillis();
        if (closesMillis > Math.max(nowMillis, announcedMillis)) {
            announcedMillis = closesMillis + ANNOUNCED_SLACK_MILLIS;
            progress.accept("Release 0.2 left a transaction without an answer, which may take until %s."
                    .formatted(Instant.ofEpochMilli(announcedMillis).truncatedTo(ChronoUnit.SECONDS)));
        }
        return client.outcome(key, PATIENCE.plusMillis(Math.max(0, closesMillis - nowMillis)))
                .thenApply(OldHistory::ended);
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

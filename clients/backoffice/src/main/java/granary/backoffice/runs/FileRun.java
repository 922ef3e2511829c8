package granary.backoffice.runs;

import granary.client.keys.Attempt;
import granary.client.keys.KeyView;
import granary.client.keys.KeyedNote;
import granary.client.keys.Note;
import granary.protocol.keys.Claim;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;

/** One try at paying one file within its run: first {@link #look}, and once the owed rows have been checked, {@link #pay}. */
public final class FileRun {
    /** This note takes an unused item out of a version, to make way for the next. */
    private static final Note WITHDRAWN = new Note.Rejected(1);

    private final PaymentRuns runs;
    private final RunLog log;
    private final RunKeys names;
    private final RunRows rows;
    private final String name;
    private final boolean isNamed;
    private final boolean retryRefused;
    private final OptionalInt replaces;

    /** A payment that is to be signed, under this id and with this claim. */
    public record Order(Payment payment, TransactionId id, Claim claim) {}

    private record Item(PaymentKey key, int row, long payer) {}

    /** What a look saw. Its owed rows are the only ones that {@link #pay} may sign. */
    public static final class Look {
        private final RunHistory history;
        private final RunTally tally;
        private final boolean isTheRunsFile;

        private Look(RunHistory history, RunTally tally, boolean isTheRunsFile) {
            this.history = history;
            this.tally = tally;
            this.isTheRunsFile = isTheRunsFile;
        }

        public RunTally tally() {
            return tally;
        }

        /** Returns the number that an edit must name, which is 0 until the run has a file. */
        public int version() {
            return history.versions().size();
        }

        /** Whether the run may still pay rows that this file lacks, without being told to replace it. */
        public boolean leavesOtherRowsPayable() {
            return !isTheRunsFile && !history.cancelled();
        }
    }

    FileRun(PaymentRuns runs, RunRows rows, String name, boolean isNamed, boolean retryRefused, OptionalInt replaces) {
        this.runs = runs;
        this.rows = rows;
        this.name = name;
        this.isNamed = isNamed;
        this.retryRefused = retryRefused;
        this.replaces = replaces;
        log = runs.log();
        names = runs.names();
    }

    public String name() {
        return name;
    }

    /** Sends nothing. Throws a {@link RunStoppedException} if the run has to be named, or has another file. */
    public Look look() {
        KeyView view = log.view();
        RunHistory history = runs.history(name, view);
        RunTally tally = tally(history, retryRefused && !history.cancelled());
        if (!isNamed) {
            if (history.last()
                    .filter(last -> !last.opening().file().equals(rows.digest()))
                    .isPresent()) {
                throw RunStoppedException.needsName("the run of these rows has gone on with other rows");
            }
            requireOwnPairs(history, owedIn(tally), view);
        }
        if (!history.cancelled() && tally.strays().isEmpty() && !mayWrite(history) && !changesNothing(history, tally)) {
            throw RunStoppedException.hasAnotherFile(name, history.versions().size());
        }
        return new Look(history, tally, history.isOf(rows.digest()));
    }

    /**
     * Makes an edit the run's file though its rows cannot be paid yet, so that those which it removes are not paid meanwhile.
     * Returns how the run then stands. It sends nothing for a file that is no edit.
     */
    public Look replaceWithoutPaying(Look look) {
        if (!isEdit(look.history) || !look.tally.strays().isEmpty()) {
            return look;
        }
        var _ = openNextVersion(look.history, false);
        return look();
    }

    /**
     * Pays the rows that the look found owed, and returns how the file then stands. A look with strays pays nothing. Throws
     * a {@link RunStoppedException} if another process gets in the way.
     *
     * @param sign returns a transaction for each order, in any order, with all its signatures but the claim's. Many threads call it at once
     * @param answered is told the uses of each lot of rows
     */
    public RunTally pay(
            Look look, Function<List<Order>, List<Transaction>> sign, Consumer<Collection<KeyUse>> answered) {
        RunHistory history = look.history;
        if (!needsWriting(history, look.tally)) {
            return look.tally;
        }
        if (history.cancelled()) {
            return finishCancelling();
        }
        CompletableFuture<Void> marked = mark(history, owedIn(look.tally));
        try {
            if (items(history).isEmpty() || isRetry(history) || isEdit(history)) {
                history = openNextVersion(history, retryRefused);
            }
            if (history.cancelled()) {
                return finishCancelling();
            }
            if (!rows.match(history.outcomes()).strays().isEmpty()) {
                return tally(history, false);
            }
            return payItems(history, look.tally, marked, sign, answered);
        } finally {
            marked.exceptionally(_ -> null).join();
        }
    }

    private boolean isEdit(RunHistory history) {
        return !history.cancelled()
                && replaces.equals(OptionalInt.of(history.versions().size()));
    }

    /** Nothing in a file shows whether it is an edit or the file from before one, so only the version that it names can. */
    private boolean mayWrite(RunHistory history) {
        return history.isOf(rows.digest())
                || replaces.orElse(0) == history.versions().size();
    }

    /** Whether the run's file is paid in full, and these rows differ from it only by some that were refused. */
    private static boolean changesNothing(RunHistory history, RunTally tally) {
        return tally.isFinal()
                && history.last()
                        .filter(last -> last.opening().rows() == tally.settled())
                        .isPresent();
    }

    /** A new file is recorded even if it leaves nothing to pay, since it may have removed an unpaid row. */
    private boolean needsWriting(RunHistory history, RunTally tally) {
        boolean isUnfinished = !tally.isFinal() || tally.inFlight();
        boolean isNew = isEdit(history) || (isNamed && !history.isOf(rows.digest()));
        return tally.strays().isEmpty()
                && (history.cancelled() ? isUnfinished : mayWrite(history) && (isUnfinished || isNew));
    }

    /** Whoever began the cancellation may have been killed, and the rows have no final answer until their keys are used. */
    private RunTally finishCancelling() {
        var _ = runs.cancel(name);
        return tally(runs.history(name, log.view()), false);
    }

    /** A named run goes on whatever its marks show, so its version can be opened meanwhile. Only its rows wait for them. */
    private CompletableFuture<Void> mark(RunHistory history, List<Payment> owed) {
        var marks = new PairMarks(log, names, history.id(), history.oldId());
        if (isNamed) {
            return CompletableFuture.runAsync(() -> marks.takeOrShare(owed), Thread::startVirtualThread);
        }
        marks.takeFree(owed);
        requireOwnPairs(history, owed, log.view());
        return CompletableFuture.completedFuture(null);
    }

    private void requireOwnPairs(RunHistory history, List<Payment> owed, KeyView view) {
        new PairMarks(log, names, history.id(), history.oldId())
                .contested(owed, view)
                .ifPresent(payment -> {
                    throw RunStoppedException.needsName(
                            "another run has payments from %d to %d".formatted(payment.from(), payment.to()));
                });
    }

    /** Returns the history after one try. Another process may have opened that version, or paid a row that the file lacks. */
    private RunHistory openNextVersion(RunHistory seen, boolean mayRetry) {
        var _ = log.write(
                seen.unused().stream()
                        .map(item -> new KeyedNote(item, KeyedNote.NO_CONTENT, WITHDRAWN))
                        .toList(),
                _ -> {});
        RunHistory closed = runs.history(name, log.view());
        boolean retries = mayRetry && isRetry(closed);
        RunRows.Match match = rows.match(standing(closed, retries));
        if (closed.versions().size() > seen.versions().size() || !match.strays().isEmpty()) {
            return closed;
        }
        if (!closed.unused().isEmpty()) {
            throw new IllegalStateException("a view lacks notes that this process has seen saved");
        }
        var opening = new RunVersion.Opening(
                rows.digest(),
                rows.size(),
                rows.digestOf(match.owed()),
                match.owed().size(),
                retries);
        var _ = log.write(
                opening.under(names.version(closed.id(), closed.versions().size())));
        return runs.history(name, log.view());
    }

    private RunTally payItems(
            RunHistory history,
            RunTally checked,
            CompletableFuture<Void> marked,
            Function<List<Order>, List<Transaction>> sign,
            Consumer<Collection<KeyUse>> answered) {
        List<Integer> items = items(history).orElseThrow(() -> RunStoppedException.overtaken(name));
        RunVersion version = history.versions().getLast();
        List<Integer> unused = version.unused();
        if (!areOwed(unused.parallelStream().map(items::get).toList(), checked)) {
            throw RunStoppedException.overtaken(name);
        }
        // A payer's rows go together, so that they can share signatures.
        List<Item> unpaid = unused.parallelStream()
                .map(position -> new Item(
                        version.items().get(position),
                        items.get(position),
                        rows.payment(items.get(position)).from()))
                .sorted(Comparator.comparingLong(Item::payer))
                .toList();
        try {
            marked.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
        RunHistory after = history.with(log.useSideBySide(
                unpaid.parallelStream().map(Item::key).toList(),
                (attempt, start) -> sign.apply(attempt.open().stream()
                        .map(index ->
                                order(attempt, index, unpaid.get(start + index).row()))
                        .toList()),
                uses -> {
                    answered.accept(uses);
                    // A note shows that an edit or a cancellation is taking the items, and more payments would only
                    // race it.
                    return uses.stream().noneMatch(KeyUse::note);
                }));
        if (after.cancelled()) {
            return finishCancelling();
        }
        if (items(after).isEmpty()) {
            throw RunStoppedException.overtaken(name);
        }
        return tally(after, false);
    }

    /** Rows that are alike stand for each other. */
    private boolean areOwed(List<Integer> unpaid, RunTally tally) {
        return (!tally.cancelled() && unpaid.equals(tally.owed()))
                || new HashSet<>(owedIn(tally))
                        .containsAll(unpaid.stream().map(rows::payment).toList());
    }

    private Order order(Attempt attempt, int index, int row) {
        Payment payment = rows.payment(row);
        Claim claim = attempt.claim(index, rows.fingerprint(row), List.of(), RowOutcome.detailOf(payment.transfer()));
        return new Order(payment, attempt.newId(), claim);
    }

    /** Returns the row of each item of the last version, if that was opened for this file and has none withdrawn. */
    private Optional<List<Integer>> items(RunHistory history) {
        return history.last()
                .filter(last -> last.opening().file().equals(rows.digest())
                        && last.notes().noneMatch(WITHDRAWN::equals))
                .flatMap(last -> Optional.of(
                                rows.match(history.outcomesBeforeLast()).owed())
                        .filter(owed ->
                                rows.digestOf(owed).equals(last.opening().owed())));
    }

    private boolean isRetry(RunHistory history) {
        return retryRefused && !history.outcomes().stream().allMatch(RowOutcome::isSettled);
    }

    private static List<RowOutcome> standing(RunHistory history, boolean withoutRefusals) {
        return history.outcomes().parallelStream()
                .filter(outcome -> outcome.isSettled() || !withoutRefusals)
                .toList();
    }

    private RunTally tally(RunHistory history, boolean withoutRefusals) {
        RunRows.Match match = rows.match(standing(history, withoutRefusals));
        List<PaymentKey> unused = history.unused();
        return new RunTally(
                match.outcomes(),
                match.owed(),
                !unused.isEmpty(),
                match.strays(),
                history.cancelled() && unused.isEmpty(),
                history.height());
    }

    private List<Payment> owedIn(RunTally tally) {
        return tally.cancelled()
                ? List.of()
                : tally.owed().parallelStream().map(rows::payment).toList();
    }
}

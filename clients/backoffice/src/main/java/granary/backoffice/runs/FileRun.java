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
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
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
    private final FileTry tried;

    /** How many versions the run had when this try last dated its file. */
    private int versionsSeen = Integer.MAX_VALUE;

    /** A payment that is to be signed, under this id and with this claim. */
    public record Order(Payment payment, TransactionId id, Claim claim) {}

    /** What a look saw. Its owed rows are the only ones that {@link #pay} may sign. */
    public static final class Look {
        private final RunHistory history;
        private final RunTally tally;
        private final FileDates dates;

        private Look(RunHistory history, RunTally tally, FileDates dates) {
            this.history = history;
            this.tally = tally;
            this.dates = dates;
        }

        public RunTally tally() {
            return tally;
        }

        public boolean isOfARunThatExists() {
            return history.exists();
        }
    }

    FileRun(PaymentRuns runs, RunRows rows, String name, boolean isNamed, boolean retryRefused, FileTry tried) {
        this.runs = runs;
        this.rows = rows;
        this.name = name;
        this.isNamed = isNamed;
        this.retryRefused = retryRefused;
        this.tried = tried;
        log = runs.log();
        names = runs.names();
    }

    public String name() {
        return name;
    }

    /** Sends nothing. Throws a {@link RunStoppedException} if the run has to be named, or has left this file behind. */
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
        FileDates dates = date(history, view);
        if (!tally.strays().isEmpty()) {
            tried.forget(rows.digest());
        }
        // A retry of the file from before an edit cannot be told from a wish to undo the edit.
        if (history.hasReplaced(rows.digest(), dates)
                && !history.cancelled()
                && tally.strays().isEmpty()
                && (!tally.isFinal() || tally.inFlight())) {
            FileDates last = history.versions().getLast().opening().dates();
            throw !history.hasHad(rows.digest()) && dates.triedMillis() > last.triedMillis()
                    ? RunStoppedException.savedEarlier(name, last)
                    : RunStoppedException.replaced(name);
        }
        if (!history.hasHad(rows.digest())
                && tally.strays().isEmpty()
                && !owedIn(tally).isEmpty()) {
            tried.unsentEditOf(dates, rows.digest()).ifPresent(edit -> {
                throw RunStoppedException.savedEarlier(name, edit);
            });
        }
        return new Look(history, tally, dates);
    }

    /**
     * Pays the rows that the look found owed, and returns how the file then stands. A look with strays pays nothing. Throws
     * a {@link RunStoppedException} if another process gets in the way.
     *
     * @param sign returns a transaction for each order, with all its signatures but the claim's. Many threads call it at once
     * @param answered is told the uses of each lot of rows
     */
    public RunTally pay(
            Look look, Function<List<Order>, List<Transaction>> sign, Consumer<Collection<KeyUse>> answered) {
        RunHistory history = look.history;
        if (!needsWriting(history, look.tally, look.dates)) {
            return look.tally;
        }
        if (!history.cancelled()) {
            mark(history, owedIn(look.tally));
            if (items(history).isEmpty() || isRetry(history)) {
                history = openNextVersion(history, datesToRecord(history, look.dates));
                var _ = date(history, log.view());
            }
        }
        if (history.cancelled()) {
            return finishCancelling();
        }
        if (!rows.match(history.outcomes()).strays().isEmpty()) {
            return tally(history, false);
        }
        return payItems(history, look.tally, sign, answered);
    }

    /** The folder keeps its note of the file only until the ledger knows the file. */
    private FileDates date(RunHistory history, KeyView view) {
        if (history.versions().size() > versionsSeen) {
            tried.overtakenBy(history.versions().getLast().opening().dates(), rows.digest(), view.timeMillis());
        }
        versionsSeen = history.versions().size();
        FileDates dates = tried.note(rows.digest(), view.timeMillis());
        if (history.hasHad(rows.digest()) || history.cancelled()) {
            tried.forget(rows.digest());
        }
        return dates;
    }

    /** An edit is recorded even if it leaves nothing to pay, since it may have removed an unpaid row. */
    private boolean needsWriting(RunHistory history, RunTally tally, FileDates dates) {
        boolean isNewEdit = history.last().isPresent()
                && !history.cancelled()
                && (history.hasReplaced(rows.digest(), dates)
                        ? (tally.settled() == rows.size()
                                && dates.wasSavedAfter(
                                        history.versions().getLast().opening().dates()))
                        : !history.hasHad(rows.digest()));
        return tally.strays().isEmpty() && (!tally.isFinal() || tally.inFlight() || isNewEdit);
    }

    /** A file that the run has had keeps the last version's dates, or its retry would replace an edit that waits for funds. */
    private FileDates datesToRecord(RunHistory history, FileDates own) {
        Optional<FileDates> last =
                history.last().map(version -> version.opening().dates());
        return history.hasHad(rows.digest())
                ? last.orElseThrow()
                : tried.earlierFiles(rows.digest())
                        .map(other -> own.triedAt(other.triedMillis() + 1))
                        .reduce(own.notBefore(last.orElse(own)), FileDates::notBefore);
    }

    /** Whoever began the cancellation may have been killed, and the rows have no final answer until their keys are used. */
    private RunTally finishCancelling() {
        var _ = runs.cancel(name);
        return tally(runs.history(name, log.view()), false);
    }

    private void mark(RunHistory history, List<Payment> owed) {
        var marks = new PairMarks(log, names, history.id(), history.oldId());
        if (isNamed) {
            marks.takeOrShare(owed);
        } else {
            marks.takeFree(owed);
            requireOwnPairs(history, owed, log.view());
        }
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
    private RunHistory openNextVersion(RunHistory seen, FileDates dates) {
        var _ = log.write(
                seen.unused().stream()
                        .map(item -> new KeyedNote(item, KeyedNote.NO_CONTENT, WITHDRAWN))
                        .toList(),
                _ -> {});
        RunHistory closed = runs.history(name, log.view());
        boolean retries = isRetry(closed);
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
                retries,
                dates);
        var _ = log.write(
                opening.under(names.version(closed.id(), closed.versions().size())));
        return runs.history(name, log.view());
    }

    private RunTally payItems(
            RunHistory history,
            RunTally checked,
            Function<List<Order>, List<Transaction>> sign,
            Consumer<Collection<KeyUse>> answered) {
        List<Integer> items = items(history).orElseThrow(() -> RunStoppedException.overtaken(name));
        List<Integer> unpaid =
                history.versions().getLast().unused().stream().map(items::get).toList();
        if (!areOwed(unpaid, checked)) {
            throw RunStoppedException.overtaken(name);
        }
        RunHistory after = history.with(log.useSideBySide(
                history.unused(),
                (attempt, start) -> sign.apply(attempt.open().stream()
                        .map(index -> order(attempt, index, unpaid.get(start + index)))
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
        return history.outcomes().stream()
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
                : tally.owed().stream().map(rows::payment).toList();
    }
}

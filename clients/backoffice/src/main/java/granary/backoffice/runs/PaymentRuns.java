package granary.backoffice.runs;

import granary.client.keys.Claimant;
import granary.client.keys.KeyView;
import granary.client.keys.KeyedNote;
import granary.client.keys.Note;
import granary.client.keys.PaymentKeys;
import granary.client.paidbefore.OldRunKeys;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.transaction.Transaction;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;

/** A member's runs. The methods block, and throw as those of {@link PaymentKeys} do. */
public final class PaymentRuns {
    /** A cancellation has at most this many notes in memory. */
    public static final int CANCELLED_AT_ONCE = 4096;

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

    private final RunLog log;
    private final RunKeys names;
    private final OldRunKeys oldKeys;

    /**
     * @param keys of the member's log of runs
     * @param timeout how long the ledger may be silent
     */
    public PaymentRuns(PaymentKeys keys, Duration timeout) {
        Claimant claimant = keys.claimant();
        log = new RunLog(keys, timeout);
        names = new RunKeys(claimant.secret());
        oldKeys = OldRunKeys.of(claimant.secret());
    }

    private PaymentRuns(RunLog log, RunKeys names, OldRunKeys oldKeys) {
        this.log = log;
        this.names = names;
        this.oldKeys = oldKeys;
    }

    /** Returns the same runs with another timeout, without asking the member's key for its secrets again. */
    public PaymentRuns within(Duration timeout) {
        return new PaymentRuns(new RunLog(log.keys(), timeout), names, oldKeys);
    }

    public static String requireName(String name) {
        MalformedException.require(
                NAME.matcher(name).matches(), "a run's name has up to 64 letters, digits, dots and dashes");
        return name;
    }

    /** Returns these rows in the named run, or else in the run of exactly these rows. It writes nothing yet. */
    public FileRun of(List<Payment> payments, Optional<String> name, boolean retryRefused) {
        return of(payments, name, retryRefused, OptionalInt.empty());
    }

    /** Does the same for rows that may be an edit, which names the version that it replaces. */
    public FileRun of(List<Payment> payments, Optional<String> name, boolean retryRefused, OptionalInt replaces) {
        var rows = new RunRows(names, payments);
        return new FileRun(
                this,
                rows,
                name.map(PaymentRuns::requireName).orElseGet(() -> nameOf(rows)),
                name.isPresent(),
                retryRefused,
                replaces);
    }

    /** Waits until the log has what the member's other processes have reported. */
    public void catchUp() {
        var _ = log.viewNow();
    }

    public RunStatus status(String name) {
        return status(requireName(name), log.viewNow());
    }

    /** Ends the run for good, whether or not it has begun. Rows that it has paid stay paid, and no other can be. */
    public RunStatus cancel(String name) {
        return cancel(name, _ -> {});
    }

    /** Cancels likewise, and shows {@code signed} the notes before they are sent. */
    public RunStatus cancel(String name, Consumer<List<Transaction>> signed) {
        RunOutline run = outline(requireName(name), log.viewNow());
        while (!run.cancelled()) {
            var _ = log.write(List.of(KeyedNote.cancelling(run.nextVersion())), signed);
            run = outline(name, log.view());
        }
        run.lastItems()
                .map(KeyedNote::cancelling)
                .gather(Gatherers.windowFixed(CANCELLED_AT_ONCE))
                .forEachOrdered(notes -> log.write(notes, signed));
        return status(name, log.view());
    }

    RunHistory history(String name, KeyView view) {
        return RunHistory.read(outline(name, view), view);
    }

    private RunStatus status(String name, KeyView view) {
        return RunStatus.read(name, outline(name, view.exact()), view.exact());
    }

    private RunOutline outline(String name, KeyView view) {
        return RunOutline.read(names.run(name), oldKeys.run(name), names, oldKeys, view);
    }

    RunLog log() {
        return log;
    }

    RunKeys names() {
        return names;
    }

    /** Release 0.2's name for the rows may be imported after they were paid under their own, which then stands. */
    private String nameOf(RunRows rows) {
        KeyView view = log.view();
        String own = "rows-%.20s".formatted(rows.digest());
        return view.find(oldKeys.name(rows.digest())).flatMap(Note::in).orElse(null) instanceof Note.Other(Bytes name)
                        && !outline(own, view).exists()
                ? new String(name.array(), StandardCharsets.UTF_8)
                : own;
    }
}

package granary.backoffice.runs;

import granary.client.keys.KeyView;
import granary.client.keys.Note;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * All that a view of the key log has of one run.
 *
 * @param oldId the run's key among those of release 0.2, whether or not it is one
 * @param old what release 0.2 did in this run
 */
record RunHistory(
        PaymentKey id,
        PaymentKey oldId,
        List<RowOutcome> old,
        List<RunVersion> versions,
        boolean cancelled,
        long height) {
    static RunHistory read(RunOutline outline, KeyView view) {
        var versions = new ArrayList<RunVersion>();
        for (RunVersion.Opening opening : outline.openings()) {
            List<PaymentKey> items = outline.items(versions.size()).parallel().toList();
            versions.add(new RunVersion(
                    opening, items, items.parallelStream().map(view::find).toList()));
        }
        Map<TransactionKey, RowOutcome> old = new LinkedHashMap<>();
        outline.oldOutcomes(view).forEach(one -> old.putIfAbsent(one.transaction(), one));
        return new RunHistory(
                outline.id(),
                outline.oldRun(),
                List.copyOf(old.values()),
                versions,
                outline.cancelled(),
                view.height());
    }

    Optional<RunVersion> last() {
        return versions.isEmpty() ? Optional.empty() : Optional.of(versions.getLast());
    }

    /** Whether the last version was opened for this file. */
    boolean isOf(Fingerprint file) {
        return last().filter(last -> last.opening().file().equals(file)).isPresent();
    }

    /** Returns the keys under which the run may still pay. */
    List<PaymentKey> unused() {
        return last().map(version -> version.unused().parallelStream()
                        .map(version.items()::get)
                        .toList())
                .orElse(List.of());
    }

    List<RowOutcome> outcomes() {
        List<RowOutcome> standing = outcomesBeforeLast();
        last().ifPresent(version -> standing.addAll(version.outcomes()));
        return standing;
    }

    /** Returns the outcomes that stood when the last version opened: every payment, and the refusals since the last retry. */
    List<RowOutcome> outcomesBeforeLast() {
        var standing = new ArrayList<>(old);
        for (int number = 0; number < versions.size(); number++) {
            if (versions.get(number).opening().retries()) {
                standing.removeIf(outcome -> !outcome.isSettled());
            }
            if (number < versions.size() - 1) {
                standing.addAll(versions.get(number).outcomes());
            }
        }
        return standing;
    }

    /** Returns this history with what its reader has learnt since from receipts. */
    RunHistory with(Map<PaymentKey, KeyUse> learnt) {
        RunVersion last = versions.getLast();
        List<Optional<KeyUse>> uses = IntStream.range(0, last.items().size())
                .parallel()
                .mapToObj(at -> last.uses()
                        .get(at)
                        .or(() -> Optional.ofNullable(learnt.get(last.items().get(at)))))
                .toList();
        var later = new RunVersion(last.opening(), last.items(), uses);
        var all = new ArrayList<>(versions);
        all.set(all.size() - 1, later);
        return new RunHistory(
                id,
                oldId,
                old,
                all,
                cancelled || later.notes().anyMatch(Note.Cancelled.class::isInstance),
                learnt.values().parallelStream().mapToLong(KeyUse::height).reduce(height, Math::max));
    }
}

package granary.backoffice.runs;

import granary.client.keys.KeyView;
import granary.client.keys.Note;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * All that a view of the key log has of one run.
 *
 * @param old what release 0.2 did in this run
 */
record RunHistory(PaymentKey id, List<RowOutcome> old, List<RunVersion> versions, boolean cancelled, long height) {
    /**
     * A view may gain uses while it is read. So the versions are found first and their items then, and a version is never
     * seen without the uses that had to come before it.
     */
    static RunHistory read(PaymentKey named, PaymentKey oldRun, RunKeys names, KeyView view) {
        // An old run may have had two names, and goes on as one run under either.
        boolean isOld = view.find(names.oldPart(oldRun, 0)).isPresent()
                && view.find(names.version(named, 0)).isEmpty();
        PaymentKey id = isOld ? oldRun : named;
        var openings = new ArrayList<RunVersion.Opening>();
        Optional<KeyUse> next = view.find(names.version(id, 0));
        while (next.flatMap(RunVersion.Opening::in).isPresent()) {
            openings.add(next.flatMap(RunVersion.Opening::in).orElseThrow());
            next = view.find(names.version(id, openings.size()));
        }
        var versions = new ArrayList<RunVersion>();
        for (RunVersion.Opening opening : openings) {
            versions.add(RunVersion.read(names.version(id, versions.size()), opening, names, view));
        }
        return new RunHistory(id, oldOutcomes(oldRun, names, view), versions, next.isPresent(), view.height());
    }

    boolean exists() {
        return cancelled || !versions.isEmpty() || !old.isEmpty();
    }

    Optional<RunVersion> last() {
        return versions.isEmpty() ? Optional.empty() : Optional.of(versions.getLast());
    }

    /** Returns the keys under which the run may still pay. */
    List<PaymentKey> unused() {
        return last().map(version ->
                        version.unused().stream().map(version.items()::get).toList())
                .orElse(List.of());
    }

    List<RowOutcome> outcomes() {
        List<RowOutcome> standing = outcomesBeforeLast();
        last().ifPresent(version -> version.outcomes().forEach(standing::add));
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
                versions.get(number).outcomes().forEach(standing::add);
            }
        }
        return standing;
    }

    /** Returns this history with what its reader has learnt since from receipts. */
    RunHistory with(Map<PaymentKey, KeyUse> learnt) {
        RunVersion last = versions.getLast();
        var uses = new ArrayList<>(last.uses());
        last.unused()
                .forEach(at ->
                        uses.set(at, Optional.ofNullable(learnt.get(last.items().get(at)))));
        var later = new RunVersion(last.opening(), last.items(), uses);
        var all = new ArrayList<>(versions);
        all.set(all.size() - 1, later);
        return new RunHistory(
                id,
                old,
                all,
                cancelled || later.notes().anyMatch(Note.Cancelled.class::isInstance),
                learnt.values().stream().mapToLong(KeyUse::height).reduce(height, Math::max));
    }

    /** Parts may overlap, and an import that was killed leaves one with gaps. */
    private static List<RowOutcome> oldOutcomes(PaymentKey oldRun, RunKeys names, KeyView view) {
        Map<TransactionKey, RowOutcome> found = new LinkedHashMap<>();
        for (int number = 0; ; number++) {
            PaymentKey part = names.oldPart(oldRun, number);
            if (!(view.find(part).flatMap(Note::in).orElse(null) instanceof Note.Opened(int count))) {
                return List.copyOf(found.values());
            }
            for (int position = 0; position < count; position++) {
                view.find(names.item(part, position))
                        .flatMap(RowOutcome::in)
                        .ifPresent(outcome -> found.merge(
                                outcome.transaction(), outcome, (first, second) -> first.anyMemo() ? second : first));
            }
        }
    }
}

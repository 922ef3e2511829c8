package granary.backoffice.runs;

import granary.client.keys.KeyView;
import granary.client.keys.Note;
import granary.client.paidbefore.OldRunKeys;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A run's versions, without their items, of which there may be millions. A view may gain uses while it is read, so the
 * versions are found first, and none is seen without the uses that had to come before it.
 *
 * @param oldParts how many outcomes each part that was imported from release 0.2 has
 */
record RunOutline(
        RunKeys names,
        OldRunKeys oldKeys,
        PaymentKey id,
        PaymentKey oldRun,
        List<Integer> oldParts,
        List<RunVersion.Opening> openings,
        boolean cancelled) {
    static RunOutline read(PaymentKey named, PaymentKey oldRun, RunKeys names, OldRunKeys oldKeys, KeyView view) {
        var oldParts = new ArrayList<Integer>();
        while (view.find(oldKeys.part(oldRun, oldParts.size()))
                        .flatMap(Note::in)
                        .orElse(null)
                instanceof Note.Opened(int count)) {
            oldParts.add(count);
        }
        // An old run of which something ran may have had two names, and goes on as one run under either. A late import
        // can come between two processes that open the run, so the keys that were opened first stand.
        boolean ranBefore = oldParts.stream().anyMatch(count -> count > 0);
        PaymentKey id = Stream.of(named, oldRun)
                .flatMap(run -> view.exact().find(names.version(run, 0)).map(use -> Map.entry(run, use)).stream())
                .min(Map.Entry.comparingByValue(
                        Comparator.comparingLong(KeyUse::height).thenComparingInt(KeyUse::position)))
                .map(Map.Entry::getKey)
                .orElse(ranBefore ? oldRun : named);
        var openings = new ArrayList<RunVersion.Opening>();
        Optional<KeyUse> next = view.exact().find(names.version(id, 0));
        while (next.flatMap(RunVersion.Opening::in).isPresent()) {
            openings.add(next.flatMap(RunVersion.Opening::in).orElseThrow());
            next = view.find(names.version(id, openings.size()));
        }
        return new RunOutline(names, oldKeys, id, oldRun, oldParts, openings, next.isPresent());
    }

    boolean exists() {
        return cancelled || !openings.isEmpty() || !oldParts.isEmpty();
    }

    PaymentKey nextVersion() {
        return names.version(id, openings.size());
    }

    Stream<PaymentKey> items(int version) {
        return itemsOf(names.version(id, version), openings.get(version).items());
    }

    Stream<PaymentKey> lastItems() {
        return openings.isEmpty() ? Stream.empty() : items(openings.size() - 1);
    }

    /** One transaction may be in several parts, and an import that was killed leaves a part with gaps. */
    Stream<RowOutcome> oldOutcomes(KeyView view) {
        return IntStream.range(0, oldParts.size())
                .boxed()
                .flatMap(part -> itemsOf(oldKeys.part(oldRun, part), oldParts.get(part)))
                .flatMap(item -> view.find(item).flatMap(RowOutcome::in).stream());
    }

    private Stream<PaymentKey> itemsOf(PaymentKey whole, int count) {
        return IntStream.range(0, count).mapToObj(position -> names.item(whole, position));
    }
}

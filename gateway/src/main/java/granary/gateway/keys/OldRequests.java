package granary.gateway.keys;

import granary.client.keys.KeyView;
import granary.client.keys.KeyedNote;
import granary.client.keys.Note;
import granary.client.upgrade.OldIds;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.state.Outcome;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the requests of release 0.2 in the log, where {@link OldGateway} has put them. */
public record OldRequests(RequestNames names, OldIds ids) {
    static final String ID_KIND = "keys";

    /** The last bits of an old fingerprint came from the secret of one journal, which may be lost. */
    static final int JOURNAL_BITS = 12;

    /** What ran of one request that no journal had, in the request's order. */
    public record Trace(String spelling, List<Note.Earlier> transactions) {
        public boolean hasPaid() {
            return transactions.stream().anyMatch(each -> each.outcome().equals(Optional.of(Outcome.SETTLED)));
        }
    }

    /** Returns the note of a journal's request under one of these spellings, of which something ran, or else nothing. */
    public Optional<KeyUse> journalled(KeyView view, List<String> spellings, boolean ran) {
        return spellings.stream()
                .flatMap(spelling -> view.find(names.old(spelling, ran)).stream())
                .findFirst();
    }

    /** A short fingerprint has 36 bits, so some of these may be of other keys. */
    public List<Trace> traces(KeyView view, List<String> spellings) {
        return spellings.stream()
                .flatMap(spelling -> {
                    long shortFingerprint = ids.fingerprint(spelling) >>> JOURNAL_BITS;
                    return series(view, 0, index -> names.trace(shortFingerprint, index))
                            .map(first -> new Trace(spelling, withItems(view, first)));
                })
                .toList();
    }

    /** Returns the notes that record an old request. The last is the request's own, and any before it are a bulk's items. */
    public List<KeyedNote> notes(String spelling, Fingerprint fingerprint, List<Note.Earlier> transactions) {
        PaymentKey key = names.old(
                spelling, transactions.stream().anyMatch(each -> each.outcome().isPresent()));
        if (transactions.size() == 1) {
            return List.of(new KeyedNote(key, fingerprint, transactions.getFirst()));
        }
        List<PaymentKey> items = names.items(key, fingerprint, transactions.size());
        return Stream.concat(
                        IntStream.range(0, items.size())
                                .mapToObj(
                                        place -> new KeyedNote(items.get(place), fingerprint, transactions.get(place))),
                        Stream.of(
                                new KeyedNote(key, fingerprint, new BulkOpening(items.size(), List.of(), true).note())))
                .toList();
    }

    private List<Note.Earlier> withItems(KeyView view, Note.Earlier first) {
        return Stream.concat(Stream.of(first), series(view, 1, index -> names.traceItem(first.transaction(), index)))
                .toList();
    }

    private static Stream<Note.Earlier> series(KeyView view, int from, IntFunction<PaymentKey> keyAt) {
        return IntStream.iterate(from, index -> index + 1)
                .mapToObj(index -> view.find(keyAt.apply(index)).flatMap(Note::in))
                .takeWhile(Optional::isPresent)
                .map(note -> (Note.Earlier) note.orElseThrow());
    }
}

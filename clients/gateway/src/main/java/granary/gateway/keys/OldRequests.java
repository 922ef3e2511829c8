package granary.gateway.keys;

import granary.client.keys.KeyView;
import granary.client.keys.KeyedNote;
import granary.client.keys.Note;
import granary.client.upgrade.OldIds;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.TransactionKey;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the requests of release 0.2 in the log, where {@link OldGateway} has put them. */
public record OldRequests(RequestNames names, OldIds ids) {
    static final String ID_KIND = "keys";

    /** The last bits of an old fingerprint came from the secret of one journal, which may be lost. */
    static final int JOURNAL_BITS = 12;

    /** The key of a request whose ids the caller chose began with the latest of them. */
    private static final Pattern CHOSEN_ID = Pattern.compile("id:(\\p{XDigit}{8})-(\\p{XDigit}{4})-7");

    /** What ran of one request that no journal had, in the request's order. */
    public record Trace(String spelling, List<Note.Earlier> transactions) {
        public boolean hasPaid() {
            return OldRequests.hasPaid(transactions);
        }

        public TransactionKey first() {
            return transactions.getFirst().transaction();
        }
    }

    /** Returns the time of the id that the key names, if it names one. */
    static Optional<Long> idTimeIn(String spelling) {
        Matcher id = CHOSEN_ID.matcher(spelling);
        return id.lookingAt()
                ? Optional.of(HexFormat.fromHexDigitsToLong(id.group(1) + id.group(2)))
                : Optional.empty();
    }

    /** Returns the note of a journal's request under one of these spellings, and rather one that has paid. */
    public Optional<KeyUse> journalled(KeyView view, List<String> spellings) {
        return Stream.of(true, false)
                .flatMap(paid -> spellings.stream().map(spelling -> names.old(spelling, paid)))
                .flatMap(key -> view.find(key).stream())
                .findFirst();
    }

    /**
     * Returns the traces, with those that have paid first. A short fingerprint has 36 bits, so some may be of other keys.
     */
    public List<Trace> traces(KeyView view, List<String> spellings) {
        return spellings.stream()
                .flatMap(spelling -> {
                    long shortFingerprint = ids.fingerprint(spelling) >>> JOURNAL_BITS;
                    return series(view, 0, index -> names.trace(shortFingerprint, index))
                            .map(first -> new Trace(spelling, withItems(view, first)));
                })
                .sorted(Comparator.comparing(Trace::hasPaid).reversed())
                .toList();
    }

    /** Returns the notes that record an old request. The last is the request's own, and any before it are a bulk's items. */
    public List<KeyedNote> notes(String spelling, Fingerprint fingerprint, List<Note.Earlier> transactions) {
        PaymentKey key = names.old(spelling, hasPaid(transactions));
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

    private static boolean hasPaid(List<Note.Earlier> transactions) {
        return transactions.stream().anyMatch(each -> each.outcome().equals(Optional.of(Outcome.SETTLED)));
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

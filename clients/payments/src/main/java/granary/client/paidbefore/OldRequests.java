package granary.client.paidbefore;

import granary.client.keys.Claimant;
import granary.client.keys.KeyView;
import granary.client.keys.Note;
import granary.client.keys.PaymentKeys;
import granary.client.keys.PaymentSecret;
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

/** Finds the requests of release 0.2 in the log, where the upgrade has put them. */
public record OldRequests(PaymentSecret secret, OldIds ids) {
    public static final String ID_KIND = "keys";

    /** The last bits of an old fingerprint came from the secret of one journal, which may be lost. */
    public static final int JOURNAL_BITS = 12;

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

    /** Returns nothing for a member that has always had payment keys. */
    public static Optional<OldRequests> of(Claimant claimant) {
        return claimant.predatesPaymentKeys()
                ? Optional.of(new OldRequests(claimant.secret(), OldIds.ofMember(claimant.secret(), ID_KIND)))
                : Optional.empty();
    }

    /** A caller could choose its id, if the key named it. Such a request left no trace of its key. */
    public boolean namesAnOldId(KeyView view, List<String> spellings) {
        return spellings.stream()
                .map(CHOSEN_ID::matcher)
                .filter(Matcher::lookingAt)
                .map(id -> HexFormat.fromHexDigitsToLong(id.group(1) + id.group(2)))
                .anyMatch(millis -> view.find(PaymentKeys.UPGRADED)
                        .filter(upgraded -> millis < upgraded.timeMillis())
                        .isPresent());
    }

    /** Returns the note of a journal's request under one of these spellings, and rather one that has paid. */
    public Optional<KeyUse> journalled(KeyView view, List<String> spellings) {
        return Stream.of(true, false)
                .flatMap(paid -> spellings.stream().map(spelling -> request(spelling, paid)))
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
                    return series(view, 0, index -> trace(shortFingerprint, index))
                            .map(first -> new Trace(spelling, withItems(view, first)));
                })
                .sorted(Comparator.comparing(Trace::hasPaid).reversed())
                .toList();
    }

    /** One journal may have a request that expired or was refused, and another the same request as paid. */
    public PaymentKey request(String spelling, boolean paid) {
        return secret.key(paid ? "old request" : "unpaid old request", spelling);
    }

    /** Names the first transaction of each old request whose ids had this short fingerprint. */
    public PaymentKey trace(long shortFingerprint, int index) {
        return secret.key("old trace", out -> out.i64(shortFingerprint).i32(index));
    }

    /** Names the further transactions of such a request, from 1. */
    public PaymentKey traceItem(TransactionKey first, int index) {
        return secret.key("old trace's item", out -> out.put(first).i32(index));
    }

    public static boolean hasPaid(List<Note.Earlier> transactions) {
        return transactions.stream().anyMatch(each -> each.outcome().equals(Optional.of(Outcome.SETTLED)));
    }

    private List<Note.Earlier> withItems(KeyView view, Note.Earlier first) {
        return Stream.concat(Stream.of(first), series(view, 1, index -> traceItem(first.transaction(), index)))
                .toList();
    }

    private static Stream<Note.Earlier> series(KeyView view, int from, IntFunction<PaymentKey> keyAt) {
        return IntStream.iterate(from, index -> index + 1)
                .mapToObj(index -> view.find(keyAt.apply(index)).flatMap(Note::in))
                .takeWhile(Optional::isPresent)
                .map(note -> (Note.Earlier) note.orElseThrow());
    }
}

package granary.backoffice.files;

import granary.backoffice.iso20022.CreditTransfer;
import granary.backoffice.iso20022.PaymentInitiation;
import granary.client.journal.ForgottenRefusals;
import granary.client.journal.JournalMemory;
import granary.protocol.crypto.Hash;
import granary.protocol.state.Result;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the ledger has shown of a forgotten file with the message id of a given one.
 *
 * @param usedId whether there was such a file
 * @param paid the ids under which it settled payments of the given file
 * @param timeMillis the time in its ids, if the given file may be that one
 * @param bodies the hashes of its transactions that settled or were refused
 */
record FileTraces(boolean usedId, Set<TransactionId> paid, Optional<Long> timeMillis, Set<Hash> bodies) {
    /** A stranger can add refusals, so they count only if nothing was paid. */
    static FileTraces of(PaymentInitiation file, PaymentFingerprints fingerprints, JournalMemory memory) {
        FileMark mark = FileMark.of(fingerprints.ids(), file.messageId());
        List<TransactionKey> paid = memory.everForgotten(fingerprints.byFile(mark));
        List<Result> refused = fingerprints.refusalsOf(mark, memory.refusals());
        Map<Long, List<CreditTransfer>> byTag = new HashMap<>();
        for (CreditTransfer asked : file.transfers()) {
            fingerprints
                    .tagsOf(asked)
                    .forEach(tag ->
                            byTag.computeIfAbsent(tag, _ -> new ArrayList<>(1)).add(asked));
        }
        // Two large files share some tag by chance. An entry shows its end-to-end id, and a refusal 12 more bits of it.
        Function<TransactionKey, Stream<CreditTransfer>> candidates =
                key -> byTag.getOrDefault(fingerprints.tagIn(key), List.of()).stream()
                        .filter(asked -> fingerprints.fits(key, asked.endToEndId()));
        List<TransactionKey> own = paidAs(
                paid,
                key -> candidates
                        .apply(key)
                        .flatMap(asked -> fingerprints.byName(asked).stream())
                        .anyMatch(name -> memory.everForgotten(name).contains(key)));
        Optional<TransactionId> id = paid.isEmpty()
                ? ForgottenRefusals.idAmong(refused.stream()
                        .filter(refusal ->
                                candidates.apply(refusal.key()).findAny().isPresent()))
                : own.stream().map(TransactionKey::id).findFirst();
        return new FileTraces(
                !paid.isEmpty() || !refused.isEmpty(),
                own.stream().map(TransactionKey::id).collect(Collectors.toSet()),
                id.map(TransactionId::timeMillis),
                Stream.concat(paid.stream(), refused.stream().map(Result::key))
                        .map(TransactionKey::bodyHash)
                        .collect(Collectors.toSet()));
    }

    /** Whether the given file has a payment that was paid, and not by one of these transactions. */
    boolean showPaymentsBeside(List<Transaction> known) {
        return !known.stream()
                .map(signed -> signed.key().id())
                .collect(Collectors.toSet())
                .containsAll(paid);
    }

    boolean areOfAnotherFile() {
        return usedId && timeMillis.isEmpty();
    }

    /**
     * Ids of one time may come from the files of several folders. So a file that lacks some of them may still have paid
     * the others, though a time of which it lacks none is preferred.
     */
    private static List<TransactionKey> paidAs(List<TransactionKey> paid, Predicate<TransactionKey> isInFile) {
        Collection<List<TransactionKey>> byTime = paid.stream()
                .collect(Collectors.groupingBy(key -> key.id().timeMillis(), TreeMap::new, Collectors.toList()))
                .values();
        return Stream.concat(
                        byTime.stream().filter(together -> together.stream().allMatch(isInFile)), byTime.stream())
                .map(together -> together.stream().filter(isInFile).toList())
                .filter(own -> !own.isEmpty())
                .findFirst()
                .orElse(List.of());
    }
}

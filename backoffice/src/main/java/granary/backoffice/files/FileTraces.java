package granary.backoffice.files;

import granary.backoffice.iso20022.PaymentInitiation;
import granary.client.journal.ForgottenRefusals;
import granary.client.journal.JournalMemory;
import granary.protocol.crypto.Hash;
import granary.protocol.state.Result;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the ledger has shown of a forgotten file with the message id of a given one.
 *
 * @param usedId whether there was such a file
 * @param paid whether any of its payments settled
 * @param timeMillis the time in its ids, if the given file may be that one
 * @param bodies the hashes of its transactions that settled or were refused
 */
record FileTraces(boolean usedId, boolean paid, Optional<Long> timeMillis, Set<Hash> bodies) {
    /** A stranger can add refusals, so they never show that a file lacks a payment. */
    static FileTraces of(PaymentInitiation file, PaymentFingerprints fingerprints, JournalMemory memory) {
        FileMark mark = FileMark.of(fingerprints.ids(), file.messageId());
        List<TransactionKey> paid = memory.everForgotten(fingerprints.byFile(mark));
        List<Result> refused = fingerprints.refusalsOf(mark, memory.refusals());
        Set<Long> tags = file.transfers().stream()
                .flatMap(asked -> fingerprints.tagsOf(asked).stream())
                .collect(Collectors.toSet());
        Optional<TransactionId> id = paid.isEmpty()
                ? ForgottenRefusals.idAmong(
                        refused.stream().filter(refusal -> tags.contains(fingerprints.tagIn(refusal.key()))))
                : paid.stream()
                        .collect(Collectors.groupingBy(key -> key.id().timeMillis(), TreeMap::new, Collectors.toList()))
                        .values()
                        .stream()
                        .filter(together ->
                                together.stream().map(fingerprints::tagIn).allMatch(tags::contains))
                        .map(together -> together.getFirst().id())
                        .findFirst();
        return new FileTraces(
                !paid.isEmpty() || !refused.isEmpty(),
                !paid.isEmpty(),
                id.map(TransactionId::timeMillis),
                Stream.concat(paid.stream(), refused.stream().map(Result::key))
                        .map(TransactionKey::bodyHash)
                        .collect(Collectors.toSet()));
    }

    /** Whether the given file has paid, and not by any of these transactions. */
    boolean showPaymentsBeside(List<Transaction> known) {
        return paid
                && timeMillis.isPresent()
                && known.stream()
                        .noneMatch(
                                signed -> timeMillis.get() == signed.key().id().timeMillis());
    }

    boolean areOfAnotherFile() {
        return usedId && timeMillis.isEmpty();
    }
}

package granary.backoffice.files;

import granary.backoffice.files.TransferCheck.Payable;
import granary.backoffice.files.TransferCheck.Result;
import granary.backoffice.iso20022.CreditTransfer;
import granary.backoffice.iso20022.PaymentInitiation;
import granary.client.interbank.PaymentRouter;
import granary.client.journal.ForgottenRefusals;
import granary.client.journal.ForgottenTransaction;
import granary.client.journal.JournalMemory;
import granary.client.journal.TaggedIds;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Makes the bodies of one file's transactions, and knows by their ids the payments that the journal has forgotten. An id
 * has a fingerprint of its payment's debtor and end-to-end id, and a short one of its file as its serial number. A file
 * that was itself forgotten gets the ids that it had, so it makes the same transactions and has the same outcomes.
 */
final class FileBodies {
    private final FilePayer payer;
    private final PaymentRouter router;
    private final TaggedIds ids;
    private final PaymentFingerprints fingerprints;
    private final int serial;
    private final List<Optional<ForgottenTransaction>> forgotten;
    private final Optional<TransactionId> refused;
    private final long timeMillis;

    FileBodies(FilePayer payer, JournalMemory memory, PaymentInitiation file, PaymentRouter router) {
        this.payer = payer;
        this.router = router;
        ids = payer.journal().recovery().ids();
        fingerprints = new PaymentFingerprints(ids);
        serial = Math.floorMod(ids.fingerprint("file/" + file.messageId()), TaggedIds.SERIALS);
        forgotten = file.transfers().stream().map(asked -> find(memory, asked)).toList();
        refused = ForgottenRefusals.idAmong(file.transfers().stream()
                .flatMap(asked -> fingerprints.refusalsOf(asked, memory.refusals()).stream())
                .filter(refusal -> TaggedIds.serialIn(refusal.key().id()) == serial));
        timeMillis = forgotten.stream()
                .flatMap(Optional::stream)
                .map(paid -> paid.key().id())
                .filter(id -> TaggedIds.serialIn(id) == serial)
                .findFirst()
                .or(() -> refused)
                .map(TransactionId::timeMillis)
                .orElseGet(payer.clock()::millis);
    }

    boolean remembersTheSameAs(FileBodies other) {
        return forgottenKeys().equals(other.forgottenKeys()) && refused.equals(other.refused);
    }

    TransactionBody of(Payable payable) {
        long debtor = payable.transfer().from();
        var direct = new TransactionBody(
                TransactionBody.networkTag(payer.genesis()),
                ids.id(debtor, timeMillis, fingerprints.inId(debtor, payable.asked()), serial),
                debtor,
                payable.signers().stream().map(Signer::publicKey).toList(),
                List.of(payable.transfer()),
                payable.asked().reference().forLedger(),
                Bytes.EMPTY);
        return payable.route().map(route -> router.through(route, direct)).orElse(direct);
    }

    /**
     * Rejects each payment that the ledger has shown as paid, unless it makes that very transaction again.
     *
     * @param checked the file's payments as they were first checked, in its order
     * @param routed the same, as they would now be signed or rejected
     */
    List<Result> unlessForgotten(List<Result> checked, List<Result> routed) {
        return IntStream.range(0, routed.size())
                .mapToObj(place -> forgotten
                        .get(place)
                        .filter(paid -> !(routed.get(place) instanceof Payable payable
                                && of(payable).hash().equals(paid.key().bodyHash())))
                        .map(paid -> repeated(paid, checked.get(place)))
                        .orElse(routed.get(place)))
                .toList();
    }

    private List<Optional<TransactionKey>> forgottenKeys() {
        return forgotten.stream()
                .map(paid -> paid.map(ForgottenTransaction::key))
                .toList();
    }

    private Optional<ForgottenTransaction> find(JournalMemory memory, CreditTransfer asked) {
        Optional<ForgottenTransaction> found = payer.ibans()
                .numberOf(asked.debtor())
                .flatMap(debtor -> memory.forgotten(fingerprints.byNumber(debtor, asked.endToEndId())).stream()
                        .findFirst())
                .or(() -> memory.forgotten(fingerprints.byName(asked)).stream().findFirst());
        found.ifPresent(paid -> payer.mandate().requireDebtor(paid.key().origin()));
        return found;
    }

    private static Result repeated(ForgottenTransaction paid, Result asked) {
        String fate = "was paid as transaction %s, by a file that the journal does not have"
                .formatted(paid.key().id());
        return TransferCheck.repeat(asked, paid.payment(), fate);
    }
}

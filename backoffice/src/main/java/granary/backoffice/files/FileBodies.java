package granary.backoffice.files;

import granary.backoffice.files.TransferCheck.Payable;
import granary.backoffice.files.TransferCheck.Result;
import granary.backoffice.iso20022.CreditTransfer;
import granary.backoffice.iso20022.PaymentInitiation;
import granary.client.interbank.PaymentRouter;
import granary.client.journal.ForgottenTransaction;
import granary.client.journal.JournalMemory;
import granary.client.journal.TaggedIds;
import granary.client.trade.TradeException;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionKey;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Makes the bodies of one file's transactions, and knows by their ids the payments that the journal has forgotten. An id
 * has a fingerprint of its payment's debtor and end-to-end id, and the {@link FileMark} of its file. A file
 * that was itself forgotten gets the ids that it had, so it makes the same transactions and has the same outcomes.
 */
final class FileBodies {
    private final FilePayer payer;
    private final PaymentInitiation file;
    private final PaymentRouter router;
    private final TaggedIds ids;
    private final PaymentFingerprints fingerprints;
    private final FileMark mark;
    private final List<Optional<ForgottenTransaction>> forgotten;
    private final Set<CreditTransfer> withSpareTag = new HashSet<>();
    private final FileTraces traces;
    private final long timeMillis;

    FileBodies(
            FilePayer payer, JournalMemory memory, IbanHolders holders, PaymentInitiation file, PaymentRouter router) {
        this.payer = payer;
        this.file = file;
        this.router = router;
        ids = payer.journal().recovery().ids();
        fingerprints = new PaymentFingerprints(ids);
        mark = FileMark.of(ids, file.messageId());
        traces = FileTraces.of(file, fingerprints, memory);
        forgotten = file.transfers().stream()
                .map(asked -> find(memory, holders, asked))
                .toList();
        timeMillis =
                traces.timeMillis().orElseGet(() -> mark.timeUpTo(payer.clock().millis()));
        var taken = new HashSet<List<Long>>();
        for (CreditTransfer asked : file.transfers()) {
            payer.ibans()
                    .numberOf(asked.debtor())
                    .filter(debtor -> !taken.add(List.of(debtor, fingerprints.inId(mark, debtor, asked, false))))
                    .ifPresent(_ -> withSpareTag.add(asked));
        }
    }

    FileTraces traces() {
        return traces;
    }

    boolean remembersTheSameAs(FileBodies other) {
        return forgottenKeys().equals(other.forgottenKeys()) && traces.equals(other.traces);
    }

    TransactionBody of(Payable payable) {
        long debtor = payable.transfer().from();
        long fingerprint = fingerprints.inId(mark, debtor, payable.asked(), withSpareTag.contains(payable.asked()));
        var direct = new TransactionBody(
                TransactionBody.networkTag(payer.genesis()),
                ids.id(debtor, timeMillis, fingerprint, mark.serial()),
                debtor,
                payable.signers().stream().map(Signer::publicKey).toList(),
                List.of(payable.transfer()),
                payable.asked().reference().forLedger(),
                Bytes.EMPTY);
        return payable.route().map(route -> router.through(route, direct)).orElse(direct);
    }

    /** Whether this makes a transaction again that the file had when it was forgotten. Its outcome is final. */
    boolean ranBefore(Result routed) {
        return traces.usedId()
                && routed instanceof Payable payable
                && traces.bodies().contains(of(payable).hash());
    }

    /** Returns the rejection of the payment at this place, if the ledger has shown it as paid. */
    Optional<Result> asRepeat(int place, Result checked) {
        return forgotten.get(place).map(paid -> repeated(paid, file.transfers().get(place), checked));
    }

    /**
     * Leaves the file unanswered if it may itself have paid the payment at this place, which a rejection would deny. Only
     * another amount proves that it has not, since an IBAN may have named another account then.
     */
    void requireNotPaidByThisFile(int place, Result checked) {
        Optional<ForgottenTransaction> own = forgotten
                .get(place)
                .filter(paid -> traces.bodies().contains(paid.key().bodyHash()))
                .filter(paid -> TransferCheck.transferIn(checked).stream()
                        .allMatch(asked -> asked.amount() == paid.payment().amount()));
        if (own.isPresent()) {
            throw new TradeException(
                    TradeException.Reason.UNANSWERED,
                    "payment %d was paid under this MsgId as transaction %s, which the journal has lost and cannot sign again"
                                    .formatted(place + 1, own.get().key().id())
                            + " now. Send the file again when its route, keys, IBANs and text are as they were."
                            + " Under a new MsgId, only what is unpaid would be paid");
        }
    }

    private List<Optional<TransactionKey>> forgottenKeys() {
        return forgotten.stream()
                .map(paid -> paid.map(ForgottenTransaction::key))
                .toList();
    }

    private Optional<ForgottenTransaction> find(JournalMemory memory, IbanHolders holders, CreditTransfer asked) {
        Optional<ForgottenTransaction> found = payer.ibans()
                .numberOf(asked.debtor())
                .flatMap(debtor -> memory.forgotten(fingerprints.byNumber(debtor, asked.endToEndId())).stream()
                        .findFirst())
                .or(() -> fingerprints.byName(asked).stream()
                        .flatMap(name -> memory.forgotten(name).stream())
                        .findFirst())
                .or(() -> holders.of(asked.debtor()).stream()
                        .flatMap(holder -> memory.forgotten(fingerprints.byNumber(holder, asked.endToEndId())).stream())
                        // What this file itself paid under another name is another of its payments.
                        .filter(paid -> !traces.bodies().contains(paid.key().bodyHash()))
                        .findFirst());
        found.ifPresent(paid -> payer.mandate().requireDebtor(paid.key().origin()));
        return found;
    }

    private static Result repeated(ForgottenTransaction paid, CreditTransfer asked, Result checked) {
        String fate = "was paid as transaction %s, by a file that the journal does not have"
                .formatted(paid.key().id());
        return TransferCheck.repeat(
                asked,
                checked,
                paid.payment(),
                paid.entry().reference(),
                paid.entry().timeMillis(),
                fate);
    }
}

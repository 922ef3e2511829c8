package granary.backoffice.files;

import granary.backoffice.files.FileKeys.Likeness;
import granary.backoffice.files.FileRecord.Cancelled;
import granary.backoffice.files.FileRecord.Opened;
import granary.backoffice.files.FileRecord.Ran;
import granary.backoffice.iso20022.AccountName;
import granary.backoffice.iso20022.IbanTable;
import granary.backoffice.iso20022.PaymentReference;
import granary.backoffice.iso20022.PaymentStatus;
import granary.client.keys.Attempt;
import granary.client.keys.KeyAnswer;
import granary.client.keys.KeyView;
import granary.client.keys.KeyedNote;
import granary.client.keys.Note;
import granary.client.trade.TradeException;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Says what became of a message id or of a debtor's end-to-end id, and cancels what of either is unused. It never pays.
 * Its methods block, and throw a {@link TradeException} if the ledger does not answer in time.
 */
public record FileEnquiry(FileLog log, IbanTable ibans, Mandate mandate, Supplier<Duration> timeLeft) {
    public MessageState message(String messageId) {
        requireId("a MsgId", messageId);
        return messageIn(log.keys().viewNow(timeLeft), messageId);
    }

    /** Keeps any file from using the id, or if one has, rejects those of its payments that are undecided. */
    public MessageState cancelMessage(String messageId) {
        requireId("a MsgId", messageId);
        Optional<KeyUse> known = log.message(log.keys().view(timeLeft), messageId);
        KeyUse message = known.orElseGet(
                () -> cancel(List.of(log.names().message(messageId))).getFirst());
        admit(message);
        PaymentKey file = log.names().file(messageId, message.fingerprint());
        List<Optional<KeyUse>> items = log.items(log.keys().view(timeLeft), messageId, message);
        IntStream.range(0, items.size())
                .filter(position -> items.get(position).isEmpty())
                .mapToObj(position -> log.names().item(file, position))
                .toList()
                // A payer works from the front, and would stay ahead of a cancellation that did too.
                .reversed()
                .stream()
                .gather(Gatherers.windowFixed(FilePayer.AT_ONCE))
                .forEach(this::cancel);
        return messageIn(log.keys().view(timeLeft), messageId);
    }

    public EndToEndState payment(long debtor, String endToEndId) {
        requireId("an EndToEndId", endToEndId);
        mandate.requireDebtor(debtor);
        KeyView view = log.keys().viewNow(timeLeft);
        return guards(view, debtor, endToEndId)
                .taken()
                .map(use -> stateOf(debtor, endToEndId, use))
                .orElse(new EndToEndState(debtor, endToEndId, KeyState.UNUSED, Optional.empty(), view.height()));
    }

    /** Keeps every file from paying the id, under the debtor's number and its IBANs, unless one has. */
    public EndToEndState cancelPayment(long debtor, String endToEndId) {
        requireId("an EndToEndId", endToEndId);
        mandate.requireDebtor(debtor);
        PaymentKey byNumber = log.names().byNumber(debtor, endToEndId);
        List<KeyAnswer> answers = log.keys().use(List.of(byNumber), timeLeft, attempt -> {
            Guards guards = guards(attempt.view(), debtor, endToEndId);
            FileRecord record = guards.taken()
                    .map(taken -> Guards.echo(taken, _ -> Likeness.SAME))
                    .orElseGet(Cancelled::new);
            return sign(
                    attempt,
                    List.of(attempt.note(
                            0,
                            guards.taken().map(KeyUse::fingerprint).orElse(KeyedNote.NO_CONTENT),
                            guards.free().stream()
                                    .filter(key -> !key.equals(byNumber))
                                    .toList(),
                            record.toNote())));
        });
        return stateOf(debtor, endToEndId, usesIn(answers).getFirst());
    }

    private MessageState messageIn(KeyView growing, String messageId) {
        KeyView view = growing.exact();
        Optional<KeyUse> used = log.message(view, messageId);
        if (used.isEmpty()) {
            return new MessageState(messageId, KeyState.UNUSED, List.of(), view.height());
        }
        KeyUse message = used.get();
        admit(message);
        List<Optional<KeyUse>> items = log.items(view, messageId, message);
        List<PaymentStatus> statuses = items.stream()
                .map(item -> item.map(use -> LedgerStatuses.of(FileRecord.of(use), Optional.empty()))
                        .orElseGet(PaymentStatus.Pending::new))
                .toList();
        statuses.forEach(status -> status.transaction().ifPresent(signed -> mandate.requireDebtor(signed.origin())));
        return new MessageState(
                messageId,
                FileRecord.of(message) instanceof Opened ? KeyState.USED : KeyState.CANCELLED,
                statuses,
                view.height());
    }

    private void admit(KeyUse message) {
        if (FileRecord.of(message) instanceof Opened opened) {
            if (opened.debtors().isEmpty()) {
                mandate.requireEveryDebtor();
            }
            opened.debtors().forEach(mandate::requireDebtor);
            mandate.makeRoomFor(opened.count());
        }
    }

    private Guards guards(KeyView view, long debtor, String endToEndId) {
        List<PaymentKey> oldKeys = log.forgotten().stream()
                .flatMap(old -> ibans.ibansOf(debtor).stream()
                        .flatMap(iban -> old.byName(AccountName.iban(iban).inOldIds(), endToEndId).stream()))
                .toList();
        return Guards.in(view, log.names().guards(debtor, endToEndId, ibans), oldKeys);
    }

    private EndToEndState stateOf(long debtor, String endToEndId, KeyUse use) {
        Optional<Ran> paid = FileRecord.of(use).payment();
        paid.ifPresent(ran -> mandate.requireDebtor(ran.transaction().origin()));
        return new EndToEndState(
                debtor,
                endToEndId,
                paid.isPresent() ? KeyState.USED : KeyState.CANCELLED,
                paid.map(ran -> new PaymentStatus.Settled(ran.transaction(), ran.timeMillis())),
                use.height());
    }

    private List<KeyUse> cancel(List<PaymentKey> keys) {
        return usesIn(log.keys()
                .use(
                        keys,
                        timeLeft,
                        attempt -> sign(
                                attempt,
                                attempt.open().stream()
                                        .map(index -> attempt.note(
                                                index, KeyedNote.NO_CONTENT, List.of(), new Note.Cancelled()))
                                        .toList())));
    }

    private List<Transaction> sign(Attempt attempt, List<TransactionBody> cancellations) {
        List<Transaction> signed = attempt.signNotes(cancellations);
        mandate.signed(signed.stream().map(Transaction::key).toList());
        mandate.requireInForce();
        return signed;
    }

    private static List<KeyUse> usesIn(List<KeyAnswer> answers) {
        return answers.stream()
                .map(answer -> switch (answer) {
                    case KeyAnswer.Used used -> used.use();
                    case KeyAnswer.Unknown _ ->
                        throw new TradeException(
                                TradeException.Reason.UNANSWERED,
                                "the ledger has not saved the cancellation yet, so it may still be paid. Cancel it again");
                })
                .toList();
    }

    /** A file's ids are read without the spaces around them, so an id with any would seem unused for ever. */
    private static void requireId(String what, String id) {
        if (id.isEmpty() || id.length() > PaymentReference.MAX_ID_CHARS || !id.equals(id.strip())) {
            throw new TradeException(
                    TradeException.Reason.MALFORMED, what + " has 1 to 35 characters, and no space at either end");
        }
    }
}

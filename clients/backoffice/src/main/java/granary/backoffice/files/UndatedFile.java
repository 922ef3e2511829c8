package granary.backoffice.files;

import granary.backoffice.files.FileKeys.Likeness;
import granary.backoffice.files.FileRecord.Ran;
import granary.backoffice.files.FileRecord.Repeat;
import granary.backoffice.files.FileStanding.Open;
import granary.backoffice.iso20022.CreditTransfer;
import granary.backoffice.iso20022.IbanTable;
import granary.backoffice.iso20022.PaymentInitiation;
import granary.client.keys.KeyView;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Earlier releases opened a file without its dates and its order, which only its payments show. */
final class UndatedFile {
    /** Their opening took the file's key and the message id's, and none for its meaning. */
    private static final int KEYS = 2;

    private UndatedFile() {}

    static boolean isOpenedBy(KeyUse opening) {
        return opening.keys().size() == KEYS;
    }

    /**
     * Whether the file that was opened under this key had other dates than this one. Those releases let a redated copy
     * finish a file, so one payment with each date is enough.
     */
    static boolean hadOtherDates(KeyView view, FileLog log, PaymentKey key, PaymentInitiation file) {
        var agreeing = new HashMap<String, Boolean>();
        for (int position = 0; position < file.transfers().size(); position++) {
            CreditTransfer asked = file.transfers().get(position);
            log.item(view, key, position)
                    .flatMap(use -> agrees(use, asked, log.names()))
                    .ifPresent(agrees -> agreeing.merge(asked.date().written(), agrees, Boolean::logicalOr));
        }
        return agreeing.containsValue(false);
    }

    /**
     * Finds the file of which this is a copy in another order or with other labels. Those releases noted no order, so each
     * payment must be found by its transaction. One that was not paid may have been changed, and then nothing is returned.
     */
    static Optional<Open> reordered(
            KeyView view, FileLog log, PaymentInitiation file, IbanTable ibans, TransferCheck check) {
        FileKeys names = log.names();
        Optional<KeyUse> opening = view.find(names.message(file.messageId()))
                .filter(use -> use.keys().size() <= KEYS);
        List<Optional<KeyUse>> items =
                opening.map(use -> log.items(view, file.messageId(), use)).orElse(List.of());
        if (opening.isEmpty() || items.size() != file.transfers().size()) {
            return Optional.empty();
        }
        Map<Optional<TransactionKey>, Deque<Integer>> free = IntStream.range(0, items.size())
                .boxed()
                .collect(Collectors.groupingBy(
                        position -> items.get(position).flatMap(UndatedFile::traceOf),
                        Collectors.toCollection(ArrayDeque::new)));
        var positions = new ArrayList<Integer>();
        for (CreditTransfer asked : file.transfers()) {
            Optional<Integer> position = check.check(asked).meant().stream()
                    .flatMap(transfer -> tracesOf(asked, transfer, view, names, ibans))
                    .flatMap(trace -> Stream.ofNullable(free.get(Optional.of(trace))))
                    .filter(alike -> !alike.isEmpty())
                    .findFirst()
                    .map(Deque::remove);
            if (position.isEmpty()) {
                return Optional.empty();
            }
            positions.add(position.get());
        }
        return Optional.of(
                new Open(names.file(file.messageId(), opening.get().fingerprint()), positions, Optional.empty()));
    }

    /** Only what was paid shows its end-to-end id. */
    private static Optional<TransactionKey> traceOf(KeyUse item) {
        return switch (FileRecord.of(item)) {
            case Ran ran -> ran.payment().map(Ran::transaction);
            case Repeat(Likeness likeness, Ran paid) when likeness == Likeness.SAME -> Optional.of(paid.transaction());
            default -> Optional.empty();
        };
    }

    private static Stream<TransactionKey> tracesOf(
            CreditTransfer asked, Transfer transfer, KeyView view, FileKeys names, IbanTable ibans) {
        Optional<Ran> paid = Guards.in(view, names.guards(asked, ibans), List.of())
                .taken()
                .flatMap(use -> FileRecord.of(use)
                        .payment()
                        .filter(ran ->
                                names.compare(transfer, asked, use.fingerprint(), ran.timeMillis()) == Likeness.SAME));
        return paid.map(Ran::transaction).stream();
    }

    /** Returns nothing if the use shows no date. A transfer of version 0.2 shows only that the date had come. */
    private static Optional<Boolean> agrees(KeyUse use, CreditTransfer asked, FileKeys names) {
        return switch (FileRecord.of(use)) {
            case Ran _ when !use.note() -> Optional.of(names.hasPurposeOf(asked, use.fingerprint()));
            case Ran old when old.outcome().isPresent() -> Optional.of(!old.precedes(asked.date()));
            case Repeat(Likeness likeness, Ran paid)
            when likeness == Likeness.SAME ->
                Optional.of(names.hasPurposeOf(asked, use.fingerprint())
                        || (names.hasOldReferenceOf(asked, use.fingerprint()) && !paid.precedes(asked.date())));
            default -> Optional.empty();
        };
    }
}

package granary.backoffice.files;

import granary.backoffice.files.FileKeys.Likeness;
import granary.backoffice.files.FileRecord.Ran;
import granary.backoffice.files.FileRecord.Repeat;
import granary.backoffice.iso20022.CreditTransfer;
import granary.backoffice.iso20022.PaymentInitiation;
import granary.client.keys.KeyView;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import java.util.HashMap;
import java.util.Optional;

/** Earlier releases opened a file without its dates, which only its payments show. */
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

package granary.backoffice.files;

import granary.backoffice.files.FileRecord.Declined;
import granary.backoffice.files.FileRecord.Opened;
import granary.backoffice.iso20022.PaymentInitiation;
import granary.backoffice.iso20022.Rejection;
import granary.backoffice.iso20022.Rejection.Reason;
import granary.client.keys.KeyView;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.transaction.TransactionKey;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the log says of a file as a whole. */
sealed interface FileStanding {
    /** Its message id is free. */
    record Unused() implements FileStanding {}

    record Refused(Rejection rejection, long height) implements FileStanding {}

    /** It has its message id, or had it under version 0.2. Its payments' keys derive from {@code key}. */
    record Open(PaymentKey key, Optional<ForgottenFile> forgotten) implements FileStanding {}

    static FileStanding in(KeyView view, FileLog log, PaymentInitiation file) {
        FileKeys names = log.names();
        String id = file.messageId();
        // A view can grow, and one note uses both keys. So the message's is read first, lest it seem another file's.
        Optional<KeyUse> message = view.find(names.message(id));
        Optional<KeyUse> trace = log.forgottenMessage(view, id);
        Optional<ForgottenKeys> traced = log.forgotten().filter(_ -> trace.isPresent());
        PaymentKey oldKey = names.file(id, names.oldContent(file.oldDigest()));
        if (view.find(oldKey).isPresent()) {
            return new Open(oldKey, traced.flatMap(keys -> ForgottenFile.in(view, log, keys, file, Set.of())));
        }
        PaymentKey key = keyOf(file, names);
        return view.find(key)
                .map(use -> of(use, key, file))
                .or(() -> traced.flatMap(
                                keys -> ForgottenFile.in(view, log, keys, file, signed(view, log, id, message)))
                        .map(forgotten -> new Open(key, Optional.of(forgotten))))
                .or(() -> message.or(() -> trace).map(use -> new Refused(rejection(takenBy(use), file), use.height())))
                .orElseGet(Unused::new);
    }

    private static Set<TransactionKey> signed(KeyView view, FileLog log, String messageId, Optional<KeyUse> message) {
        return message.stream()
                .flatMap(use -> log.items(view, messageId, use).stream())
                .flatMap(Optional::stream)
                .flatMap(use -> FileRecord.of(use) instanceof FileRecord.Ran ran
                        ? Stream.of(ran.transaction())
                        : Stream.empty())
                .collect(Collectors.toSet());
    }

    static PaymentKey keyOf(PaymentInitiation file, FileKeys names) {
        return names.file(file.messageId(), names.content(file.digest()));
    }

    /** Interprets the use of a file's own key. */
    static FileStanding of(KeyUse use, PaymentKey key, PaymentInitiation file) {
        return FileRecord.of(use) instanceof Declined declined
                ? new Refused(rejection(declined, file), use.height())
                : new Open(key, Optional.empty());
    }

    /** Returns why no other file can have a message id with this use. */
    static Declined takenBy(KeyUse message) {
        return new Declined(
                FileRecord.of(message) instanceof Opened ? Reason.DUPLICATE_MESSAGE_ID : Reason.ORDER_CANCELLED);
    }

    /** The argument of a duplicate end-to-end id is its position. */
    static Rejection rejection(Declined declined, PaymentInitiation file) {
        return declined.reason()
                .because(
                        switch (declined.reason()) {
                            case DUPLICATE_END_TO_END_ID ->
                                "two payments from one account have the EndToEndId "
                                        + file.transfers()
                                                .get(Integer.parseInt(declined.argument()))
                                                .endToEndId();
                            case ORDER_CANCELLED -> "this MsgId was cancelled before any file had used it";
                            default ->
                                "a file with other payments has used this MsgId, and what became of that one still stands";
                        });
    }
}

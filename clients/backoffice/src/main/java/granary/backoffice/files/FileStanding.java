package granary.backoffice.files;

import granary.backoffice.files.FileRecord.Declined;
import granary.backoffice.files.FileRecord.Opened;
import granary.backoffice.iso20022.PaymentInitiation;
import granary.backoffice.iso20022.Rejection;
import granary.backoffice.iso20022.Rejection.Reason;
import granary.client.keys.KeyView;
import granary.client.paidbefore.ForgottenKeys;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.transaction.TransactionKey;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the log says of a file as a whole. */
sealed interface FileStanding {
    /** Its message id is free. */
    record Unused() implements FileStanding {}

    record Refused(Rejection rejection, long height) implements FileStanding {}

    /**
     * It has its message id, or had it under version 0.2.
     *
     * @param key from which its payments' keys derive
     * @param positions where each of its payments was in the copy that was opened
     */
    record Open(PaymentKey key, List<Integer> positions, Optional<ForgottenFile> forgotten) implements FileStanding {
        static Open asListed(PaymentKey key, PaymentInitiation file, Optional<ForgottenFile> forgotten) {
            return new Open(
                    key, IntStream.range(0, file.transfers().size()).boxed().toList(), forgotten);
        }
    }

    static FileStanding in(KeyView view, FileLog log, PaymentInitiation file, Supplier<Duration> timeLeft) {
        FileKeys names = log.names();
        String id = file.messageId();
        // A view can grow, and one note uses all of a file's keys. So those are read first that would make it
        // another's.
        Optional<KeyUse> message = view.find(names.message(id));
        Optional<KeyUse> trace = log.forgottenMessage(view, id);
        Optional<ForgottenKeys> traced = log.forgotten().filter(_ -> trace.isPresent());
        PaymentKey oldKey = names.file(id, names.oldContent(file.oldDigest()));
        Optional<KeyUse> old = view.find(oldKey);
        PaymentKey key = keyOf(file, names);
        Optional<KeyUse> own = view.find(key);
        Optional<KeyUse> opening = view.find(names.meaning(file));
        // A journal may be imported after its file, of which nothing ran then, has been sent again and paid.
        boolean wasOpenedAnew =
                opening.isPresent() || own.filter(UndatedFile::isOpenedBy).isPresent();
        if (old.isPresent() && !wasOpenedAnew) {
            return UndatedFile.hadOtherDates(view, log, oldKey, file)
                    ? refusedFor(old.get(), file)
                    : Open.asListed(
                            oldKey, file, traced.flatMap(keys -> ForgottenFile.in(view, log, keys, file, Set.of())));
        }
        // Of two copies that are sent at once, the later finds the message id taken.
        if (own.map(FileRecord::of).orElse(null) instanceof Declined declined
                && (opening.isEmpty() || declined.reason() != Reason.DUPLICATE_MESSAGE_ID)) {
            return new Refused(rejection(declined, file), own.orElseThrow().height());
        }
        if (opening.isPresent()) {
            PaymentKey opened = names.file(id, opening.get().fingerprint());
            return opened.equals(key)
                    ? Open.asListed(key, file, Optional.empty())
                    : new Open(
                            opened,
                            new FileOrder(log, opened, file).read(log.keys().viewNow(timeLeft)),
                            Optional.empty());
        }
        if (own.isPresent()) {
            return UndatedFile.isOpenedBy(own.get()) && !UndatedFile.hadOtherDates(view, log, key, file)
                    ? Open.asListed(key, file, Optional.empty())
                    : refusedFor(own.get(), file);
        }
        return traced.flatMap(keys -> ForgottenFile.in(view, log, keys, file, signed(view, log, id, message)))
                .<FileStanding>map(forgotten -> Open.asListed(key, file, Optional.of(forgotten)))
                .or(() -> message.or(() -> trace).map(use -> refusedFor(use, file)))
                .orElseGet(Unused::new);
    }

    private static FileStanding refusedFor(KeyUse message, PaymentInitiation file) {
        return new Refused(rejection(takenBy(message), file), message.height());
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
                                "a file with other payments or dates has used this MsgId, and what became of that one still stands";
                        });
    }
}

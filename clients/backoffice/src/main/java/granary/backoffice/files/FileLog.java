package granary.backoffice.files;

import granary.client.keys.Claimant;
import granary.client.keys.KeyView;
import granary.client.keys.PaymentKeys;
import granary.client.paidbefore.ForgottenKeys;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A member's log of keys for bank files, with the secrets that name them. All of a process's files share one. */
public final class FileLog {
    private final PaymentKeys keys;
    private final FileKeys names;
    private final Optional<ForgottenKeys> forgotten;

    /** Has the member's key sign, to derive the secrets. The caller still closes {@code keys}. */
    public FileLog(PaymentKeys keys) {
        this.keys = keys;
        Claimant claimant = keys.claimant();
        names = new FileKeys(claimant.secret());
        forgotten = ForgottenKeys.of(claimant);
    }

    PaymentKeys keys() {
        return keys;
    }

    FileKeys names() {
        return names;
    }

    Optional<ForgottenKeys> forgotten() {
        return forgotten;
    }

    Optional<KeyUse> message(KeyView view, String messageId) {
        return view.find(names.message(messageId)).or(() -> forgottenMessage(view, messageId));
    }

    /** Returns what shows that version 0.2 used this message id for a file that no journal has. */
    Optional<KeyUse> forgottenMessage(KeyView view, String messageId) {
        return forgotten.flatMap(old -> view.find(old.message(messageId)));
    }

    /** Returns what has decided the payment at this position of a file. */
    Optional<KeyUse> item(KeyView view, PaymentKey file, int position) {
        return view.find(names.item(file, position)).or(() -> view.find(names.unpaidItem(file, position)));
    }

    /** Returns the same for each payment of the file that has used a message id, or nothing if that was cancelled. */
    List<Optional<KeyUse>> items(KeyView view, String messageId, KeyUse message) {
        PaymentKey file = names.file(messageId, message.fingerprint());
        return IntStream.range(0, FileRecord.of(message) instanceof FileRecord.Opened opened ? opened.count() : 0)
                .mapToObj(position -> item(view, file, position))
                .toList();
    }
}

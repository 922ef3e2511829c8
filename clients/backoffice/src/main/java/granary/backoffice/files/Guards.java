package granary.backoffice.files;

import granary.backoffice.files.FileKeys.Likeness;
import granary.backoffice.files.FileRecord.Ran;
import granary.client.keys.KeyView;
import granary.protocol.keys.Claim;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * What a view says of an end-to-end id, under all the names of its debtor.
 *
 * @param free the keys that are unused, as many as one claim can take beside its first
 * @param taken what has paid the id under any name, or else what has cancelled it
 */
record Guards(List<PaymentKey> free, Optional<KeyUse> taken) {
    static final int MAX = Claim.MAX_KEYS - 1;

    /** The old keys are only looked up. Nothing but an import writes them. */
    static Guards in(KeyView view, List<PaymentKey> keys, List<PaymentKey> oldKeys) {
        var free = new ArrayList<PaymentKey>();
        var uses = new ArrayList<KeyUse>();
        keys.forEach(key -> view.find(key).ifPresentOrElse(uses::add, () -> free.add(key)));
        oldKeys.forEach(key -> view.find(key).ifPresent(uses::add));
        return new Guards(
                List.copyOf(free.subList(0, Math.min(free.size(), MAX))),
                uses.stream()
                        .filter(use -> FileRecord.of(use).payment().isPresent())
                        .findFirst()
                        .or(() -> uses.stream().findFirst()));
    }

    /** Returns the note that passes a use on to another key. */
    static FileRecord echo(KeyUse taken, Function<Ran, Likeness> likeness) {
        return FileRecord.of(taken)
                .payment()
                .<FileRecord>map(paid -> new FileRecord.Repeat(likeness.apply(paid), paid))
                .orElseGet(FileRecord.Cancelled::new);
    }
}

package granary.cli.ending;

import granary.protocol.transaction.Transaction;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** Records what the running command has handed to the ledger's client, so that its ending can say so for certain. */
public final class ThisTry {
    /** In rising order. */
    enum Sent {
        NOTHING,
        ONLY_NOTES,
        OPERATIONS
    }

    private static final ScopedValue<AtomicReference<Sent>> RECORD = ScopedValue.newInstance();

    private ThisTry() {}

    /** Runs one command, and returns its exit code. */
    public static int run(IntSupplier command) {
        return ScopedValue.where(RECORD, new AtomicReference<>(Sent.NOTHING)).call(command::getAsInt);
    }

    /** Must be called on the command's own thread. Any thread may then show the result a transaction that it submits. */
    public static Consumer<Transaction> recorder() {
        AtomicReference<Sent> record = record();
        return transaction -> record.accumulateAndGet(
                transaction.body().isNote() ? Sent.ONLY_NOTES : Sent.OPERATIONS,
                (before, now) -> before.compareTo(now) < 0 ? now : before);
    }

    public static boolean hasSentNothing() {
        return sent() == Sent.NOTHING;
    }

    static Sent sent() {
        return Objects.requireNonNull(record().get());
    }

    /** Outside a command nothing has been recorded, so nothing can be ruled out. */
    private static AtomicReference<Sent> record() {
        return RECORD.orElse(new AtomicReference<>(Sent.OPERATIONS));
    }
}

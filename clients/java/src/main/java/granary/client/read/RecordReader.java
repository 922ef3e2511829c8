package granary.client.read;

import granary.client.answer.AccountReading;
import granary.client.answer.RecordReading;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterRecord;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads one account or other record through the {@link VerifiedReader}, and gives it its type. */
public final class RecordReader {
    private final VerifiedReader reads;

    public RecordReader(VerifiedReader reads) {
        this.reads = reads;
    }

    public void account(long number, long timeoutMillis, Consumer<Optional<AccountReading>> answer) {
        reads.ask(
                new RecordQuery(new RecordKey.OfAccount(number)),
                timeoutMillis,
                found -> answer.accept(found.map(AccountReading::new)));
    }

    public <T extends RegisterRecord> void record(
            RecordKey key, Class<T> type, long timeoutMillis, Consumer<Optional<RecordReading<T>>> answer) {
        reads.ask(
                new RecordQuery(key),
                timeoutMillis,
                found -> answer.accept(found.map(proof -> new RecordReading<>(proof.record(type), proof))));
    }
}

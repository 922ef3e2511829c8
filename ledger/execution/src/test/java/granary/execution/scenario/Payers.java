package granary.execution.scenario;

import granary.execution.ledger.ExecutedBlock;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.keys.Claim;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.register.RecordKey;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Makes notes for an {@link ExecutionLayer}, and says what its reference ledger has logged. */
final class Payers {
    static final RecordKey.OfKeyLog BUSY = new RecordKey.OfKeyLog(1, KeyLog.REQUESTS);
    static final RecordKey.OfKeyLog QUIET = new RecordKey.OfKeyLog(0, KeyLog.TOKENS);

    private final ExecutionLayer layer;
    private long nextKey = 1_000_000;

    Payers(ExecutionLayer layer) {
        this.layer = layer;
    }

    Transaction note(RecordKey.OfKeyLog log, long sinceMillis, long key) {
        Signer member = layer.world.keys().memberSigner(log.member());
        var claim = new Claim(
                log.member(),
                log.log(),
                member.publicKey(),
                sinceMillis,
                List.of(new PaymentKey(0, key)),
                new Fingerprint(key, key),
                Bytes.wrap(new byte[(int) (key % 3)]));
        long idMillis = layer.chain.tip().timeMillis();
        return layer.world
                .keys()
                .claimed(TransactionBody.note(layer.world.genesis(), layer.idAt(idMillis), claim), member, member);
    }

    /** Finalizes a block that uses so many new keys. */
    ExecutedBlock use(RecordKey.OfKeyLog log, int count) {
        long sinceMillis =
                Math.max(layer.world.wallMillis() - 1, layer.chain.tip().timeMillis());
        return layer.order(Stream.generate(() -> note(log, sinceMillis, nextKey++))
                .limit(count)
                .toArray(Transaction[]::new));
    }

    List<KeyUse> logged(RecordKey.OfKeyLog log) {
        return LongStream.rangeClosed(1, layer.chain.tip().height())
                .mapToObj(layer::blockAt)
                .flatMap(block -> block.keyLogs().stream())
                .filter(growth -> growth.head().key().equals(log))
                .flatMap(growth -> growth.uses().decode().stream())
                .toList();
    }
}

package granary.protocol.register;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.state.Seal;
import java.util.Optional;

/**
 * A Merkle proof of the record under one key, or of its absence, with the seal that certifies the root. Verifying it
 * needs only the genesis file.
 */
public record RecordProof(RecordKey key, ProvenRecords proven, Seal seal) implements Encodable {
    public RecordProof {
        MalformedException.require(proven.answers(key), "the proof is not of the leaf that covers its key");
    }

    public static RecordProof read(LayoutReader in) {
        return new RecordProof(RecordKey.read(in), ProvenRecords.read(in), Seal.read(in));
    }

    public Optional<RegisterRecord> record() {
        return Optional.of(proven.leaves().getFirst().record())
                .filter(record -> record.key().equals(key));
    }

    /** The result is also empty if the key is that of another kind of record. */
    public <T extends RegisterRecord> Optional<T> record(Class<T> kind) {
        return record().filter(kind::isInstance).map(kind::cast);
    }

    public Optional<Account> account() {
        return record(Account.class);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(key).put(proven).put(seal);
    }
}

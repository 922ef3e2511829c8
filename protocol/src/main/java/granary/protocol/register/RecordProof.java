package granary.protocol.register;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.state.Seal;
import java.util.Optional;

/** What the register has under one key, or that it has nothing. It needs only the genesis file. */
public record RecordProof(RecordKey key, ProvenRecords proven, Seal seal) implements Encodable {
    public static RecordProof read(Reader in) {
        return new RecordProof(RecordKey.read(in), ProvenRecords.read(in), Seal.read(in));
    }

    public Optional<Filed> record() {
        return proven.find(key);
    }

    @Override
    public void write(Writer out) {
        out.put(key).put(proven).put(seal);
    }
}

package granary.protocol.state;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.crypto.Domain;
import granary.protocol.crypto.Hash;

/** What the state root is the hash of. The id window is not named, because it follows from history. */
public record StateSummary(long accounts, Hash accountsRoot, Hash historyRoot, Hash registerRoot) implements Encodable {
    public static StateSummary read(Reader in) {
        return new StateSummary(in.i64(), Hash.read(in), Hash.read(in), Hash.read(in));
    }

    public Hash root() {
        return Domain.STATE.hash(this);
    }

    @Override
    public void write(Writer out) {
        out.i64(accounts).put(accountsRoot).put(historyRoot).put(registerRoot);
    }
}

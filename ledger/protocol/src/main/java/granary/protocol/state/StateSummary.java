package granary.protocol.state;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;

/**
 * The preimage of the state root: the register's size and root, and the history root. The id window is not named,
 * because it follows from history.
 *
 * @param records how many leaves the register has
 */
public record StateSummary(int records, Hash registerRoot, Hash historyRoot) implements Encodable {
    public static StateSummary read(LayoutReader in) {
        return new StateSummary(in.i32(), Hash.read(in), Hash.read(in));
    }

    public Hash root() {
        return HashDomain.STATE.hash(this);
    }

    @Override
    public void write(LayoutWriter out) {
        out.i32(records).put(registerRoot).put(historyRoot);
    }
}

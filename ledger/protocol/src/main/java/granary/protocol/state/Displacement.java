package granary.protocol.state;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.Signed;
import granary.protocol.transaction.TransactionKey;

/**
 * An executor's signed claim that a transaction never ran and never can, because a different transaction body used its
 * id. As with an {@link Absence}, only an executor that holds the results of the id's whole window, and has run past
 * its end, may say so.
 */
public record Displacement(TransactionKey key) implements Signable {
    public static Signed<Displacement> readSigned(LayoutReader in) {
        return Signed.read(in, statement -> new Displacement(TransactionKey.read(statement)));
    }

    @Override
    public Kind statementKind() {
        return Kind.DISPLACEMENT;
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(key);
    }
}

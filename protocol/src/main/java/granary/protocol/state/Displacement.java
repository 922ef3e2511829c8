package granary.protocol.state;

import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.genesis.Signed;
import granary.protocol.genesis.Statement;
import granary.protocol.transaction.TransactionKey;

/**
 * An executor's word that this body has no result, and that another body used its id. As with an {@link Absence}, only
 * an executor that holds the results of the id's whole window, and has run past its end, may say so.
 */
public record Displacement(TransactionKey key) implements Statement {
    public static Signed<Displacement> readSigned(Reader in) {
        return Signed.read(in, statement -> new Displacement(TransactionKey.read(statement)));
    }

    @Override
    public Kind statementKind() {
        return Kind.DISPLACEMENT;
    }

    @Override
    public void write(Writer out) {
        out.put(key);
    }
}

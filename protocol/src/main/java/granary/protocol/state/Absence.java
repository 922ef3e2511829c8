package granary.protocol.state;

import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.genesis.Signed;
import granary.protocol.genesis.Statement;
import granary.protocol.transaction.TransactionKey;

/**
 * An executor's word that this body has no result and that nothing used its id. Only one that holds the results of the
 * id's whole window, and has run past its end, may say so. A quorum of these proves that the transaction expired.
 */
public record Absence(TransactionKey key) implements Statement {
    public static Absence read(Reader in) {
        return new Absence(TransactionKey.read(in));
    }

    public static Signed<Absence> readSigned(Reader in) {
        return Signed.read(in, Absence::read);
    }

    @Override
    public Kind statementKind() {
        return Kind.ABSENCE;
    }

    @Override
    public void write(Writer out) {
        out.put(key);
    }
}

package granary.protocol.state;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.Signed;
import granary.protocol.transaction.TransactionKey;

/**
 * An executor's signed claim that a transaction expired without running: its body has no result, and nothing used its
 * id. Only an executor that holds the results of the id's whole window, and has run past its end, may say so. A quorum
 * of these proves that the transaction expired.
 */
public record Absence(TransactionKey key) implements Signable {
    public static Absence read(LayoutReader in) {
        return new Absence(TransactionKey.read(in));
    }

    public static Signed<Absence> readSigned(LayoutReader in) {
        return Signed.read(in, Absence::read);
    }

    @Override
    public Kind statementKind() {
        return Kind.ABSENCE;
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(key);
    }
}

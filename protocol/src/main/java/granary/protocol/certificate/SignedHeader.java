package granary.protocol.certificate;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Statement;

/** A header with its disperser's signature, which makes a void batch evidence against that disperser. */
public record SignedHeader(BatchHeader header, Signature signature) implements Encodable {
    public static Statement cut(Hash batch) {
        return new Statement.About(Statement.Kind.BATCH_CUT, batch);
    }

    public static SignedHeader read(Reader in) {
        return new SignedHeader(BatchHeader.read(in), Signature.read(in));
    }

    @Override
    public void write(Writer out) {
        out.put(header).put(signature);
    }
}

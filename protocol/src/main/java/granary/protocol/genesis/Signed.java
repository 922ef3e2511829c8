package granary.protocol.genesis;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.crypto.Signature;
import java.util.function.Function;

/** A statement with one node's signature. The statement's type tells the layer. */
public record Signed<S extends Statement>(S statement, int signer, Signature signature) implements Encodable {
    public static <S extends Statement> Signed<S> read(Reader in, Function<Reader, S> readStatement) {
        return new Signed<>(readStatement.apply(in), in.u16(), Signature.read(in));
    }

    @Override
    public void write(Writer out) {
        out.put(statement).u16(signer).put(signature);
    }
}

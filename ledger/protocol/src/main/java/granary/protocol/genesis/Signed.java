package granary.protocol.genesis;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Signature;
import java.util.function.Function;

/** A signable value with one node's signature. The value's type determines the signer's layer. */
public record Signed<S extends Signable>(S statement, int signer, Signature signature) implements Encodable {
    public static <S extends Signable> Signed<S> read(LayoutReader in, Function<LayoutReader, S> readStatement) {
        return new Signed<>(readStatement.apply(in), in.u16(), Signature.read(in));
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(statement).u16(signer).put(signature);
    }
}

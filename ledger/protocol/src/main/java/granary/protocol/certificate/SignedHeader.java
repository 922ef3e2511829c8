package granary.protocol.certificate;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Signable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A batch header with its disperser's signature, which makes a void batch evidence against that disperser. */
public record SignedHeader(BatchHeader header, Signature signature) implements Encodable, Comparable<SignedHeader> {
    public static Signable cut(Hash batch) {
        return new Signable.About(Signable.Kind.BATCH_CUT, batch);
    }

    public static SignedHeader read(LayoutReader in) {
        return new SignedHeader(BatchHeader.read(in), Signature.read(in));
    }

    /** An orderer looks every header up once for each holder, so this is kept cheap. */
    @Override
    public int hashCode() {
        return Long.hashCode(header.root().word0() + header.cutMillis());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SignedHeader that && signature.equals(that.signature) && header.equals(that.header);
    }

    /**
     * A Byzantine disperser can choose headers whose hash codes collide. An ordering keeps a hash map fast despite
     * collisions.
     */
    @Override
    public int compareTo(SignedHeader other) {
        return Arrays.compare(encode(), other.encode());
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(header).put(signature);
    }
}

package granary.protocol.state;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.Signed;

/**
 * What an executor signs after running a block: the block's hash, with the resulting state root and results root. An
 * honest executor signs only one for each height.
 */
public record Attestation(long height, Hash block, long timeMillis, Hash stateRoot, Hash resultsRoot)
        implements Signable {
    public static Attestation read(LayoutReader in) {
        return new Attestation(in.i64(), Hash.read(in), in.i64(), Hash.read(in), Hash.read(in));
    }

    public static Signed<Attestation> readSigned(LayoutReader in) {
        return Signed.read(in, Attestation::read);
    }

    public boolean conflictsWith(Attestation other) {
        return height == other.height && !equals(other);
    }

    @Override
    public Kind statementKind() {
        return Kind.ATTESTATION;
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(height).put(block).i64(timeMillis).put(stateRoot).put(resultsRoot);
    }
}

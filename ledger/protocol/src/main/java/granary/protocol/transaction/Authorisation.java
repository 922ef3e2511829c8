package granary.protocol.transaction;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Signable;
import java.util.Arrays;
import java.util.List;

/**
 * A signature on the Merkle root of up to 128 transaction bodies, with one body's path to that root. The path is empty
 * for a body that is signed alone.
 */
public record Authorisation(Signature signature, int index, int bodies, MerklePath path) implements Encodable {
    public static final int MAX_BODIES = 128;

    /** Keeps the place of a claim's authorisation. Its path is too short for its tree, so it never verifies. */
    static final Authorisation BLANK =
            new Authorisation(Signature.of(new byte[Signature.BYTES]), 0, 2, MerklePath.EMPTY);

    public Authorisation {
        requirePlace(index, bodies);
    }

    static void requirePlace(int index, int bodies) {
        MalformedException.require(
                index >= 0 && index < bodies && bodies <= MAX_BODIES, "one signature covers 1 to 128 transactions");
    }

    /** Signs once, and returns an authorisation for each body, in order. */
    public static List<Authorisation> sign(Epoch epoch, Signer signer, List<Hash> bodyHashes) {
        return sign(Signable.Kind.TRANSACTIONS, epoch, signer, bodyHashes);
    }

    /** Signs the claims of those bodies with their member's key, once, and returns an authorisation for each. */
    public static List<Authorisation> signClaims(Epoch epoch, Signer signer, List<Hash> bodyHashes) {
        return sign(Signable.Kind.CLAIMS, epoch, signer, bodyHashes);
    }

    private static List<Authorisation> sign(Signable.Kind kind, Epoch epoch, Signer signer, List<Hash> bodyHashes) {
        var tree = new MerkleTree(bodyHashes);
        Signature signature = signer.sign(epoch.bytesToSign(new Signable.About(kind, tree.root())));
        var authorisations = new Authorisation[bodyHashes.size()];
        Arrays.setAll(
                authorisations, index -> new Authorisation(signature, index, bodyHashes.size(), tree.path(index)));
        return List.of(authorisations);
    }

    /** The encoded size of the authorisation at that index, for a signer that pads transactions to a size. */
    public static int encodedBytes(int index, int bodies) {
        int siblings = 0;
        for (int at = index, last = bodies - 1; last > 0; at /= 2, last /= 2) {
            siblings += (at ^ 1) <= last ? 1 : 0;
        }
        return Signature.BYTES + 3 + siblings * Hash.BYTES;
    }

    /** Returns how many bodies may share a signature if no path is to take more bytes than this. */
    public static int bodiesWithPathsOf(int bytes) {
        return 1 << Math.clamp(bytes / Hash.BYTES, 0, Integer.numberOfTrailingZeros(MAX_BODIES));
    }

    public static Authorisation read(LayoutReader in) {
        return new Authorisation(Signature.read(in), in.u8(), in.u8(), MerklePath.read(in));
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(signature).u8(index).u8(bodies).put(path);
    }
}

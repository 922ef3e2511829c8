package granary.protocol.transaction;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A signed transaction: a body followed by one authorisation for each of its signers, and one more if it has a claim. It is well formed, but its
 * signatures may not have been verified.
 */
public final class Transaction {
    /** The most bytes of a transaction without a clearing: see {@link TransactionBody#maxSignedBytes}. */
    public static final int MAX_BYTES = 8192;

    private static final int MAX_CLEARING_BYTES = MAX_BYTES + NetPosition.MAX_IN_TRANSACTION * NetPosition.MAX_BYTES;
    private static final String TOO_LARGE = "a transaction has at most 8192 bytes, and 42 more for each position";

    private static final int USUAL_BYTES = 512;

    /** The array that holds the transaction's bytes, which may be a whole batch. */
    private final byte[] array;

    private final int offset;
    private final int length;
    private final TransactionBody body;
    private final TransactionKey key;
    private final List<EncodedAuthorisation> authorisations;

    /** A transaction that is well formed, and whose body has yet to be hashed. */
    public static final class Unhashed {
        private final byte[] array;
        private final int offset;
        private final int length;
        private final TransactionBody body;
        private final int bodyLength;
        private final List<EncodedAuthorisation> authorisations;

        /** Whether a transaction is malformed is decided here, by its bytes alone. It keeps a reference to the whole array. */
        public Unhashed(byte[] array, int offset, int length) {
            MalformedException.require(length <= MAX_CLEARING_BYTES, TOO_LARGE);
            this.array = array;
            this.offset = offset;
            this.length = length;
            var in = new LayoutReader(array, offset, length);
            body = TransactionBody.read(in);
            MalformedException.require(length <= body.maxSignedBytes(), TOO_LARGE);
            bodyLength = in.position() - offset;
            authorisations = readAuthorisations(in);
        }

        /** For an array that begins with this body's own encoding, which need not be parsed again. */
        private Unhashed(byte[] array, TransactionBody body, int bodyLength) {
            MalformedException.require(array.length <= body.maxSignedBytes(), TOO_LARGE);
            this.array = array;
            this.body = body;
            this.bodyLength = bodyLength;
            offset = 0;
            length = array.length;
            authorisations = readAuthorisations(new LayoutReader(array, bodyLength, length - bodyLength));
        }

        private List<EncodedAuthorisation> readAuthorisations(LayoutReader in) {
            var encoded = new EncodedAuthorisation[body.signers().size() + (body.claim() == null ? 0 : 1)];
            for (int i = 0; i < encoded.length; i++) {
                encoded[i] = EncodedAuthorisation.read(array, in);
            }
            MalformedException.require(in.remaining() == 0, "bytes are left over");
            return List.of(encoded);
        }
    }

    private Transaction(Unhashed parsed, Hash bodyHash) {
        array = parsed.array;
        offset = parsed.offset;
        length = parsed.length;
        body = parsed.body;
        key = new TransactionKey(body.origin(), body.id(), bodyHash);
        authorisations = parsed.authorisations;
    }

    /**
     * Joins a body and its signers' authorisations. A body with a claim gets a blank one for that, so it is not valid
     * until {@link #withClaimAuthorisation}.
     */
    public static Transaction of(TransactionBody body, List<Authorisation> authorisations) {
        List<Authorisation> ofClaim = body.claim() == null ? List.of() : List.of(Authorisation.BLANK);
        return parse(Bytes.wrap(new LayoutWriter(USUAL_BYTES)
                .put(body)
                .each(authorisations)
                .each(ofClaim)
                .toArray()));
    }

    /** Signs a body that has this one signer, with a signature of its own. */
    public static Transaction signAlone(Epoch epoch, TransactionBody body, Signer signer) {
        return of(body, Authorisation.sign(epoch, signer, List.of(body.hash())));
    }

    /** Signs up to 128 bodies that all name these signers, in this order. Each signer signs once for them all. */
    public static List<Transaction> signTogether(Epoch epoch, List<TransactionBody> bodies, List<Signer> signers) {
        var encoded = new ArrayList<byte[]>(bodies.size());
        bodies.forEach(
                body -> encoded.add(new LayoutWriter(USUAL_BYTES).put(body).toArray()));
        List<Hash> hashes = HashDomain.LEAF.hashEach(encoded);
        var bySigner = new ArrayList<List<Authorisation>>(signers.size());
        signers.forEach(signer -> bySigner.add(Authorisation.sign(epoch, signer, hashes)));
        var signed = new ArrayList<Transaction>(bodies.size());
        for (int index = 0; index < bodies.size(); index++) {
            TransactionBody body = bodies.get(index);
            byte[] bytes = encoded.get(index);
            int length = bytes.length
                    + signers.size() * Authorisation.encodedBytes(index, bodies.size())
                    + (body.claim() == null ? 0 : Authorisation.encodedBytes(0, 1));
            var out = new LayoutWriter(length).raw(bytes);
            for (List<Authorisation> ofSigner : bySigner) {
                out.put(ofSigner.get(index));
            }
            if (body.claim() != null) {
                out.put(Authorisation.BLANK);
            }
            signed.add(new Transaction(new Unhashed(out.toArray(), body, bytes.length), hashes.get(index)));
        }
        return signed;
    }

    public static Transaction parse(Bytes bytes) {
        return parse(bytes.array(), 0, bytes.length());
    }

    public static Transaction parse(byte[] array, int offset, int length) {
        var parsed = new Unhashed(array, offset, length);
        return new Transaction(parsed, HashDomain.LEAF.hash(array, offset, parsed.bodyLength));
    }

    /** Gives what {@link #parse} would for each, and hashes many bodies at a time. */
    public static List<Transaction> hashEach(List<Unhashed> parsed) {
        var hashes = new byte[parsed.size() * Hash.BYTES];
        HashDomain.Row row = HashDomain.LEAF.row(parsed.size(), hashes, 0);
        parsed.forEach(one -> row.add(one.array, one.offset, one.bodyLength));
        var transactions = new ArrayList<Transaction>(parsed.size());
        for (Unhashed one : parsed) {
            transactions.add(new Transaction(one, Hash.at(hashes, transactions.size() * Hash.BYTES)));
        }
        return transactions;
    }

    public Bytes bytes() {
        boolean whole = length == array.length;
        return Bytes.wrap(whole ? array : Arrays.copyOfRange(array, offset, offset + length));
    }

    public TransactionBody body() {
        return body;
    }

    public TransactionKey key() {
        return key;
    }

    /** Returns one authorisation for each of the body's signers. */
    public List<Authorisation> authorisations() {
        return authorisations.stream()
                .limit(body.signers().size())
                .map(EncodedAuthorisation::decode)
                .toList();
    }

    /** Returns the signers' authorisations, and then the claim's if the body has one. */
    public List<EncodedAuthorisation> encodedAuthorisations() {
        return authorisations;
    }

    /** Returns the member's authorisation of the claim, or null if the body has no claim. */
    public @Nullable Authorisation claimAuthorisation() {
        return body.claim() == null ? null : authorisations.getLast().decode();
    }

    /** Completes a transaction that has a claim, with what {@link Authorisation#signClaims} made for its body. */
    public Transaction withClaimAuthorisation(Authorisation ofClaim) {
        MalformedException.require(body.claim() != null, "the transaction has no claim");
        byte[] kept = Arrays.copyOfRange(array, offset, authorisations.getLast().start());
        byte[] whole = new LayoutWriter(kept.length + Authorisation.encodedBytes(ofClaim.index(), ofClaim.bodies()))
                .raw(kept)
                .put(ofClaim)
                .toArray();
        return new Transaction(
                new Unhashed(whole, body, authorisations.getFirst().start() - offset), key.bodyHash());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Transaction that && bytes().equals(that.bytes());
    }

    @Override
    public int hashCode() {
        return key.hashCode();
    }

    @Override
    public String toString() {
        return "transaction " + key.id() + " of origin " + key.origin();
    }
}

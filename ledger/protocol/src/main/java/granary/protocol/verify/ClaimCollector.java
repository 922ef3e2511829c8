package granary.protocol.verify;

import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleJoinCache;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.SignatureClaim;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Signable;
import granary.protocol.transaction.EncodedAuthorisation;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.PaymentEvidence;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Collects what the signatures of some transactions claim. A shared signature is collected once. Claims are the same only if
 * key, root and signature bytes all are: otherwise a forged signature would pass wherever a true one for the same root had gone
 * before. Signatures that collide in a cache slot may be collected again, which costs no more than a signature on each
 * transaction would.
 */
final class ClaimCollector {
    private static final int RECENT_SLOTS = 256;

    /** What a signature claims, apart from the encoding of its message. */
    private record Authority(Signable.Kind kind, Hash root, PublicKey key, Signature signature) {}

    private final Epoch epoch;
    private final MerkleJoinCache joins = new MerkleJoinCache();
    private final @Nullable Authority[] recent = new Authority[RECENT_SLOTS];
    private final List<SignatureClaim> claims = new ArrayList<>();

    ClaimCollector(Epoch epoch) {
        this.epoch = epoch;
    }

    /** Returns what is wrong with the transaction, if that shows without checking a signature. */
    @Nullable
    Fault add(Transaction transaction) {
        TransactionBody body = transaction.body();
        if (body.networkTag() != TransactionBody.networkTag(epoch)) {
            return Fault.WRONG_NETWORK;
        }
        List<EncodedAuthorisation> authorisations = transaction.encodedAuthorisations();
        for (int i = 0; i < authorisations.size(); i++) {
            Hash root = authorisations.get(i).rootFrom(transaction.key().bodyHash(), joins);
            if (root == null) {
                return Fault.BAD_SIGNATURE;
            }
            if (i < body.signers().size()) {
                addUnlessRecent(Signable.Kind.TRANSACTIONS, root, body.signers().get(i), authorisations.get(i));
            } else {
                addUnlessRecent(
                        Signable.Kind.CLAIMS,
                        root,
                        Objects.requireNonNull(body.claim()).memberKey(),
                        authorisations.get(i));
            }
        }
        for (int step = 0; step < body.operations().size(); step++) {
            if (body.operations().get(step) instanceof Operation.Return back) {
                PaymentEvidence evidence = back.evidence();
                evidence.witnesses()
                        .forEach(witness -> claims.add(
                                new SignatureClaim(witness.key(), evidence.attested(), witness.signature())));
            }
        }
        return null;
    }

    List<SignatureClaim> claims() {
        return claims;
    }

    private void addUnlessRecent(Signable.Kind kind, Hash root, PublicKey key, EncodedAuthorisation authorisation) {
        int slot = authorisation.firstByteOfSignature() % RECENT_SLOTS;
        Authority last = recent[slot];
        if (last == null
                || !last.root.equals(root)
                || last.kind != kind
                || !last.key.equals(key)
                || !authorisation.hasSignature(last.signature)) {
            Signature signature = authorisation.signature();
            claims.add(
                    new SignatureClaim(key, Bytes.wrap(epoch.bytesToSign(new Signable.About(kind, root))), signature));
            recent[slot] = new Authority(kind, root, key, signature);
        }
    }
}

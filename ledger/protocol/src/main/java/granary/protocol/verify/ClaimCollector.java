package granary.protocol.verify;

import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleJoinCache;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.SignatureClaim;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Signable;
import granary.protocol.keys.Claim;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects what the signatures of some transactions claim. A shared signature is collected once. Claims are the same only if
 * key, root and signature bytes all are: otherwise a forged signature would pass wherever a true one for the same root had gone
 * before. Signatures that collide in a cache slot may be collected again, which costs no more than a signature on each
 * transaction would.
 */
final class ClaimCollector {
    private static final int RECENT_SLOTS = 256;

    /** A signature claim before its message is encoded. */
    private record Authority(Signable statement, PublicKey key, Signature signature) {}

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
        Hash bodyHash = transaction.key().bodyHash();
        for (int i = 0; i < body.signers().size(); i++) {
            Authorisation authorisation = transaction.authorisations().get(i);
            Signable statement = authorisation.statementFor(bodyHash, joins);
            if (statement == null) {
                return Fault.BAD_SIGNATURE;
            }
            addUnlessRecent(statement, body.signers().get(i), authorisation.signature());
        }
        Claim onKeys = body.claim();
        Authorisation ofClaim = transaction.claimAuthorisation();
        if (onKeys != null && ofClaim != null) {
            Signable statement = ofClaim.claimStatementFor(bodyHash, joins);
            if (statement == null) {
                return Fault.BAD_SIGNATURE;
            }
            addUnlessRecent(statement, onKeys.memberKey(), ofClaim.signature());
        }
        return null;
    }

    List<SignatureClaim> claims() {
        return claims;
    }

    private void addUnlessRecent(Signable statement, PublicKey key, Signature signature) {
        int slot = signature.bytes()[0] & (RECENT_SLOTS - 1);
        Authority last = recent[slot];
        if (last == null
                || !last.signature.equals(signature)
                || !last.key.equals(key)
                || !last.statement.equals(statement)) {
            claims.add(new SignatureClaim(key, Bytes.wrap(epoch.bytesToSign(statement)), signature));
            recent[slot] = new Authority(statement, key, signature);
        }
    }
}

package granary.gateway.access;

import granary.client.trade.ProofBundle;
import granary.protocol.crypto.Signer;
import granary.protocol.register.Asset;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionBody;
import java.util.List;

/** An issuer's signature on another member's opening is its consent, and so needs the right to issue. */
public final class ConsentRight {
    private ConsentRight() {}

    /**
     * Refuses a token that would have these signers consent without that right.
     *
     * @param present reads the ledger as it is now, since a draft may prove that an asset was open, or its keys others
     */
    public static void require(TokenGrant grant, TransactionBody body, List<Signer> signers, ProofBundle present) {
        if (grant.may(Permission.ISSUE)) {
            return;
        }
        for (Operation operation : body.operations()) {
            if (operation instanceof Operation.OpenAccount opening && consents(signers, opening, present)) {
                throw new NotGrantedException(
                        "signing this would consent to another member's account in %s, so it needs the right to issue"
                                .formatted(opening.asset()));
            }
        }
    }

    private static boolean consents(List<Signer> signers, Operation.OpenAccount opening, ProofBundle present) {
        Asset asset = present.asset(opening.asset());
        return asset.needsIssuerToOpen(present.epoch().memberOf(opening.account()))
                && signers.stream()
                        .map(Signer::publicKey)
                        .anyMatch(present.account(asset.issuer()).keys().keys()::contains);
    }
}

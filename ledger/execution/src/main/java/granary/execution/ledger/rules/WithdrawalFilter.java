package granary.execution.ledger.rules;

import granary.protocol.genesis.Terms;
import granary.protocol.register.Asset;
import granary.protocol.transaction.Consent;
import java.util.BitSet;

/**
 * Remembers which members have withdrawn their consent to which others, in any asset, so that no other payment need
 * read its asset's record. It forgets nothing, and may therefore differ between executors: only the record decides.
 */
final class WithdrawalFilter {
    private final BitSet pairs = new BitSet();

    void add(Asset asset) {
        for (int member : asset.consents().membersWith(Consent.WITHDRAWN)) {
            pairs.set(pair(asset.id().member(), member));
        }
    }

    boolean mayCover(WorkingAccount account) {
        return !pairs.isEmpty() && pairs.get(pair(account.terms().assetMember(), account.member()));
    }

    private static int pair(int issuing, int holding) {
        return issuing * Terms.MAX_MEMBERS + holding;
    }
}

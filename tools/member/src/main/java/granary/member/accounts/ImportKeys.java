package granary.member.accounts;

import granary.client.keys.KeyView;
import granary.client.keys.PaymentSecret;
import granary.protocol.keys.PaymentKey;

/**
 * The payment keys of imported accounts. The ledger opens a number only once, and that is what keeps a balance from being
 * issued twice. These keys tell the accounts that were imported as a row says from those that were opened otherwise.
 */
public record ImportKeys(PaymentSecret secret) {
    /** It is a guard of the row's transaction, and so is used only if that settles. */
    public PaymentKey of(ImportRow row) {
        return secret.key("imported account", out -> out.put(row.opening()).i64(row.balance()));
    }

    public boolean isImported(ImportRow row, KeyView view) {
        return view.find(of(row)).isPresent();
    }
}

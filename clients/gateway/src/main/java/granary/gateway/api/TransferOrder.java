package granary.gateway.api;

import granary.client.interbank.PaymentRouter;
import granary.client.trade.Amounts;
import granary.gateway.access.TokenGrant;
import granary.gateway.http.Problem;
import granary.gateway.http.RequestFields;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.register.Account;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** A transfer as a caller requested it. The amount is still text, because its scale depends on the payer's asset. */
record TransferOrder(long from, long to, String amount, Optional<AssetId> asset, TransactionLabels labels) {
    static final List<String> FIELDS = List.of("from", "to", "amount", "asset", "reference", "memo", "id");

    static TransferOrder read(RequestFields fields, TokenGrant grant) {
        long from = fields.number("from", Origins.ACCOUNT_LIMIT);
        grant.requireAccount(from);
        return new TransferOrder(
                from,
                fields.number("to", Origins.ACCOUNT_LIMIT),
                fields.text("amount"),
                fields.optional("asset", AssetId::parse),
                TransactionLabels.of(fields));
    }

    /** Returns the payee, and throws if the transfer is a mistake in a bulk. */
    Account requirePayable(BulkCheck check, TransactionBody direct, Map<Long, Account> present, PaymentRouter router) {
        check.requireSound(direct);
        Account payer = Objects.requireNonNull(present.get(from));
        Account payee = Objects.requireNonNull(present.get(to));
        // The token may have no right to learn what the payee holds.
        if (!payee.asset().equals(payer.asset())
                && router.between(payer.asset(), payee.asset()).isEmpty()) {
            throw Problem.WRONG_ASSET.because(
                    "account %d does not hold %s, and this gateway has no route to it. See: granary route --help"
                            .formatted(to, payer.asset()));
        }
        return payee;
    }

    /** Builds the transaction's body. The payee is not checked here: the ledger does that, and gives a receipt. */
    TransactionBody body(PayerReader.Payer payer, Genesis genesis, PaymentGate gate, PaymentRequest.Stamp stamp) {
        if (payer.signers().size() < payer.threshold()) {
            throw Problem.MISSING_SIGNER.because("account %d needs %d of its keys, and the gateway has %d: use a draft"
                    .formatted(from, payer.threshold(), payer.signers().size()));
        }
        if (!asset.orElse(payer.asset()).equals(payer.asset())) {
            throw Problem.WRONG_ASSET.because(
                    "account %d holds %s, not %s".formatted(from, payer.asset(), asset.orElseThrow()));
        }
        long minorUnits = Amounts.parse(amount, payer.scale());
        PaymentGate.Admitted admitted = gate.admit(from, payer.asset(), BigDecimal.valueOf(minorUnits, payer.scale()));
        TransactionId id = labels.id().orElse(stamp.id());
        return new TransactionBody(
                TransactionBody.networkTag(genesis),
                id,
                from,
                payer.signers().stream().map(Signer::publicKey).toList(),
                List.of(new Operation.Transfer(from, to, minorUnits)),
                labels.reference(),
                labels.memo(),
                gate.charge(admitted, stamp.claim(), id));
    }
}

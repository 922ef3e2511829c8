package granary.backoffice.files;

import granary.backoffice.files.TransferCheck.Payable;
import granary.backoffice.files.TransferCheck.Unpayable;
import granary.backoffice.iso20022.CreditTransfer;
import granary.backoffice.iso20022.Rejection;
import granary.protocol.crypto.Signer;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/** A file's payments, each signed or rejected. None may be sent or shown until the journal has them. */
record FileSigning(List<PaymentDecision> decisions, List<TransactionKey> keys) {
    /**
     * Signs the file. It waits for the ledger and for routes' owners, so the journal must not be locked.
     *
     * @param counted the payments that an earlier attempt has counted against the mandate, to which these are added
     */
    static FileSigning of(
            Precedents precedents,
            FileRouting routing,
            Mandate mandate,
            Set<CreditTransfer> counted,
            Supplier<Duration> timeLeft) {
        List<TransferCheck.Result> results = precedents.toPay(routing);
        var signersOf = new HashMap<Long, List<Signer>>();
        var bodies = new ArrayList<TransactionBody>();
        for (Payable payable : TransferCheck.payables(results)) {
            if (counted.add(payable.asked())) {
                mandate.spend(
                        payable.transfer().from(),
                        payable.asset(),
                        payable.asked().amount());
            }
            signersOf.put(payable.transfer().from(), payable.signers());
            bodies.add(precedents.bodies().of(payable));
        }
        routing.router().ownersOf(bodies).forEach(owner -> mandate.waitFor(owner.url()));
        List<Transaction> signed =
                routing.router().sign(bodies, body -> Objects.requireNonNull(signersOf.get(body.origin())), timeLeft);
        Iterator<Transaction> next = signed.iterator();
        return new FileSigning(
                results.stream()
                        .<PaymentDecision>map(result -> result instanceof Unpayable(Rejection rejection)
                                ? new PaymentDecision.Declined(rejection)
                                : new PaymentDecision.Signed(next.next()))
                        .toList(),
                signed.stream().map(Transaction::key).toList());
    }
}

package granary.client.trade;

import granary.protocol.genesis.Epoch;
import granary.protocol.state.Entry;
import granary.protocol.state.PaymentProof;
import granary.protocol.state.Seal;
import granary.protocol.statement.EntryProof;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.PaymentEvidence;
import granary.protocol.transaction.PaymentId;

/** Makes the operation that returns a payment. */
public final class Returns {
    private Returns() {}

    /** Finds the entry by which an account was paid, by its number in the account's statement. */
    public static EntryProof payment(ProofBundle proofBundle, long account, long sequence) {
        EntryProof proof = proofBundle
                .entry(proofBundle.account(account), sequence)
                .orElseThrow(() -> TradeException.Reason.UNKNOWN_PAYMENT.because(
                        "account %d has no entry with the sequence number %d".formatted(account, sequence)));
        if (!proof.entry().isPaymentReceived()) {
            throw TradeException.Reason.UNKNOWN_PAYMENT.because(
                    "entry %d is no payment to account %d: only what came by a transfer or out of a hold can be returned"
                            .formatted(sequence, account));
        }
        return proof;
    }

    /** Returns the same operation with a proof of the present epoch, unless the account's entry is no longer that payment. */
    static Operation.Return provenAgain(Operation.Return old, ProofBundle proofBundle) {
        EntryProof payment = payment(proofBundle, old.from(), old.sequence());
        Operation.Return fresh = of(payment, old.amount(), proofBundle.epoch());
        if (fresh.to() != old.to() || !fresh.payment().equals(old.payment())) {
            throw TradeException.Reason.UNKNOWN_PAYMENT.because(
                    "entry %d of account %d is not the payment that the draft names"
                            .formatted(old.sequence(), old.from()));
        }
        return fresh;
    }

    /** Returns so many minor units of it. The operation can run only in the epoch of the proof. */
    public static Operation.Return of(EntryProof payment, long amount, Epoch known) {
        Entry entry = payment.entry();
        Seal seal = payment.seal();
        PaymentEvidence evidence = new PaymentProof(payment.proven(), payment.block(), seal.state())
                .attestedBy(seal.attestation(), seal.executors(), known.at(seal.epoch()));
        return new Operation.Return(
                entry.account(),
                entry.counterparty(),
                amount,
                PaymentId.of(entry.transaction(), entry.step()),
                entry.sequence(),
                evidence);
    }
}

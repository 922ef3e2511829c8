package granary.gateway.api;

import granary.client.trade.Draft;
import granary.protocol.crypto.Hash;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Ticket;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionKey;
import java.util.List;
import java.util.Optional;

/**
 * What a signature that has left the gateway lets somebody else run: one body, or one of a draft's series.
 *
 * @param ticket lets only one of the bodies run
 * @param routed is there for a payment by a route that has a payment key
 */
record GivenSignature(List<TransactionKey> keys, Optional<Hash> ticket, Optional<Routed> routed) {
    /** The payer's claim, and the account that pays the second leg. */
    record Routed(int member, KeyLog log, PaymentKey key, long sinceMillis, long out) {}

    static GivenSignature of(Draft draft) {
        return new GivenSignature(
                draft.keys(), Optional.ofNullable(draft.body().ticket()).map(Ticket::name), Optional.empty());
    }

    static GivenSignature ofRouted(TransactionBody body) {
        long out = ((Operation.Transfer) body.operations().getLast()).from();
        return new GivenSignature(
                List.of(new TransactionKey(body.origin(), body.id(), body.hash())),
                Optional.empty(),
                Optional.ofNullable(body.claim())
                        .map(claim -> new Routed(
                                claim.member(), claim.log(), claim.keys().getFirst(), claim.sinceMillis(), out)));
    }

    TransactionKey key() {
        return keys.getFirst();
    }

    /** Returns a value that is equal for all the tries of one payment. */
    Object payment() {
        return routed.<Object>map(each -> List.of(each.member(), each.log(), each.key(), each.out()))
                .orElse(key());
    }
}

package granary.gateway.keys;

import granary.client.keys.PaymentSecret;
import granary.protocol.crypto.Hash;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import granary.protocol.transaction.TransactionKey;
import java.util.List;
import java.util.stream.IntStream;

/** Derives every key of the log of requests. A change to any of them would pay old requests again. */
public record RequestNames(PaymentSecret secret) {
    /** The digest is the leaf hash of the request's canonical JSON, as release 0.2 kept it too. */
    public Fingerprint fingerprint(Hash digest) {
        return secret.fingerprint("request", digest);
    }

    /** The fingerprint is part of each key, so that no two bulks can share any. */
    public List<PaymentKey> items(PaymentKey bulk, Fingerprint fingerprint, int count) {
        PaymentKey whole = secret.key("bulk", out -> out.put(bulk).put(fingerprint));
        return IntStream.range(0, count)
                .mapToObj(position -> secret.item(whole, position))
                .toList();
    }

    /** Names a guard of a bulk's opening, which tells of the routes that the bulk takes. */
    PaymentKey route(PaymentKey bulk, String route) {
        return secret.key("bulk's route", out -> out.put(bulk).text(route));
    }

    /** Names a guard of the transaction that opens an account whose number a gateway chose. */
    public PaymentKey accountNumber(long number) {
        return secret.key("account number", out -> out.i64(number));
    }

    PaymentKey link(String name, int index) {
        return secret.key("request", out -> out.text(name).i32(index));
    }

    /** One journal may have a request that expired or was refused, and another the same request as paid. */
    PaymentKey old(String spelling, boolean paid) {
        return secret.key(paid ? "old request" : "unpaid old request", spelling);
    }

    /** Names the first transaction of each old request whose ids had this short fingerprint. */
    PaymentKey trace(long shortFingerprint, int index) {
        return secret.key("old trace", out -> out.i64(shortFingerprint).i32(index));
    }

    /** Names the further transactions of such a request, from 1. */
    PaymentKey traceItem(TransactionKey first, int index) {
        return secret.key("old trace's item", out -> out.put(first).i32(index));
    }
}

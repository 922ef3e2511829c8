package granary.backoffice.runs;

import granary.client.keys.PaymentSecret;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import java.util.List;

/** Every key and fingerprint that runs write to the log. A change to any of them would pay old runs again. */
public record RunKeys(PaymentSecret secret) {
    PaymentKey run(String name) {
        return secret.key("run", name);
    }

    PaymentKey version(PaymentKey run, int number) {
        return secret.key("run version", out -> out.put(run).i32(number));
    }

    public PaymentKey item(PaymentKey version, int position) {
        return secret.item(version, position);
    }

    public Fingerprint row(Payment payment) {
        return secret.fingerprint("run row", payment);
    }

    Fingerprint digest(List<Fingerprint> sortedRows) {
        return secret.fingerprint("run rows", out -> out.each(sortedRows));
    }

    /** The first run that is to pay from this payer to this payee uses this key. */
    PaymentKey pair(Payment payment) {
        return secret.key("run pair", out -> out.i64(payment.from()).i64(payment.to()));
    }

    /** The first other run that is to pay a pair uses this key. */
    PaymentKey shared(PaymentKey pair) {
        return secret.key("run shared pair", pair);
    }
}

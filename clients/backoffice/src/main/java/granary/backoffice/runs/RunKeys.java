package granary.backoffice.runs;

import granary.client.keys.PaymentSecret;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import java.util.List;

/** Every key and fingerprint that runs write to the log. A change to any of them would pay old runs again. */
record RunKeys(PaymentSecret secret) {
    PaymentKey run(String name) {
        return secret.key("run", name);
    }

    PaymentKey version(PaymentKey run, int number) {
        return secret.key("run version", out -> out.put(run).i32(number));
    }

    PaymentKey item(PaymentKey version, int position) {
        return secret.item(version, position);
    }

    Fingerprint row(Payment payment) {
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

    /** Release 0.2 knew a run by a short fingerprint of its name, which is all that a restored journal may have of it. */
    PaymentKey oldRun(long shortFingerprint) {
        return secret.key("old run", out -> out.i64(shortFingerprint));
    }

    /** Several journals may each have a part of one old run. */
    PaymentKey oldPart(PaymentKey oldRun, int number) {
        return secret.key("old run part", out -> out.put(oldRun).i32(number));
    }

    /** The note under this key has the name that release 0.2 made up for a file of these rows. */
    PaymentKey oldName(Fingerprint file) {
        return secret.key("old run name", file);
    }
}

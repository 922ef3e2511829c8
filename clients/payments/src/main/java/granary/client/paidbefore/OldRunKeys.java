package granary.client.paidbefore;

import granary.client.keys.PaymentSecret;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Names the keys under which the upgrade has put the runs of release 0.2. */
public record OldRunKeys(PaymentSecret secret, OldIds ids) {
    public static final String ID_KIND = "pay";

    /** These bits are 0 in a run's fingerprint. */
    public static final long CHECK_BITS = 0xfff;

    /** That release called a run whose name was lost after its fingerprint. */
    private static final Pattern RECOVERED = Pattern.compile("recovered-[0-9a-f]{12}");

    public static OldRunKeys of(PaymentSecret secret) {
        return new OldRunKeys(secret, OldIds.ofMember(secret, ID_KIND));
    }

    public PaymentKey run(String name) {
        long whole = RECOVERED.matcher(name).matches()
                ? HexFormat.fromHexDigitsToLong(name.substring(name.indexOf('-') + 1))
                : ids.fingerprint(name);
        return run(whole & ~CHECK_BITS);
    }

    /** Release 0.2 knew a run by a short fingerprint of its name, which is all that a restored journal may have of it. */
    public PaymentKey run(long shortFingerprint) {
        return secret.key("old run", out -> out.i64(shortFingerprint));
    }

    /** Several journals may each have a part of one old run. */
    public PaymentKey part(PaymentKey oldRun, int number) {
        return secret.key("old run part", out -> out.put(oldRun).i32(number));
    }

    /** The note under this key has the name that release 0.2 made up for a file of these rows. */
    public PaymentKey name(Fingerprint file) {
        return secret.key("old run name", file);
    }
}

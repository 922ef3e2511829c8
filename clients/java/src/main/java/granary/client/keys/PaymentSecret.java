package granary.client.keys;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Signable;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import granary.runtime.SetupException;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Turns a member's names and contents into keys and fingerprints, by HMAC, so that other members cannot test guesses.
 * All of a member's processes derive the same secret from its key. A {@code kind} keeps names of different things
 * apart. Kinds and layouts last as long as the ledger: a change to one would pay its old requests again.
 */
public final class PaymentSecret {
    private static final String HMAC = "HmacSHA256";

    /** It is never used itself. To copy it costs far less than to look up a provider and set the key. */
    private final Mac keyed;

    private PaymentSecret(byte[] secret) {
        try {
            keyed = Mac.getInstance(HMAC);
            keyed.init(new SecretKeySpec(secret, HMAC));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has " + HMAC, e);
        }
    }

    public static PaymentSecret of(Genesis genesis, Signer memberKey) {
        return new PaymentSecret(derive(genesis, memberKey, "payment keys"));
    }

    /** Returns bytes that only the member's key can make, and that it makes every time. */
    public static byte[] derive(Genesis genesis, Signer memberKey, String purpose) {
        byte[] message = genesis.bytesToSign(
                new Signable.About(Signable.Kind.JOURNAL_SECRET, HashDomain.LEAF.hash(out -> out.text(purpose))));
        byte[] signature = memberKey.sign(message).bytes();
        if (!Arrays.equals(signature, memberKey.sign(message).bytes())) {
            throw new SetupException("the member's key gives one message different signatures, against RFC 8032,"
                    + " so its processes would not agree on their payment keys");
        }
        return signature;
    }

    public PaymentKey key(String kind, String name) {
        return key(kind, out -> out.text(name));
    }

    public PaymentKey key(String kind, Encodable name) {
        return PaymentKey.read(mac(0, kind, name));
    }

    /** Returns the key of one item of a bulk, a file or a run. */
    public PaymentKey item(PaymentKey whole, int position) {
        return PaymentKey.read(mac(1, "item", out -> out.put(whole).i32(position)));
    }

    public Fingerprint fingerprint(String kind, Encodable content) {
        return Fingerprint.read(mac(2, kind, content));
    }

    private LayoutReader mac(int domain, String kind, Encodable value) {
        try {
            Mac mac = (Mac) keyed.clone();
            return new LayoutReader(mac.doFinal(
                    new LayoutWriter().u8(domain).text(kind).put(value).toArray()));
        } catch (CloneNotSupportedException e) {
            throw new IllegalStateException("every JDK can copy an " + HMAC, e);
        }
    }
}

package granary.client.keys;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Signable;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import granary.runtime.KeyFile;
import granary.runtime.SetupException;
import granary.runtime.disk.AtomicFile;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Turns a member's names and contents into keys and fingerprints, by HMAC, so that other members cannot test guesses. A
 * {@code kind} keeps names of different things apart. Kinds and layouts last as long as the ledger: a change to one would pay
 * its old requests again.
 *
 * <p>So would another secret. The secret is therefore a signature by the member's <em>first</em> key, which genesis or a
 * charter names for ever, and no instance can be made from anything else.
 */
public final class PaymentSecret {
    /** The file, in a member's folder, that keeps the secret once the first key has gone. */
    public static final String FILE = "payments.secret";

    private static final String HMAC = "HmacSHA256";
    private static final String OF_KEYS = "payment keys";

    /** The file has one line for each. All but the first salted the ids of release 0.2. */
    private static final List<String> PURPOSES = List.of(OF_KEYS, "keys", "files", "pay", "imports");

    private final Hash network;
    private final int member;
    private final Function<String, Signature> byPurpose;

    /** It is never used itself. To copy it costs far less than to look up a provider and set the key. */
    private final Mac keyed;

    private PaymentSecret(Hash network, int member, Function<String, Signature> byPurpose) {
        this.network = network;
        this.member = member;
        this.byPurpose = byPurpose;
        try {
            keyed = Mac.getInstance(HMAC);
            keyed.init(new SecretKeySpec(bytesFor(OF_KEYS), HMAC));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has " + HMAC, e);
        }
    }

    /** Derives the secret from the key with which a member was founded or admitted. Throws a {@link SetupException} for any other. */
    public static PaymentSecret of(Epoch known, Signer firstKey) {
        int member = IntStream.range(0, known.members().size())
                .filter(index -> known.firstKeyOf(index).equals(firstKey.publicKey()))
                .findFirst()
                .orElseThrow(() -> new SetupException(
                        "this is no member's first key, so it cannot tell which payments were made before. Nothing is paid without the file "
                                + FILE + ", which 'charter rekey' wrote beside the old key. Copy it here"));
        return new PaymentSecret(known.network(), member, purpose -> {
            Signature signature = firstKey.sign(messageOf(known, purpose));
            if (!signature.equals(firstKey.sign(messageOf(known, purpose)))) {
                throw new SetupException("the member's key gives one message different signatures, against RFC 8032,"
                        + " so its processes would not agree on their payment keys");
            }
            return signature;
        });
    }

    /** Reads what {@link #write} wrote. Throws a {@link SetupException} unless it is that member's, on that ledger. */
    public static PaymentSecret read(Path file, Epoch known, int member) {
        requireAdmitted(known, member);
        List<Signature> lines = KeyFile.privateText(file)
                .lines()
                .filter(line -> line.matches("\\p{XDigit}{" + 2 * Signature.BYTES + "}"))
                .map(line -> Signature.of(HexFormat.of().parseHex(line)))
                .toList();
        Function<String, Signature> stored = purpose -> lines.get(PURPOSES.indexOf(purpose));
        if (lines.size() != PURPOSES.size()
                || !PURPOSES.stream()
                        .allMatch(purpose -> Ed25519.SCHEME.verify(
                                known.firstKeyOf(member), messageOf(known, purpose), stored.apply(purpose)))) {
            throw new SetupException(
                    "%s is not the payment secret of member %d on this ledger, so nothing is paid with it. Restore the right one"
                            .formatted(file, member));
        }
        return new PaymentSecret(known.network(), member, stored);
    }

    /** Writes a file that only its owner can read. */
    public void write(Path file) {
        try {
            AtomicFile.write(
                    file,
                    PURPOSES.stream()
                            .map(purpose -> byPurpose.apply(purpose) + "\n")
                            .collect(Collectors.joining()));
        } catch (IOException e) {
            throw SetupException.unwritable(file, e);
        }
    }

    static void requireAdmitted(Epoch known, int member) {
        if (member >= known.members().size()) {
            throw new SetupException("no charter has admitted member " + member + " yet, or no node answered");
        }
    }

    boolean isOf(Epoch known, int claimant) {
        return network.equals(known.network()) && member == claimant;
    }

    /** Returns bytes that only the member knows, and that never change. */
    public byte[] bytesFor(String purpose) {
        if (!PURPOSES.contains(purpose)) {
            throw new IllegalArgumentException("no secret for '" + purpose + "' would outlive the member's key");
        }
        return byPurpose.apply(purpose).bytes();
    }

    public PaymentKey key(String kind, String name) {
        if (name.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
            throw new IllegalArgumentException(
                    "a key with half a surrogate pair would be taken for one with a question mark");
        }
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

    private static byte[] messageOf(Epoch known, String purpose) {
        return known.bytesToSign(
                new Signable.About(Signable.Kind.JOURNAL_SECRET, HashDomain.LEAF.hash(out -> out.text(purpose))));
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

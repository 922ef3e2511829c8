package granary.custody;

import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKA_EC_POINT;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKA_EXTRACTABLE;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKA_ID;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKA_LABEL;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKA_SENSITIVE;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKK_EC_EDWARDS;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKM_EC_EDWARDS_KEY_PAIR_GEN;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKM_EDDSA;

import granary.custody.Pkcs11Token.Login;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.runtime.SetupException;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Optional;
import org.xipki.pkcs11.wrapper.AttributeVector;
import org.xipki.pkcs11.wrapper.KeyPairTemplate;
import org.xipki.pkcs11.wrapper.Mechanism;
import org.xipki.pkcs11.wrapper.Session;
import org.xipki.pkcs11.wrapper.TokenException;

/** An Ed25519 key that signs inside a hardware security module (HSM), through PKCS#11, and never leaves it. */
final class HsmKey implements StoredKey {
    /** The curve's object identifier, in DER. */
    private static final byte[] ED25519 = HexFormat.of().parseHex("06032b6570");

    private static final int ID_BYTES = 16;
    private static final Duration GENERATION_TIMEOUT = Duration.ofMinutes(1);

    private final Pkcs11Uri uri;
    private final PublicKey publicKey;
    private final Pkcs11Token token;

    HsmKey(Pkcs11Uri uri, PublicKey publicKey) {
        this.uri = uri;
        this.publicKey = publicKey;
        token = Pkcs11Token.of(uri);
    }

    /** The label is for people who list the token. The key is found by a random id, so two may share a label. */
    static HsmKey generate(Pkcs11Uri tokenUri, String label) {
        if (tokenUri.namesKey()) {
            throw new SetupException(
                    "to make a key, name only its token. For one that exists, use: granary key attach");
        }
        return attach(Pkcs11Token.of(tokenUri).change(GENERATION_TIMEOUT, login -> {
            var id = new byte[ID_BYTES];
            new SecureRandom().nextBytes(id);
            var template = new KeyPairTemplate(CKK_EC_EDWARDS)
                    .token(true)
                    .id(id)
                    .labels(label)
                    .signVerify(true);
            template.publicKey().ecParams(ED25519);
            template.privateKey()
                    .private_(true)
                    .sensitive(true)
                    .extractable(false)
                    .derive(false);
            login.session().generateKeyPair(new Mechanism(CKM_EC_EDWARDS_KEY_PAIR_GEN), template);
            return tokenUri.withId(id);
        }));
    }

    /** Uses the existing key that has the URI's id. A label is not enough, since a replaced key keeps its own. */
    static HsmKey attach(Pkcs11Uri uri) {
        return attach(uri, Pkcs11Token.of(uri).use(login -> {
            Session session = login.session();
            long[] halves = matching(session, uri, AttributeVector.newPublicKey(CKK_EC_EDWARDS));
            if (uri.bytes("id").isEmpty() || halves.length > 1) {
                throw new SetupException(
                        "a label alone may name a key that has been replaced. Give the public half of the one that you mean, with --public-key. %s has:%s"
                                .formatted(uri.tokenName(), listing(session)));
            }
            if (halves.length == 0) {
                throw noSuchKey();
            }
            return publicKeyAt(session, halves[0]);
        }));
    }

    /** Uses the token's key with that public half, whatever its label. It refuses one that is extractable. */
    static HsmKey attach(Pkcs11Uri uri, PublicKey publicKey) {
        var key = new HsmKey(uri.bytes("id").isPresent() ? uri : uri.token(), publicKey);
        AttributeVector secret = key.token.use(
                login -> login.session().getAttrValues(key.handleIn(login), CKA_SENSITIVE, CKA_EXTRACTABLE, CKA_ID));
        if (!Boolean.TRUE.equals(secret.sensitive()) || !Boolean.FALSE.equals(secret.extractable())) {
            throw new SetupException("that key can be taken out of " + uri.tokenName() + ". Use one that cannot");
        }
        key.check();
        // With the id, no later session has to read every key of the token.
        return idIn(secret)
                .map(id -> new HsmKey(uri.token().withId(id), publicKey))
                .orElse(key);
    }

    Pkcs11Uri uri() {
        return uri;
    }

    @Override
    public PublicKey publicKey() {
        return publicKey;
    }

    /** After a restart of the device, a handle may stand for another key. So no signature is passed on unverified. */
    @Override
    public Signature sign(byte[] message) {
        byte[] own = message.clone();
        return token.use(login -> signature(login.session(), handleIn(login), own)
                .orElseThrow(() -> new TokenException("its signature is not one of the key " + publicKey)));
    }

    @Override
    public KeyProtection protection() {
        return new KeyProtection.Hsm(uri.token());
    }

    @Override
    public String storageDescription() {
        return uri.tokenName();
    }

    private Optional<Signature> signature(Session session, long handle, byte[] message) throws TokenException {
        return Optional.of(session.signSingle(new Mechanism(CKM_EDDSA), handle, message))
                .filter(bytes -> bytes.length == Signature.BYTES)
                .map(Signature::of)
                .filter(signature -> Ed25519.SCHEME.verify(publicKey, message, signature));
    }

    private long handleIn(Login login) throws TokenException {
        Long handle = login.handles().get(this);
        if (handle == null) {
            handle = privateHalf(login.session());
            login.handles().put(this, handle);
        }
        return handle;
    }

    /** PKCS#11 does not tie a private half to its public one. Where several could be the one, a signature tells. */
    private long privateHalf(Session session) throws TokenException {
        long[] candidates = candidates(session);
        for (long candidate : candidates) {
            if (candidates.length == 1
                    || signature(session, candidate, TEST_MESSAGE.getBytes(StandardCharsets.US_ASCII))
                            .isPresent()) {
                return candidate;
            }
        }
        throw noSuchKey();
    }

    /** The private halves with the file's id, or else with the id or the label that the public half has now. */
    private long[] candidates(Session session) throws TokenException {
        AttributeVector wanted = AttributeVector.newPrivateKey(CKK_EC_EDWARDS);
        Optional<byte[]> id = uri.bytes("id");
        if (id.isPresent()) {
            return session.findAllObjectsSingle(wanted.id(id.get()));
        }
        for (long half : publicHalves(session)) {
            if (publicKeyAt(session, half).equals(publicKey)) {
                AttributeVector names = session.getAttrValues(half, CKA_ID, CKA_LABEL);
                return session.findAllObjectsSingle(
                        idIn(names).map(wanted::id).orElseGet(() -> wanted.label(names.label())));
            }
        }
        // An earlier release's file has a label, and its officers may since have deleted the token's public half.
        return uri.namesKey() ? matching(session, uri, wanted) : new long[0];
    }

    private static String listing(Session session) throws TokenException {
        var lines = new StringBuilder();
        for (long half : publicHalves(session)) {
            String label =
                    Objects.toString(session.getAttrValues(half, CKA_LABEL).label(), "");
            lines.append("%n  %s  %s".formatted(publicKeyAt(session, half), label.replaceAll("\\p{C}", "?")));
        }
        return lines.toString();
    }

    private static Optional<byte[]> idIn(AttributeVector attributes) {
        return Optional.ofNullable(attributes.id()).filter(id -> id.length > 0);
    }

    private static long[] publicHalves(Session session) throws TokenException {
        return session.findAllObjectsSingle(AttributeVector.newPublicKey(CKK_EC_EDWARDS));
    }

    private static PublicKey publicKeyAt(Session session, long handle) throws TokenException {
        byte[] point = session.getAttrValues(handle, CKA_EC_POINT).ecPoint();
        // Some tokens put a header before the point.
        return PublicKey.of(Arrays.copyOfRange(point, Math.max(0, point.length - PublicKey.BYTES), point.length));
    }

    private static long[] matching(Session session, Pkcs11Uri uri, AttributeVector half) throws TokenException {
        uri.bytes("id").ifPresent(half::id);
        uri.text("object").ifPresent(half::label);
        return session.findAllObjectsSingle(half);
    }

    private static TokenException noSuchKey() {
        return new TokenException("it has no such Ed25519 key");
    }
}

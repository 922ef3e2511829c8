package granary.custody;

import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKA_EC_POINT;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKA_EXTRACTABLE;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKA_ID;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKA_SENSITIVE;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKK_EC_EDWARDS;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKM_EC_EDWARDS_KEY_PAIR_GEN;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKM_EDDSA;

import granary.custody.Pkcs11Token.Login;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.runtime.SetupException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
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
    private static final int MAX_SHARING_A_LABEL = 256;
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

    /** Uses an existing key. It refuses one that is extractable, or whose public and private halves do not match. */
    static HsmKey attach(Pkcs11Uri uri) {
        if (!uri.namesKey()) {
            throw new SetupException("the PKCS#11 URI must name the key, with object=LABEL or with id");
        }
        var key = new HsmKey(uri, Pkcs11Token.of(uri).use(login -> publicHalf(login.session(), uri)));
        key.check();
        return key;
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
        return token.use(login -> {
            byte[] bytes = login.session().signSingle(new Mechanism(CKM_EDDSA), handleIn(login), own);
            if (bytes.length != Signature.BYTES || !Ed25519.SCHEME.verify(publicKey, own, Signature.of(bytes))) {
                throw new TokenException("its signature is not one of the key " + publicKey);
            }
            return Signature.of(bytes);
        });
    }

    @Override
    public String storageDescription() {
        return uri.tokenName();
    }

    private long handleIn(Login login) throws TokenException {
        Long handle = login.handles().get(this);
        if (handle == null) {
            handle = find(login.session(), exactUri(login.session()), AttributeVector.newPrivateKey(CKK_EC_EDWARDS));
            login.handles().put(this, handle);
        }
        return handle;
    }

    /** A file may name its key by a label that a later key has come to share. The public half tells them apart. */
    private Pkcs11Uri exactUri(Session session) throws TokenException {
        if (uri.bytes("id").isPresent()
                || matching(session, uri, AttributeVector.newPrivateKey(CKK_EC_EDWARDS)).length < 2) {
            return uri;
        }
        for (long half : matching(session, uri, AttributeVector.newPublicKey(CKK_EC_EDWARDS))) {
            if (publicKeyAt(session, half).equals(publicKey)) {
                byte[] id = session.getAttrValues(half, CKA_ID).id();
                return id == null ? uri : uri.withId(id);
            }
        }
        return uri;
    }

    private static PublicKey publicHalf(Session session, Pkcs11Uri uri) throws TokenException {
        AttributeVector secret = session.getAttrValues(
                find(session, uri, AttributeVector.newPrivateKey(CKK_EC_EDWARDS)), CKA_SENSITIVE, CKA_EXTRACTABLE);
        if (!Boolean.TRUE.equals(secret.sensitive()) || !Boolean.FALSE.equals(secret.extractable())) {
            throw new SetupException("that key can be taken out of " + uri.tokenName() + ". Use one that cannot");
        }
        return publicKeyAt(session, find(session, uri, AttributeVector.newPublicKey(CKK_EC_EDWARDS)));
    }

    private static PublicKey publicKeyAt(Session session, long handle) throws TokenException {
        byte[] point = session.getAttrValues(handle, CKA_EC_POINT).ecPoint();
        // Some tokens put a header before the point.
        return PublicKey.of(Arrays.copyOfRange(point, Math.max(0, point.length - PublicKey.BYTES), point.length));
    }

    private static long[] matching(Session session, Pkcs11Uri uri, AttributeVector half) throws TokenException {
        uri.bytes("id").ifPresent(half::id);
        uri.text("object").ifPresent(half::label);
        return session.findObjectsSingle(half, MAX_SHARING_A_LABEL);
    }

    private static long find(Session session, Pkcs11Uri uri, AttributeVector half) throws TokenException {
        long[] found = matching(session, uri, half);
        if (found.length != 1) {
            throw new TokenException(
                    found.length == 0
                            ? "it has no such Ed25519 key"
                            : "several of its keys have that name. Add the id");
        }
        return found[0];
    }
}

package granary.custody;

import granary.protocol.crypto.PublicKey;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Optional;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.ASN1Sequence;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.nist.NISTObjectIdentifiers;
import org.bouncycastle.asn1.pkcs.EncryptedPrivateKeyInfo;
import org.bouncycastle.asn1.pkcs.EncryptionScheme;
import org.bouncycastle.asn1.pkcs.KeyDerivationFunc;
import org.bouncycastle.asn1.pkcs.PBES2Parameters;
import org.bouncycastle.asn1.pkcs.PBKDF2Params;
import org.bouncycastle.asn1.pkcs.PKCSObjectIdentifiers;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.PKCS5S2ParametersGenerator;
import org.bouncycastle.crypto.generators.SCrypt;
import org.bouncycastle.crypto.params.KeyParameter;

/** Encrypts and decrypts an Ed25519 key as PKCS#8 (RFC 5958 and RFC 8410), under PBES2 with AES-256. */
final class Pkcs8 {
    private static final AlgorithmIdentifier ED25519 = new AlgorithmIdentifier(new ASN1ObjectIdentifier("1.3.101.112"));
    private static final ASN1ObjectIdentifier SCRYPT = new ASN1ObjectIdentifier("1.3.6.1.4.1.11591.4.11");
    private static final int KEY_BYTES = 32;
    private static final int SALT_AND_IV_BYTES = 16;

    // OpenSSL refuses scrypt parameters that need over 32 MiB. These need 16 MiB, and make up for it with more passes.
    private static final int COST = 1 << 14;
    private static final int BLOCK_SIZE = 8;
    private static final int PASSES = 8;

    private final PBES2Parameters parameters;
    private final byte[] ciphertext;

    private Pkcs8(PBES2Parameters parameters, byte[] ciphertext) {
        this.parameters = parameters;
        this.ciphertext = ciphertext;
    }

    /** Takes PBKDF2 as well as scrypt, since OpenSSL writes that unless it is told otherwise. */
    static Pkcs8 parse(byte[] der) throws IOException {
        var info = EncryptedPrivateKeyInfo.getInstance(der);
        require(info.getEncryptionAlgorithm().getAlgorithm().equals(PKCSObjectIdentifiers.id_PBES2), "it is not PBES2");
        var parameters =
                PBES2Parameters.getInstance(info.getEncryptionAlgorithm().getParameters());
        require(
                parameters.getEncryptionScheme().getAlgorithm().equals(NISTObjectIdentifiers.id_aes256_CBC),
                "its cipher is not AES-256-CBC");
        KeyDerivationFunc function = parameters.getKeyDerivationFunc();
        require(
                function.getAlgorithm().equals(SCRYPT)
                        || PBKDF2Params.getInstance(function.getParameters())
                                .getPrf()
                                .getAlgorithm()
                                .equals(PKCSObjectIdentifiers.id_hmacWithSHA256),
                "it uses neither scrypt nor PBKDF2 with SHA-256");
        return new Pkcs8(parameters, info.getEncryptedData());
    }

    static byte[] encrypt(byte[] seed, String passphrase) throws IOException {
        var scrypt = new DERSequence(new ASN1Encodable[] {
            new DEROctetString(random()), new ASN1Integer(COST), new ASN1Integer(BLOCK_SIZE), new ASN1Integer(PASSES)
        });
        var parameters = new PBES2Parameters(
                new KeyDerivationFunc(SCRYPT, scrypt),
                new EncryptionScheme(NISTObjectIdentifiers.id_aes256_CBC, new DEROctetString(random())));
        byte[] plain = new PrivateKeyInfo(ED25519, new DEROctetString(seed)).getEncoded();
        try {
            return new EncryptedPrivateKeyInfo(
                            new AlgorithmIdentifier(PKCSObjectIdentifiers.id_PBES2, parameters),
                            cipher(Cipher.ENCRYPT_MODE, parameters, passphrase).doFinal(plain))
                    .getEncoded();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this Java has no AES", e);
        }
    }

    /** Returns the seed, or nothing for a wrong passphrase or a damaged file, which the format cannot tell apart. */
    Optional<byte[]> decrypt(String passphrase) {
        try {
            return Optional.of(
                    seedIn(cipher(Cipher.DECRYPT_MODE, parameters, passphrase).doFinal(ciphertext)));
        } catch (GeneralSecurityException | IOException | RuntimeException _) {
            return Optional.empty();
        }
    }

    static byte[] seedIn(byte[] unencrypted) throws IOException {
        var info = PrivateKeyInfo.getInstance(unencrypted);
        require(info.getPrivateKeyAlgorithm().equals(ED25519), "it is not an Ed25519 key");
        return ASN1OctetString.getInstance(info.parsePrivateKey()).getOctets();
    }

    static byte[] encode(PublicKey key) throws IOException {
        return new SubjectPublicKeyInfo(ED25519, key.bytes()).getEncoded();
    }

    static PublicKey publicKeyIn(byte[] der) throws IOException {
        var info = SubjectPublicKeyInfo.getInstance(der);
        require(info.getAlgorithm().equals(ED25519), "it is not an Ed25519 key");
        return PublicKey.of(info.getPublicKeyData().getOctets());
    }

    private static Cipher cipher(int mode, PBES2Parameters parameters, String passphrase)
            throws GeneralSecurityException {
        byte[] key = derive(parameters.getKeyDerivationFunc(), passphrase.getBytes(StandardCharsets.UTF_8));
        byte[] iv = ASN1OctetString.getInstance(parameters.getEncryptionScheme().getParameters())
                .getOctets();
        var cipher = Cipher.getInstance("AES/CBC/PKCS5Padding");
        cipher.init(mode, new SecretKeySpec(key, "AES"), new IvParameterSpec(iv));
        return cipher;
    }

    private static byte[] derive(KeyDerivationFunc function, byte[] passphrase) {
        if (function.getAlgorithm().equals(SCRYPT)) {
            // RFC 7914 lists the salt, the cost, the block size and the passes.
            var scrypt = ASN1Sequence.getInstance(function.getParameters());
            return SCrypt.generate(
                    passphrase,
                    ASN1OctetString.getInstance(scrypt.getObjectAt(0)).getOctets(),
                    ASN1Integer.getInstance(scrypt.getObjectAt(1)).intValueExact(),
                    ASN1Integer.getInstance(scrypt.getObjectAt(2)).intValueExact(),
                    ASN1Integer.getInstance(scrypt.getObjectAt(3)).intValueExact(),
                    KEY_BYTES);
        }
        var pbkdf2 = PBKDF2Params.getInstance(function.getParameters());
        var generator = new PKCS5S2ParametersGenerator(new SHA256Digest());
        generator.init(passphrase, pbkdf2.getSalt(), pbkdf2.getIterationCount().intValue());
        return ((KeyParameter) generator.generateDerivedParameters(KEY_BYTES * Byte.SIZE)).getKey();
    }

    private static byte[] random() {
        var bytes = new byte[SALT_AND_IV_BYTES];
        new SecureRandom().nextBytes(bytes);
        return bytes;
    }

    private static void require(boolean condition, String otherwise) throws IOException {
        if (!condition) {
            throw new IOException(otherwise);
        }
    }
}

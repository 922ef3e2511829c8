package granary.gateway;

import granary.runtime.SetupException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLEngine;
import org.eclipse.jetty.io.ArrayByteBufferPool;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/**
 * The certificate and the key with which the gateway speaks TLS.
 *
 * @param expires when the gateway's own certificate expires
 */
record TlsIdentity(KeyStore store, Instant expires) {
    private static final Pattern PKCS8 = Pattern.compile("-----BEGIN PRIVATE KEY-----([A-Za-z0-9+/=\\s]+)-----END");
    private static final Duration HTTPS_ONLY_FOR = Duration.ofDays(365);

    /** Of each size. The server's own pool would keep in the heap all that a flood has once needed. */
    private static final int MAX_SPARE_BUFFERS = 512;

    /** Throws a {@link SetupException} for whatever would otherwise show only as a failed handshake. */
    static TlsIdentity read(GatewayConfig.TlsFiles files) {
        List<X509Certificate> chain = chain(files.certificate());
        X509Certificate own = chain.getFirst();
        try {
            PrivateKey key = KeyFactory.getInstance(own.getPublicKey().getAlgorithm())
                    .generatePrivate(new PKCS8EncodedKeySpec(keyBytes(files.key())));
            requirePair(key, own, files.key());
            KeyStore store = KeyStore.getInstance("PKCS12");
            store.load(null, null);
            store.setKeyEntry("gateway", key, new char[0], chain.toArray(X509Certificate[]::new));
            return new TlsIdentity(store, own.getNotAfter().toInstant());
        } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
            throw new SetupException(
                    "%s is not the key of the first certificate in %s, or the certificates that follow are not its issuers in order"
                            .formatted(files.key(), files.certificate()),
                    e);
        }
    }

    /**
     * Wraps HTTP in TLS 1.3, or in TLS 1.2 with only the ciphers that have forward secrecy and authenticated
     * encryption.
     */
    SslConnectionFactory wrapping(HttpConnectionFactory http) {
        var context = new SslContextFactory.Server();
        context.setKeyStore(store);
        context.setKeyStorePassword("");
        context.setIncludeProtocols("TLSv1.3", "TLSv1.2");
        context.setIncludeCipherSuites("TLS_(AES|CHACHA20)_.*", "TLS_ECDHE_.*_(GCM|POLY1305)_.*");
        context.setRenegotiationAllowed(false);
        // The SNI check is off because OriginPolicy checks the host name, and gives a clearer error.
        http.getHttpConfiguration()
                .addCustomizer(new SecureRequestCustomizer(false, HTTPS_ONLY_FOR.toSeconds(), false));
        var buffers = new ArrayByteBufferPool(0, -1, -1, MAX_SPARE_BUFFERS);
        return new SslConnectionFactory(context, http.getProtocol()) {
            @Override
            protected SslConnection newSslConnection(Connector connector, EndPoint socket, SSLEngine engine) {
                return new SslConnection(buffers, connector.getExecutor(), context, socket, engine, false, false);
            }
        };
    }

    private static List<X509Certificate> chain(Path file) {
        try (InputStream in = Files.newInputStream(file)) {
            List<X509Certificate> chain = CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
            if (chain.isEmpty()) {
                throw new CertificateException("the file is empty");
            }
            return chain;
        } catch (IOException e) {
            throw new SetupException("cannot read the TLS certificate " + file + ". Correct tls_certificate", e);
        } catch (CertificateException e) {
            throw new SetupException(file + " holds no certificate in PEM. Correct tls_certificate", e);
        }
    }

    private static byte[] keyBytes(Path file) {
        try {
            if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
                throw new SetupException("anybody can read the TLS key %s. Run: chmod o= %s".formatted(file, file));
            }
            Matcher pem = PKCS8.matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
            if (!pem.find()) {
                throw new SetupException("%s holds no unencrypted PKCS#8 key. Convert it with: openssl pkey -in %s"
                        .formatted(file, file));
            }
            return Base64.getMimeDecoder().decode(pem.group(1));
        } catch (IOException e) {
            throw new SetupException("cannot read the TLS key " + file + ". Correct tls_key", e);
        }
    }

    private static void requirePair(PrivateKey key, X509Certificate certificate, Path keyFile)
            throws GeneralSecurityException {
        Signature signature = Signature.getInstance(
                switch (key.getAlgorithm()) {
                    case "RSA", "RSASSA-PSS" -> "SHA256withRSA";
                    case "EC" -> "SHA256withECDSA";
                    default -> key.getAlgorithm();
                });
        signature.initSign(key);
        signature.update(certificate.getEncoded());
        byte[] signed;
        try {
            signed = signature.sign();
        } catch (SignatureException e) {
            throw new SetupException(
                    "Java cannot sign with the TLS key %s (%s). Use RSA, or the curve P-256, P-384 or P-521"
                            .formatted(keyFile, e.getMessage()),
                    e);
        }
        signature.initVerify(certificate.getPublicKey());
        signature.update(certificate.getEncoded());
        if (!signature.verify(signed)) {
            throw new GeneralSecurityException("the key and the certificate are no pair");
        }
    }
}

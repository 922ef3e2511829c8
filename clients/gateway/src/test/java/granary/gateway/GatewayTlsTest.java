package granary.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import granary.files.settings.HostAndPort;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.math.BigInteger;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.AlgorithmParameters;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.ECParameterSpec;
import java.security.spec.ECPrivateKeySpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayTlsTest extends SilentLedgerFixture {
    private static final String SETTINGS = "tls_certificate = \"own.crt\"\ntls_key = \"own.key\"\n";

    @ParameterizedTest
    @ValueSource(strings = {"EC", "RSA"})
    void itSpeaksOnlyTlsAndOnlyWithGoodCiphers(String algorithm) throws Exception {
        SSLContext trusting = certify("own", algorithm);
        restartWith(SETTINGS);

        try (HttpClient secure = HttpClient.newBuilder().sslContext(trusting).build()) {
            var answer = secure.send(
                    HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + gateway.port() + "/metrics"))
                            .header("Authorization", "Bearer " + token())
                            .build(),
                    HttpResponse.BodyHandlers.ofString());

            assertThat(answer.sslSession().orElseThrow().getProtocol()).isEqualTo("TLSv1.3");
            assertThat(answer.headers().firstValue("Strict-Transport-Security")).isPresent();
            assertThat(answer.body())
                    .contains("\ngranary_gateway_certificate_expiry_seconds ", "\ngranary_gateway_connections 1.0\n");
        }
        assertThatThrownBy(() -> send(request("/v1/errors"))).hasCauseInstanceOf(IOException.class);
        String suite = "TLS_ECDHE_" + (algorithm.equals("EC") ? "ECDSA" : "RSA") + "_WITH_AES_128_";
        shakeHands(trusting, suite + "GCM_SHA256");
        assertThatThrownBy(() -> shakeHands(trusting, suite + "CBC_SHA256")).isInstanceOf(SSLException.class);
    }

    @Test
    void aWrongOrCarelessSettingStopsItWithAReason() throws Exception {
        certify("own", "EC");
        certify("other", "EC");

        assertThatThrownBy(() -> restartWith(SETTINGS.replace("own.key", "other.key")))
                .hasMessageContaining("is not the key of");
        assertThatThrownBy(() -> restartWith(SETTINGS.replace("own.crt", "own.key")))
                .hasMessageContaining("holds no certificate");
        assertThatThrownBy(() -> restartWith("tls_key = \"own.key\"")).hasMessageContaining("give both");
        assertThatThrownBy(() -> restartWith("reading = \"yes\"")).hasMessageContaining("line 1");
        Files.setPosixFilePermissions(dir.resolve("own.key"), PosixFilePermissions.fromString("rw-r--r--"));
        assertThatThrownBy(() -> restartWith(SETTINGS)).hasMessageContaining("chmod");
    }

    /** B3360. Each of these holds over 100 kB, and they are far fewer than the connections that a gateway keeps. */
    @ParameterizedTest
    @ValueSource(strings = {"hello", "head", "head under TLS"})
    void connectionsThatStallWithMuchInputAreEvictedAndIdleOnesAreNot(String within) throws Exception {
        SocketFactory usual = SocketFactory.getDefault();
        if (!within.equals("head")) {
            usual = certify("own", "EC").getSocketFactory();
            restartWith(SETTINGS);
        }
        byte[] input = within.equals("hello")
                ? Arrays.copyOf(HexFormat.of().parseHex("160303400001007d00"), 5 + (1 << 14))
                : ("GET /ready HTTP/1.1\r\n" + "a:b\r\n".repeat(1500)).getBytes(StandardCharsets.US_ASCII);
        SocketFactory stalling = within.equals("hello") ? SocketFactory.getDefault() : usual;
        var sockets = new ArrayList<Socket>();
        try (Socket idle = usual.createSocket("127.0.0.1", gateway.port())) {
            assertThat(statusLineOn(idle)).contains(" 200 ");
            while (sockets.size() < (within.equals("hello") ? 800 : 500)) {
                sockets.add(stalling.createSocket("127.0.0.1", gateway.port()));
                sockets.getLast().getOutputStream().write(input);
                if (sockets.size() % 100 == 1) {
                    assertThat(statusLineOn(idle)).contains(" 200 ");
                }
            }

            // The server's own patience with a silent caller is 30 seconds.
            long deadline = System.nanoTime() + Duration.ofSeconds(15).toNanos();
            // Its threads take the sockets up in no fixed order, so the first one need not be among the evicted.
            while (sockets.stream().filter(GatewayTlsTest::isClosedByServer).count() < 100) {
                assertThat(deadline - System.nanoTime())
                        .as("time left for the evictions")
                        .isPositive();
            }
            assertThat(statusLineOn(idle)).contains(" 200 ");
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private static boolean isClosedByServer(Socket socket) {
        Throwable failure = catchThrowable(() -> {
            socket.setSoTimeout(1);
            socket.getInputStream().readAllBytes();
        });
        return !(failure instanceof SocketTimeoutException);
    }

    private static String statusLineOn(Socket socket) throws IOException {
        socket.getOutputStream()
                .write("HEAD /v1/errors HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
        var head = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
        return head.lines().takeWhile(line -> !line.isEmpty()).toList().getFirst();
    }

    /** B2648. */
    @Test
    void aKeyOnACurveThatJavaLacksIsRefusedForThatReason() throws Exception {
        certify("own", "EC");
        AlgorithmParameters curve = AlgorithmParameters.getInstance("EC");
        curve.init(new ECGenParameterSpec("brainpoolP256r1"));
        var key = new ECPrivateKeySpec(BigInteger.TWO, curve.getParameterSpec(ECParameterSpec.class));
        writePem(
                "own.key",
                "PRIVATE KEY",
                KeyFactory.getInstance("EC").generatePrivate(key).getEncoded());

        assertThatThrownBy(() -> restartWith(SETTINGS)).hasMessageContainingAll("brainpoolP256r1", "P-256");
    }

    @Test
    void beyondLoopbackItNeedsTlsOrTheOperatorsWordThatAProxyHasIt() throws IOException {
        var everywhere = new HostAndPort("0.0.0.0", 0);
        assertThatThrownBy(() -> Gateway.start(config.listeningAt(everywhere), credentials()))
                .hasMessageContaining("without TLS");

        restartWith("plain_http = \"behind-proxy\"");
        config.listeningAt(everywhere).requirePrivateTransport();
    }

    private void shakeHands(SSLContext trusting, String suite) throws IOException {
        try (var socket = (SSLSocket) trusting.getSocketFactory().createSocket("127.0.0.1", gateway.port())) {
            socket.setEnabledCipherSuites(new String[] {suite});
            socket.startHandshake();
        }
    }

    /** Writes a certificate and its key in PEM, and returns a context that trusts only that certificate. */
    private SSLContext certify(String name, String algorithm) throws Exception {
        String options =
                "-genkeypair -alias it -keyalg %s -dname CN=gateway -ext san=ip:127.0.0.1 -keystore %s.p12 -storepass secret";
        String keytool =
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
        var command = new ProcessBuilder(keytool).directory(dir.toFile());
        command.command().addAll(List.of(options.formatted(algorithm, name).split(" ")));
        assertThat(command.start().waitFor()).isZero();
        KeyStore store = KeyStore.getInstance(dir.resolve(name + ".p12").toFile(), "secret".toCharArray());
        writePem(name + ".crt", "CERTIFICATE", store.getCertificate("it").getEncoded());
        writePem(
                name + ".key",
                "PRIVATE KEY",
                store.getKey("it", "secret".toCharArray()).getEncoded());
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return context;
    }

    private void writePem(String file, String label, byte[] bytes) throws IOException {
        Files.writeString(
                dir.resolve(file),
                "-----BEGIN %s-----\n%s\n-----END %s-----\n"
                        .formatted(label, Base64.getMimeEncoder().encodeToString(bytes), label));
        Files.setPosixFilePermissions(dir.resolve(file), PosixFilePermissions.fromString("rw-------"));
    }
}

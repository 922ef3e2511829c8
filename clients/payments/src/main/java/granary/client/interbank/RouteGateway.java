package granary.client.interbank;

import granary.client.trade.SafeText;
import granary.client.trade.TradeException;
import granary.client.trade.TradeException.Reason;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.protocol.crypto.SignerUnavailableException;
import granary.protocol.transaction.TransactionBody;
import granary.runtime.disk.TimedFiles;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * An HTTP client for the gateway of a route's owner, which signs the second leg of a payment. That gateway is shown
 * bodies but never the payer's signature, so it cannot submit anything, and its signature is verified before use. This
 * class is thread-safe.
 */
public final class RouteGateway {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final int MAX_ANSWER_BYTES = 16 << 10;

    private static final TimedFiles FILES = new TimedFiles();

    /** What the files give for a request. */
    private record Access(String token, HttpClient http) {}

    private final URI url;
    private final Path tokenFile;
    private final Optional<Path> authorityFile;
    private final Semaphore turn = new Semaphore(1, true);
    private @Nullable HttpClient http;
    private volatile long failedNanos = Long.MIN_VALUE;

    /** @param authorityFile the CA certificates to trust, as PEM, in place of the system's */
    public RouteGateway(URI url, Path tokenFile, Optional<Path> authorityFile) {
        boolean loopback = String.valueOf(url.getHost()).matches("localhost|127(\\.[0-9]+){3}|\\[::1]");
        MalformedException.require(
                url.getHost() != null
                        && ("https".equals(url.getScheme()) || ("http".equals(url.getScheme()) && loopback)),
                "a route's gateway needs an address that begins with https://, unless it is on this machine");
        this.url = url;
        this.tokenFile = tokenFile;
        this.authorityFile = authorityFile;
    }

    public URI url() {
        return url;
    }

    Path tokenFile() {
        return tokenFile;
    }

    Optional<Path> authorityFile() {
        return authorityFile;
    }

    /** Returns when this gateway was last asked and did not sign, by {@link System#nanoTime}. */
    long failedNanos() {
        return failedNanos;
    }

    /** Runs the step while no other thread runs one for this gateway. */
    <T> T inTurn(Duration timeout, Supplier<T> step) {
        try {
            if (!turn.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
                throw unavailable("it is still signing earlier payments");
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw unavailable("the wait for it was interrupted");
        }
        try {
            return step.get();
        } finally {
            turn.release();
        }
    }

    /**
     * Returns a remote signer that can sign only these bodies, together and in this order.
     *
     * @param keyLacked is run before a refusal is thrown whose reason is that the gateway lacks this key
     */
    Signer signerOf(PublicKey key, List<TransactionBody> bodies, Supplier<Duration> timeLeft, Runnable keyLacked) {
        return new Signer() {
            @Override
            public PublicKey publicKey() {
                return key;
            }

            @Override
            public Signature sign(byte[] message) {
                Duration left = timeLeft.get();
                if (!left.isPositive()) {
                    throw unavailable("the time for all its signatures has run out");
                }
                try {
                    return signatureIn(ask(key, bodies, left, keyLacked))
                            .filter(signature -> Ed25519.SCHEME.verify(key, message, signature))
                            .orElseThrow(() -> unavailable("its signature is false"));
                } catch (SignerUnavailableException | TradeException e) {
                    failedNanos = System.nanoTime();
                    throw e;
                }
            }
        };
    }

    private JsonNode ask(PublicKey key, List<TransactionBody> bodies, Duration timeLeft, Runnable keyLacked) {
        ObjectNode json = JsonNodeFactory.instance.objectNode().put("key", key.toString());
        ArrayNode encoded = json.putArray("bodies");
        bodies.forEach(body -> encoded.add(Base64.getEncoder().encodeToString(body.encode())));
        try {
            long endNanos = System.nanoTime() + Math.min(TIMEOUT.toNanos(), timeLeft.toNanos());
            Access access = FILES.within(
                    () -> Duration.ofNanos(endNanos - System.nanoTime()),
                    () -> TimedFiles.read("route's token", this, this::access));
            HttpResponse<String> response = exchange(
                    access.http(),
                    HttpRequest.newBuilder(URI.create(url.toString().replaceFirst("/$", "") + "/v1/routes/sign"))
                            .header("Authorization", "Bearer " + access.token())
                            .header("Content-Type", "application/json")
                            .POST(HttpRequest.BodyPublishers.ofString(json.toString()))
                            .build(),
                    endNanos - System.nanoTime());
            JsonNode answer = JsonMapper.shared().readTree(response.body());
            if (response.statusCode() == 200) {
                return answer;
            }
            String detail = SafeText.of(answer.path("detail").asString("it gave no reason"));
            if (!answer.path("retry").asString("").matches("corrected|new-key")) {
                throw unavailable(detail);
            }
            if (detail.endsWith(RouteSigner.LACKS_KEY)) {
                keyLacked.run();
            }
            String declines = "the route's gateway at " + url + " declines: " + detail;
            // Only a lasting 422 is about the payments. Any other status is about this folder's token or address for
            // the owner.
            throw (response.statusCode() == 422 && answer.path("lasting").booleanValue(false))
                    ? new TradeException(Reason.NO_ROUTE, declines)
                    : TradeException.lacking(Reason.NO_ROUTE, declines);
        } catch (JacksonException _) {
            throw unavailable("its answer is not a gateway's");
        } catch (CompletionException | ExecutionException | TimeoutException e) {
            throw unavailable(SafeText.of(String.valueOf(e.getCause() == null ? e : e.getCause())));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw unavailable("the wait for it was interrupted");
        }
    }

    /** The deadline and the size limit cover the whole response, since another member runs the gateway. */
    private static HttpResponse<String> exchange(HttpClient http, HttpRequest request, long timeoutNanos)
            throws ExecutionException, TimeoutException, InterruptedException {
        CompletableFuture<HttpResponse<String>> answer =
                http.sendAsync(request, BodyHandlers.limiting(BodyHandlers.ofString(), MAX_ANSWER_BYTES));
        try {
            return answer.get(timeoutNanos, TimeUnit.NANOSECONDS);
        } finally {
            answer.cancel(true);
        }
    }

    private Access access() {
        try {
            return new Access(token(), http());
        } catch (IOException | GeneralSecurityException e) {
            throw new CompletionException(e);
        }
    }

    /** Reads the token each time, so that it can be rotated. It is checked here, or an HTTP error would quote it. */
    private String token() throws IOException {
        String token = Files.readString(tokenFile).strip();
        if (!token.matches("\\p{Graph}+")) {
            throw new IOException(tokenFile + " holds no token");
        }
        return token;
    }

    private synchronized HttpClient http() throws IOException, GeneralSecurityException {
        if (http == null) {
            HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
            if (authorityFile.isPresent()) {
                builder.sslContext(trusting(authorityFile.get()));
            }
            http = builder.build();
        }
        return http;
    }

    private static SSLContext trusting(Path file) throws IOException, GeneralSecurityException {
        var trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null, null);
        try (InputStream in = Files.newInputStream(file)) {
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(in)) {
                trusted.setCertificateEntry(Integer.toString(trusted.size()), certificate);
            }
        }
        var managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        managers.init(trusted);
        var context = SSLContext.getInstance("TLS");
        context.init(null, managers.getTrustManagers(), null);
        return context;
    }

    private static Optional<Signature> signatureIn(JsonNode answer) {
        return answer.path("signature")
                .stringValueOpt()
                .filter(text -> text.matches("\\p{XDigit}{" + 2 * Signature.BYTES + "}"))
                .map(text -> Signature.of(HexFormat.of().parseHex(text)));
    }

    private SignerUnavailableException unavailable(String reason) {
        return new SignerUnavailableException("the route's gateway at " + url + " has not signed: " + reason);
    }
}

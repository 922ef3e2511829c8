package granary.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.keys.PaymentKeys;
import granary.client.keys.PaymentSecret;
import granary.gateway.access.Permission;
import granary.gateway.access.Revocations;
import granary.gateway.access.TokenGrant;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No copy of a gateway's folder revives a token. Only the ledger outlasts a restore here, as after a reboot. */
class RevocationTest extends SilentLedgerFixture {
    @TempDir
    Path backup;

    @BeforeEach
    void closeReading() throws IOException {
        restartWith("");
    }

    @Test
    void aRestoreOfTheWholeFolderLeavesATokenRevokedFromItsFirstRequestAndKeepsTheOthers() throws IOException {
        String stolen = create("stolen");
        String kept = create("kept");
        takeCopy();
        config.tokens().revoke("stolen");
        awaitNote(stolen);

        restore();

        assertThat(Stream.of(stolen, kept, token()).map(this::isLetIn)).containsExactly(false, true, true);
        await(() -> config.tokens().all().getLast().revoked().isPresent());
    }

    @Test
    void aNameThatIsUsedAgainRevivesNothingAndEndsNothing() throws IOException {
        String first = create("stolen");
        takeCopy();
        config.tokens().revoke("stolen");
        awaitNote(first);
        Files.delete(config.tokens().folder().resolve("stolen.json"));

        assertThat(isLetIn(create("stolen"))).isTrue();
        restore();
        assertThat(isLetIn(first)).isFalse();
    }

    @Test
    void noRestoreBringsBackAnOperatorsTokenThatWasChanged() throws IOException {
        String stolen = token();
        takeCopy();
        Files.delete(config.tokenFile());
        restartWith("");
        assertThat(isLetIn(stolen)).isFalse();
        awaitNote(stolen);

        restore();

        assertThat(isLetIn(stolen)).isFalse();
        await(() -> !token().equals(stolen) && isLetIn(token()));
    }

    @Test
    void aFolderThatIsDeletedRevokesNothingThatItsSiblingsShare() throws IOException {
        String operators = token();
        takeCopy();
        gateway.close();
        Folders.delete(config.data());
        restartWith("");
        assertThat(isLetIn(token())).isTrue();

        restore();

        assertThat(isLetIn(operators)).isTrue();
    }

    @Test
    void aGatewayThatMayHaveMissedARevocationServesOnlyItsMonitor() {
        String token = create("reader");
        ledger.lag = Revocations.MAX_AGE.plusSeconds(1);

        await(() -> code(send(request("/v1/genesis").header("Authorization", "Bearer " + token)))
                .equals("unanswered"));
        assertThat(send(request("/metrics").header("Authorization", "Bearer " + token))
                        .statusCode())
                .isEqualTo(200);

        ledger.lag = Duration.ZERO;
        assertThat(isLetIn(token)).isTrue();
    }

    /** B2014. */
    @Test
    void aGatewayThatIsCutOffShowsItsMetricsOnlyToItsOperator() {
        String token = createAndCutOff();

        assertThat(Stream.of(token, token())
                        .map(each -> send(request("/metrics").header("Authorization", "Bearer " + each))
                                .statusCode()))
                .containsExactly(503, 200);
    }

    /** B2050. A stream makes this check between its comments. */
    @Test
    void aTokenThatCannotBeConfirmedIsNotKeptForAllItsWait() {
        String token = createAndCutOff();

        assertThat(code(send(request("/v1/accounts/0?wait=100")
                        .header("Authorization", "Bearer " + token)
                        .timeout(Duration.ofSeconds(30)))))
                .isEqualTo("unanswered");
    }

    /** B2216. An {@code EventSource} never reconnects after any status but 200. */
    @Test
    void aStreamThatCannotBeginYetEndsAsOneThatIsToBeResumed() {
        String token = createAndCutOff();

        HttpResponse<String> answer = send(request("/v1/members/0/feed").header("Authorization", "Bearer " + token));

        assertThat(answer.statusCode()).isEqualTo(200);
        assertThat(answer.headers().firstValue("Content-Type").orElseThrow()).startsWith("text/event-stream");
        assertThat(answer.body()).matches("retry: \\d+\n: unanswered\n\n");
    }

    @Test
    void aSiblingsTokenFilesUndoNoRevocationThatTheLedgerLacks() throws IOException {
        String stolen = create("stolen");
        Path file = config.tokens().folder().resolve("stolen.json");
        String siblings = Files.readString(file);
        gateway.close();
        config.tokens().revoke("stolen");

        Files.writeString(file, siblings);
        restartWith("");

        assertThat(isLetIn(stolen)).isFalse();
    }

    /** B2010. To a machine whose clock is fast, the ledger seems to lag. */
    @Test
    void theWaitAfterARevocationDoesNotDependOnTheLocalClock() {
        ledger.lag = Duration.ofMinutes(5);
        try (var log = PaymentKeys.open(backup, ledger, credentials().claimant().in(KeyLog.TOKENS))) {
            var revocations = new Revocations(log, log.claimant().secret());

            assertThat(revocations.revoke(sha256("stolen"), PaymentKeys.within(Duration.ofMinutes(1))))
                    .isPositive();
        }
    }

    /** B783. */
    @Test
    void aTokenIsServedOverTheSlowestLinksThatCarryReads() throws IOException {
        String token = create("reader");
        ledger.lag = Duration.ofSeconds(30);
        restartWith("");

        assertThat(isLetIn(token)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theTokensAndRevocationsOfTheLastReleaseAreKept(boolean copiedForTheUpgrade) throws IOException {
        gateway.close();
        String endedByARestore = create("a-ended");
        String revoked = create("b-revoked");
        String valid = create("c-valid");
        Path marks = Files.createDirectory(config.oldTokenMarks());
        long shift = copiedForTheUpgrade ? 1_000_000_000 : 0;
        mark(
                marks,
                "operator",
                Files.readString(config.data().resolve("token.sha256")).strip(),
                shift);
        var tokens = config.tokens().all();
        mark(marks, "a-ended", tokens.get(0).sha256(), 60_000_000_000L);
        mark(marks, "b-revoked", tokens.get(1).sha256(), shift);
        mark(marks, "c-valid", tokens.get(2).sha256(), shift);
        Files.delete(marks.resolve("b-revoked.mark"));
        String operators = token();

        restartWith("");

        assertThat(Stream.of(endedByARestore, revoked, valid, operators).map(this::isLetIn))
                .containsExactly(false, false, true, true);
        assertThat(marks).isEmptyDirectory();
        awaitNote(endedByARestore);
        awaitNote(revoked);
    }

    private static void mark(Path marks, String name, String sha256, long olderNanos) throws IOException {
        var changed = (FileTime) Files.getAttribute(Files.createFile(marks.resolve(name + ".mark")), "unix:ctime");
        Files.writeString(
                marks.resolve(name + ".stamp"), sha256 + " " + (changed.to(TimeUnit.NANOSECONDS) - olderNanos) + "\n");
    }

    private String create(String name) {
        return config.tokens().create(name, TokenGrant.unlimited(Permission.READ), Optional.empty());
    }

    private String createAndCutOff() {
        String token = create("reader");
        ledger.lag = Revocations.MAX_AGE.plusSeconds(1);
        await(() -> code(send(request("/v1/genesis").header("Authorization", "Bearer " + token)))
                .equals("unanswered"));
        ledger.cut = true;
        return token;
    }

    private boolean isLetIn(String token) {
        int status = send(request("/v1/genesis").header("Authorization", "Bearer " + token))
                .statusCode();
        assertThat(status).isIn(200, 401);
        return status == 200;
    }

    private void awaitNote(String token) {
        PaymentKey key = PaymentSecret.of(credentials().genesis(), credentials().clientKey())
                .key("revoked token", sha256(token));
        await(() -> ledger.has(key));
    }

    private void takeCopy() throws IOException {
        gateway.close();
        copy(config.data(), backup.resolve("gateway"));
        restartWith("");
    }

    private void restore() throws IOException {
        gateway.close();
        Folders.delete(config.data());
        copy(backup.resolve("gateway"), config.data());
        restartWith("");
    }

    private static String sha256(String token) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(token.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }

    private static void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.currentThread().isInterrupted()).isFalse();
            LockSupport.parkNanos(10_000_000);
        }
    }
}

package granary.client.keys;

import static granary.client.SampleGenesis.GENESIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import granary.client.SampleGenesis;
import granary.client.answer.KeyLogReading;
import granary.client.trade.TradeException;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.protocol.keys.Claim;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.runtime.disk.DiskFailedException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class PaymentKeysTest {
    private static final Signer MEMBER = SampleGenesis.signer("client");
    private static final Signer FARMER = SampleGenesis.signer("farmer");
    private static final Claimant CLAIMANT = new Claimant(GENESIS, 0, MEMBER, KeyLog.REQUESTS);
    private static final PaymentSecret SECRET = PaymentSecret.of(GENESIS, MEMBER);
    private static final PaymentKey INVOICE = SECRET.key("request", "invoice-1");
    private static final Fingerprint CONTENT = SECRET.fingerprint("request", out -> out.i32(500));

    private final FakeKeyLedger ledger = new FakeKeyLedger();

    @TempDir
    Path folder;

    @Test
    void twoPayersThatRaceForAKeyPayOnceAndAgree() throws Exception {
        try (var one = open("shared");
                var other = open("shared")) {
            ledger.hold();
            var first = later(() -> pay(one, INVOICE));
            var second = later(() -> pay(other, INVOICE));
            ledger.awaitHeld(2);
            ledger.release();

            assertThat(ledger.usesOf(INVOICE)).containsExactly(first.join()).containsExactly(second.join());
        }
    }

    @Test
    void aRetryAfter400DaysPaysNothingFromAnOldCopyOrFromNoCache() throws Exception {
        try (var payer = open("live")) {
            pay(payer, SECRET.key("request", "earlier"));
            payer.view(patience());
        }
        copy(folder.resolve("live"), folder.resolve("backup"));
        KeyUse first;
        try (var payer = open("live")) {
            first = pay(payer, INVOICE);
        }
        ledger.pass(Duration.ofDays(400));

        for (String cache : List.of("live", "backup", "empty")) {
            try (var payer = open(cache)) {
                assertThat(pay(payer, INVOICE)).isEqualTo(first);
            }
        }
        assertThat(ledger.usesOf(INVOICE)).hasSize(1);
    }

    @Test
    void anExactViewGainsNoLaterUse() {
        try (var payer = open("payer")) {
            KeyView before = payer.view(patience());
            pay(payer, INVOICE);

            assertThat(payer.view(patience()).exact().find(INVOICE)).isPresent();
            assertThat(before.exact().find(INVOICE)).isEmpty();
        }
    }

    @Test
    void aRestartReadsOnlyWhatItHasMissed() {
        ledger.fill(keys(0, 30_000));
        try (var payer = open("cache")) {
            payer.view(patience());
        }
        ledger.fill(keys(30_000, 30_010));
        ledger.askedFrom().clear();

        try (var payer = open("cache")) {
            KeyView view = payer.view(patience());

            assertThat(keys(0, 30_010)).allMatch(key -> view.find(key).isPresent());
            assertThat(payer.progress()).isEqualTo(new KeyProgress(true, false, 30_010, 30_010));
        }
        assertThat(ledger.askedFrom()).containsOnlyOnce(29_999L).isSubsetOf(29_999L, 30_010L);
    }

    /** B2066 and B2067. */
    @ParameterizedTest
    @CsvSource({"Input/output error, 1, false", "Input/output error, 2, true", "No space left on device, 2, false"})
    void aCacheIsReadAnewOnlyIfItsDiskFailsAgainAndIsNotFull(String error, int times, boolean isReadAnew) {
        ledger.fill(keys(0, 100));
        try (var payer = open("cache")) {
            payer.view(patience());
        }
        ledger.askedFrom().clear();
        for (int time = 0; time < times; time++) {
            ledger.throwAtNextRead(new DiskFailedException(error));
        }

        try (var payer = open("cache")) {
            KeyView view = payer.view(patience());
            assertThat(keys(0, 100)).allMatch(key -> view.find(key).isPresent());
        }
        assertThat(ledger.askedFrom().contains(0L)).isEqualTo(isReadAnew);
    }

    /** B850. */
    @Test
    void aCacheFromAnotherCopyOfTheLedgerHidesNoKeyAndInventsNone() {
        var rehearsal = new FakeKeyLedger();
        rehearsal.fill(keys(0, 10));
        try (var payer = PaymentKeys.open(folder.resolve("cache"), rehearsal, CLAIMANT)) {
            payer.view(patience());
        }
        ledger.fill(keys(10, 30));

        try (var payer = open("cache")) {
            KeyView view = payer.view(patience());

            assertThat(keys(0, 10)).noneMatch(key -> view.find(key).isPresent());
            assertThat(keys(10, 30)).allMatch(key -> view.find(key).isPresent());
        }
    }

    /** B2031. */
    @Test
    void aCacheThatHadReadOnlyPartOfAnotherCopyInventsNoKey() throws InterruptedException {
        var rehearsal = new FakeKeyLedger();
        rehearsal.fill(keys(0, KeyLogReading.PAGE + 1));
        rehearsal.failFrom(KeyLogReading.PAGE);
        try (var _ = PaymentKeys.open(folder.resolve("cache"), rehearsal, CLAIMANT)) {
            rehearsal.awaitFailure();
        }

        try (var payer = open("cache")) {
            assertThat(payer.view(patience()).find(keys(0, 1).getFirst())).isEmpty();
        }
    }

    /** B2031. */
    @Test
    void aCacheThatIsLongerThanTheLogIsReadAnew() {
        var rehearsal = new FakeKeyLedger();
        rehearsal.fill(keys(0, 10));
        try (var payer = PaymentKeys.open(folder.resolve("cache"), rehearsal, CLAIMANT)) {
            payer.view(patience());
        }

        try (var payer = open("cache")) {
            assertThat(payer.view(patience()).find(keys(0, 1).getFirst())).isEmpty();
        }
    }

    /** B2450. The new log is shorter than the cache, as long, or longer. */
    @ParameterizedTest
    @ValueSource(ints = {2, 5, 20})
    void aRunningPayerForgetsWhatAHandoverRulesOutAndMissesNothingAfterIt(int usedNext) {
        ledger.fill(keys(0, 10));
        try (var payer = open("cache")) {
            payer.view(patience());
            List<PaymentKey> next = keys(100, 100 + usedNext);

            ledger.handOver(5, next);

            KeyView view = payer.viewNow(patience());
            assertThat(keys(0, 5)).allMatch(key -> view.find(key).isPresent());
            assertThat(keys(5, 10)).noneMatch(key -> view.find(key).isPresent());
            assertThat(next)
                    .allSatisfy(key -> assertThat(List.of(pay(payer, key))).isEqualTo(ledger.usesOf(key)));
        }
    }

    /** B2450. */
    @Test
    void aCacheWhoseLastUseIsTrueHidesNoEarlierKey() {
        ledger.fill(keys(0, 10));
        try (var payer = open("cache")) {
            payer.view(patience());
        }
        ledger.replace(4, INVOICE);

        try (var payer = open("cache")) {
            pay(payer, INVOICE);
        }
        assertThat(ledger.usesOf(INVOICE)).hasSize(1);
    }

    /** B2540. The first case has a confirmed view from before the key was paid, and the second has none. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aClaimDoesNotVouchForWhatRetiredKeysHaveProven(boolean wasRunning) {
        ledger.fill(keys(0, 10));
        try (var running = open("running")) {
            running.view(patience());
            synchronized (ledger) {
                ledger.fill(List.of(INVOICE));
                ledger.hideLastUseWithRetiredKeys();
                ledger.pass(Duration.ofSeconds(20));
            }
            try (var started = open("started")) {
                PaymentKeys fooled = wasRunning ? running : started;
                assertThat(fooled.view(patience()).find(INVOICE)).isEmpty();

                var _ = catchThrowable(() -> pay(fooled, INVOICE, PaymentKeys.within(Duration.ofSeconds(1))));
                ledger.tellHandover();

                assertThat(ledger.usesOf(INVOICE)).containsExactly(pay(fooled, INVOICE));
            }
        }
    }

    /** B2451. */
    @Test
    void aViewComesDownFromAHeightThatAHandoverRulesOut() {
        ledger.fill(keys(0, 1));
        IntStream.range(0, 1_000_000).forEach(_ -> ledger.pass(Duration.ZERO));
        try (var payer = open("cache")) {
            KeyView forged = payer.view(patience());

            ledger.handOver(1, List.of());

            KeyView view = payer.viewNow(patience());
            assertThat(view.height()).isLessThan(forged.height());
            assertThat(view.isAfter(forged)).isTrue();
        }
    }

    /** B2067. */
    @Test
    void anExecutorThatLacksTheLastUseCostsNoCache() {
        ledger.fill(keys(0, 10));
        try (var payer = open("cache")) {
            payer.view(patience());
        }
        ledger.askedFrom().clear();
        ledger.lagByOneUse();

        try (var payer = open("cache")) {
            assertThat(payer.view(patience()).find(keys(9, 10).getFirst())).isPresent();
        }
        assertThat(ledger.askedFrom()).doesNotContain(0L);
    }

    /** B2047. */
    @Test
    void aCallEndsByItsDeadlineThoughASignerStalls() {
        var released = new CompletableFuture<Boolean>();
        var transfer = new Operation.Transfer(0, 1, 500);
        var claimant = new Claimant(GENESIS, 0, stalling(MEMBER, released), SECRET, KeyLog.REQUESTS);
        try (var payer = new KeyedPayer(folder, ledger, new StoredReturns((_, _, _) -> List.of()), claimant)) {
            assertThat(payer.find("a", Duration.ofMinutes(2))).isEmpty();
            for (Signer farmer : List.of(FARMER, stalling(FARMER, released))) {
                assertThat(later(() -> payer.transfer("a", transfer, "", farmer, Duration.ofMillis(200))))
                        .failsWithin(Duration.ofSeconds(30))
                        .withThrowableThat()
                        .withCauseInstanceOf(TradeException.class);
            }
            released.complete(true);

            assertThat(((KeyAnswer.Used) payer.cancel("a", Duration.ofMinutes(2))).paid())
                    .isFalse();
        }
    }

    /** B2257. The first signature takes all the time. */
    @Test
    void nothingMoreIsSignedOnceTheTimeIsUp() {
        var signatures = new AtomicInteger();
        Signer slow = new Signer() {
            @Override
            public PublicKey publicKey() {
                return MEMBER.publicKey();
            }

            @Override
            public Signature sign(byte[] message) {
                signatures.incrementAndGet();
                return MEMBER.sign(message);
            }
        };
        List<KeyedNote> notes =
                keys(0, 1000).stream().map(KeyedNote::cancelling).toList();
        try (var payer = PaymentKeys.open(folder, ledger, new Claimant(GENESIS, 0, slow, SECRET, KeyLog.REQUESTS))) {
            assertThatThrownBy(() -> payer.write(notes, () -> Duration.ofMinutes(signatures.get() == 0 ? 2 : 0)))
                    .isInstanceOf(TradeException.class);
        }

        assertThat(signatures).hasValue(1);
    }

    /** B2258. */
    @Test
    void anAttemptMayOnlyLeaveAndDefer() {
        try (var payer = open("cache")) {
            List<KeyAnswer> answers = payer.use(keys(0, 2), patience(), attempt -> {
                if (attempt.open().size() == 1) {
                    return List.of(transfer(attempt, attempt.claim(1, CONTENT)));
                }
                attempt.leave(0);
                attempt.defer(1);
                return List.of();
            });

            assertThat(answers).hasExactlyElementsOfTypes(KeyAnswer.Unknown.class, KeyAnswer.Used.class);
        }
    }

    @Test
    void noDamageToAFileOfTheCacheMakesAUsedKeyPayAgain() throws Exception {
        List<PaymentKey> used = keys(0, 2000);
        for (List<PaymentKey> half : List.of(used.subList(0, 1000), used.subList(1000, 2000))) {
            ledger.fill(half);
            try (var payer = open("intact")) {
                payer.view(patience());
            }
        }
        List<Path> files = filesIn(folder.resolve("intact")).stream()
                .filter(file -> file.toString().matches(".*(sst|MANIFEST.*|CURRENT)"))
                .toList();
        assertThat(files).hasSizeGreaterThanOrEqualTo(4);

        for (Path file : files) {
            for (String damage : List.of("delete", "cut", "flip")) {
                Folders.delete(folder.resolve("damaged"));
                copy(folder.resolve("intact"), folder.resolve("damaged"));
                damage(
                        folder.resolve("damaged")
                                .resolve(folder.resolve("intact").relativize(file)),
                        damage);
                try (var payer = open("damaged")) {
                    assertThat(untilAnswered(() -> payer.use(used, patience(), _ -> {
                                throw new AssertionError("a key seems unused after: " + damage + " " + file);
                            })))
                            .allMatch(KeyAnswer.Used.class::isInstance);
                }
            }
        }
    }

    @Test
    void aPayerWhoseFolderWasDeletedLocksItAgainBeforeItOpensACacheThere() throws IOException {
        try (var first = CacheFolder.take(folder.resolve("cache"), CLAIMANT)) {
            Path place = first.path();
            Folders.delete(folder.resolve("cache"));
            Files.createDirectories(folder.resolve("cache"));
            Path lock = Files.createFile(Path.of(place + ".lock"));

            first.path();

            try (var other = FileChannel.open(lock, StandardOpenOption.WRITE)) {
                assertThatThrownBy(other::tryLock).isInstanceOf(OverlappingFileLockException.class);
            }
        }
    }

    @Test
    void aCancellationDefeatsAnAttemptInFlight() throws Exception {
        try (var payer = open("payer");
                var clerk = open("clerk")) {
            ledger.hold();
            var cancelled = later(() -> clerk.write(List.of(KeyedNote.cancelling(INVOICE)), patience()));
            ledger.awaitHeld(1);
            var paid = later(() -> pay(payer, INVOICE));
            ledger.awaitHeld(2);
            ledger.release();
            cancelled.join();

            assertThat(Note.in(paid.join())).contains(new Note.Cancelled());
            assertThat(ledger.usesOf(INVOICE)).hasSize(1);
        }
    }

    @Test
    void aClaimThatGrewTooOldInAHaltIsSignedAgain() throws Exception {
        try (var payer = open("payer")) {
            ledger.hold();
            var paid = later(() -> pay(payer, INVOICE));
            ledger.awaitHeld(1);
            ledger.pass(Duration.ofMinutes(6));
            ledger.awaitHeld(2);
            ledger.release();

            assertThat(ledger.usesOf(INVOICE)).containsExactly(paid.join());
        }
    }

    @Test
    void nothingRunsAfterItsDeadline() throws Exception {
        long notAfterMillis = ledger.timeMillis() + 60_000;
        try (var payer = open("payer")) {
            ledger.hold();
            var answer = later(() -> payer.use(
                    List.of(INVOICE),
                    patience(),
                    attempt -> attempt.hasLapsed(notAfterMillis)
                            ? attempt.signNotes(List.of(attempt.note(0, CONTENT, List.of(), new Note.Lapsed())))
                            : List.of(transfer(attempt, attempt.notAfter(attempt.claim(0, CONTENT), notAfterMillis)))));
            ledger.awaitHeld(1);
            ledger.pass(Duration.ofMillis(notAfterMillis - ledger.timeMillis()));
            ledger.release();

            assertThat(((KeyAnswer.Used) answer.join().getFirst()).note()).contains(new Note.Lapsed());
        }
    }

    @Test
    void aRequestThatHasPaidMeanwhileIsNotCalledAMistake() {
        try (var payer = open("payer");
                var sibling = open("sibling")) {
            List<KeyAnswer> answers = payer.use(List.of(INVOICE), patience(), _ -> {
                pay(sibling, INVOICE);
                throw new TradeException(TradeException.Reason.MISSING_SIGNER, "the account has a new key");
            });

            assertThat(ledger.usesOf(INVOICE)).containsExactly(((KeyAnswer.Used) answers.getFirst()).use());
        }
    }

    /** B2041. */
    @Test
    void nothingIsRejectedForABalanceThatAlreadyCountsAnOpenKeysPayment() {
        List<PaymentKey> items = keys(0, 2);
        try (var payer = open("payer");
                var sibling = open("sibling")) {
            List<KeyAnswer> answers = payer.use(items, patience(), attempt -> {
                pay(sibling, items.getFirst());
                // The balance now suffices for only one more.
                return attempt.open().stream()
                        .map(index -> index.equals(attempt.open().getFirst())
                                ? transfer(attempt, attempt.claim(index, CONTENT))
                                : attempt.signNotes(
                                                List.of(attempt.note(index, CONTENT, List.of(), new Note.Rejected(1))))
                                        .getFirst())
                        .toList();
            });

            assertThat(answers).allMatch(answer -> ((KeyAnswer.Used) answer).paid());
        }
    }

    @Test
    void theMemberSignsNoClaimOnAGuardThatItKnowsToBeUsed() {
        PaymentKey guard = SECRET.key("guard", "ticket-1");
        ledger.fill(List.of(guard));
        try (var payer = open("payer")) {
            assertThatThrownBy(() -> payer.use(
                            List.of(INVOICE),
                            patience(),
                            attempt ->
                                    List.of(transfer(attempt, attempt.claim(0, CONTENT, List.of(guard), Bytes.EMPTY)))))
                    .hasMessageContaining("guard");
        }
        assertThat(ledger.usesOf(INVOICE)).isEmpty();
    }

    @Test
    void aLedgerOfTheLastReleasePaysNothingUntilItsKeysAreImported() {
        var old = new Claimant(GENESIS.fromBeforePaymentKeys(), 0, MEMBER, KeyLog.REQUESTS);
        try (var payer = PaymentKeys.open(folder, ledger, old);
                var upgrade = PaymentKeys.openToUpgrade(folder, ledger, old)) {
            assertThatThrownBy(() -> pay(payer, INVOICE)).hasMessageContaining("granary upgrade");
            assertThat(payer.progress().ready()).isFalse();

            upgrade.write(List.of(KeyedNote.cancelling(PaymentKeys.UPGRADED)), patience());

            assertThat(untilAnswered(() -> pay(payer, INVOICE)).note()).isFalse();
        }
    }

    @Test
    void anApplicationPaysOnceForAKeyAndCanCancelAnother() {
        var transfer = new Operation.Transfer(0, 1, 500);
        Duration timeout = Duration.ofMinutes(2);
        try (var one = new KeyedPayer(folder, ledger, new StoredReturns((_, _, _) -> List.of()), CLAIMANT);
                var other = new KeyedPayer(folder, ledger, new StoredReturns((_, _, _) -> List.of()), CLAIMANT)) {
            assertThat(other.find("a", timeout)).isEmpty();
            var paid = (KeyAnswer.Used) one.transfer("a", transfer, "wheat", FARMER, timeout);
            other.cancel("b", timeout);

            assertThat(paid.paid()).isTrue();
            assertThat(other.find("a", timeout)).contains(paid.use());
            assertThat(((KeyAnswer.Used) other.transfer("a", transfer, "wheat", FARMER, timeout)).use())
                    .isEqualTo(paid.use());
            assertThatThrownBy(() -> other.transfer("a", transfer, "barley", FARMER, timeout))
                    .isInstanceOf(KeyedPayer.KeyReusedException.class);
            assertThat(((KeyAnswer.Used) one.transfer("b", transfer, "wheat", FARMER, timeout)).paid())
                    .isFalse();
        }
    }

    private static Signer stalling(Signer signer, CompletableFuture<Boolean> released) {
        return new Signer() {
            @Override
            public PublicKey publicKey() {
                return signer.publicKey();
            }

            @Override
            public Signature sign(byte[] message) {
                released.join();
                return signer.sign(message);
            }
        };
    }

    /** B2442. */
    @Test
    void aCacheThatIsClosedAtOnceOpensAgain() {
        for (int turn = 0; turn < 30; turn++) {
            open("brief").close();
        }

        try (var payer = open("brief")) {
            KeyUse use = pay(payer, INVOICE);
            assertThat(ledger.usesOf(INVOICE)).containsExactly(use);
        }
    }

    private PaymentKeys open(String cache) {
        return PaymentKeys.open(folder.resolve(cache), ledger, CLAIMANT);
    }

    private static KeyUse pay(PaymentKeys payer, PaymentKey key) {
        return pay(payer, key, patience());
    }

    private static KeyUse pay(PaymentKeys payer, PaymentKey key, Supplier<Duration> timeLeft) {
        List<KeyAnswer> answers =
                payer.use(List.of(key), timeLeft, attempt -> List.of(transfer(attempt, attempt.claim(0, CONTENT))));
        return ((KeyAnswer.Used) answers.getFirst()).use();
    }

    private static Transaction transfer(Attempt attempt, Claim claim) {
        var body = TransactionBody.transfer(
                GENESIS, attempt.newId(), FARMER.publicKey(), new Operation.Transfer(0, 1, 500), Bytes.EMPTY);
        return Transaction.signAlone(GENESIS, body.withClaim(claim), FARMER);
    }

    private static List<PaymentKey> keys(int from, int until) {
        return IntStream.range(from, until)
                .mapToObj(index -> SECRET.item(INVOICE, index))
                .toList();
    }

    private static Supplier<Duration> patience() {
        return PaymentKeys.within(Duration.ofMinutes(2));
    }

    private static <T> CompletableFuture<T> later(Supplier<T> call) {
        return CompletableFuture.supplyAsync(call, Thread::startVirtualThread);
    }

    /** Repeats the call as a caller does that is told to try the same again. */
    private static <T> T untilAnswered(Supplier<T> call) {
        while (true) {
            try {
                return call.get();
            } catch (TradeException e) {
                assertThat(e.reason()).isEqualTo(TradeException.Reason.UNANSWERED);
            }
        }
    }

    private static void damage(Path file, String how) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        switch (how) {
            case "delete" -> Files.delete(file);
            case "cut" -> Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
            default -> {
                bytes[bytes.length / 2] ^= 1;
                Files.write(file, bytes);
            }
        }
    }

    private static void copy(Path from, Path to) throws IOException {
        for (Path file : filesIn(from)) {
            Path target = to.resolve(from.relativize(file));
            Files.createDirectories(target.getParent());
            Files.copy(file, target);
        }
    }

    private static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        }
    }
}

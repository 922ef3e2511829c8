package granary.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.client.journal.ForgottenRefusals;
import granary.client.journal.ForgottenTransaction;
import granary.client.journal.JournalAccess;
import granary.client.journal.JournalRecovery;
import granary.client.journal.MachineMemory;
import granary.client.journal.MemberFeeds;
import granary.client.journal.PaymentJournal;
import granary.client.journal.TaggedIds;
import granary.client.trade.TradeException;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Genesis;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.state.RefusalPage;
import granary.protocol.state.RefusalQuery;
import granary.protocol.state.Result;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import granary.runtime.disk.Folders;
import granary.testkit.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A journal goes back to an earlier copy, beside a fake ledger that has only feeds, refusals and a clock. */
class JournalRecoveryTest {
    private static final Genesis GENESIS = SampleGenesis.with(Capacity.standard(2, 60));
    private static final Signer PAYER = SampleGenesis.signer("payer");
    private static final long WINDOW_MILLIS = GENESIS.timing().idWindowMillis();
    private static final long SKEW_MILLIS = GENESIS.timing().idSkewMillis();
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final FakeLedger ledger = new FakeLedger();
    private Path folder;
    private Path copy;
    private MachineMemory machine;

    /** All entries are in the feed of member 1. */
    private static final class FakeLedger implements MemberFeeds {
        private final List<Entry> feed = new ArrayList<>();
        private final NavigableMap<Long, Result> refusals = new TreeMap<>();
        private long nowMillis = 1_800_000_000_000L;
        private boolean indexed = true;
        private boolean listsRefusals = true;
        private int pagesLeft = Integer.MAX_VALUE;

        /** The refusal is in the block of another's payment. */
        void refuse(TransactionKey key, Outcome outcome) {
            run(new TransactionKey(7, TransactionId.at(nowMillis, new SplittableRandom(1)), Hash.ZERO));
            refusals.put((long) feed.size(), new Result(key, outcome));
        }

        /** A page has one refusal at most. */
        @Override
        public RefusalPage refusals(RefusalQuery query, Duration timeout) {
            if (!listsRefusals || pagesLeft-- <= 0) {
                throw new CompletionException(new TimeoutException());
            }
            Map.Entry<Long, Result> next = refusals.ceilingEntry(query.height());
            return next == null
                    ? new RefusalPage(List.of(), query.lastHeight() + 1, 0)
                    : new RefusalPage(List.of(next.getValue()), next.getKey() + 1, 0);
        }

        void run(TransactionKey key) {
            nowMillis++;
            if (key.id().mayRunAt(nowMillis, GENESIS.timing())) {
                long place = feed.size();
                feed.add(new Entry(
                        Hash.ZERO,
                        0,
                        1,
                        place,
                        place + 1,
                        nowMillis,
                        0,
                        key,
                        0,
                        Entry.Kind.TRANSFER,
                        1,
                        -5,
                        0,
                        0,
                        0,
                        ""));
            }
        }

        @Override
        public Extent extent(int member, Duration timeout) {
            return new Extent(member == 1 ? feed.size() : 0, feed.size(), nowMillis);
        }

        @Override
        public List<Entry> entries(int member, long cursor, Duration timeout) {
            if (!indexed) {
                throw new CompletionException(new TimeoutException());
            }
            return feed.stream().skip(cursor).limit(FeedPage.FULL).toList();
        }
    }

    @BeforeEach
    void createTheJournal(@TempDir Path dir) throws IOException {
        machine = new MachineMemory(1, Files.createDirectory(dir.resolve("memory")));
        folder = dir.resolve("journal");
        copy = dir.resolve("copy");
        open().close();
    }

    @ParameterizedTest
    @ValueSource(strings = {".", "db"})
    void aCopyTakenWhileItWasOpenWaitsOutTheWindowAndThenKnowsWhatItForgot(String part) throws IOException {
        TransactionKey paid;
        try (PaymentJournal journal = open()) {
            ledger.run(sign(journal, "before"));
            copy(folder.resolve(part), copy);
            paid = sign(journal, "after");
            ledger.run(paid);
        }
        runOthers(3000);
        Folders.delete(folder.resolve(part).normalize());
        copy(copy, folder.resolve(part).normalize());

        assertRefuses("after");
        try (PaymentJournal journal = open()) {
            assertThat(journal.signed("before")).isPresent();
            journal.raiseFloor(ledger.feed.size());
        }
        ledger.nowMillis += WINDOW_MILLIS + SKEW_MILLIS;
        assertRefuses("after");
        ledger.nowMillis++;

        assertThat(sign("after")).isEqualTo(paid);
        assertThat(sign("new").id().timeMillis()).isEqualTo(ledger.nowMillis);
    }

    /** A rename changes no file's change time, and nor does a mount. */
    @Test
    void aJournalThatComesBackAfterAnotherStoodInForItRecovers(@TempDir Path away) throws IOException {
        ledger.run(sign("own"));
        Files.move(folder, copy);
        Files.move(copy, folder);
        ledger.run(sign("after a move alone"));

        Files.move(folder, copy);
        ledger.run(sign("by the stand-in"));
        Path standIn = Files.move(folder, away.resolve("journal"));
        Files.move(copy, folder);

        assertRefuses("new");
        Files.move(folder, copy);
        Files.move(standIn, folder);
        assertRefuses("new");
    }

    /** The first page of member 1 times out, after the book of member 0 has been read meanwhile. */
    @Test
    void aPageThatTimesOutBehindOthersDoesNotEndTheRecovery() throws IOException {
        copy(folder, copy);
        ledger.run(sign("key"));
        restore();
        assertRefuses("key");
        ledger.nowMillis += WINDOW_MILLIS + SKEW_MILLIS + 1;
        var begun = new CompletableFuture<Boolean>();
        var overtaken = new CompletableFuture<Boolean>();
        var extents = new AtomicInteger();
        var slow = new MemberFeeds() {
            @Override
            public Extent extent(int member, Duration timeout) {
                if (member == 0 && extents.incrementAndGet() > 1) {
                    begun.join();
                }
                return ledger.extent(1, timeout);
            }

            @Override
            public List<Entry> entries(int member, long cursor, Duration timeout) {
                if (member == 0) {
                    overtaken.complete(true);
                } else if (member == 1 && begun.complete(true) && overtaken.join()) {
                    throw new CompletionException(new TimeoutException());
                }
                return ledger.entries(member, cursor, timeout);
            }

            @Override
            public RefusalPage refusals(RefusalQuery query, Duration timeout) {
                return ledger.refusals(query, timeout);
            }
        };

        try (PaymentJournal journal = open()) {
            InstantSource clock = () -> Instant.ofEpochMilli(ledger.nowMillis);
            new JournalRecovery(GENESIS, slow, JournalAccess.of(journal), journal.secretIds(), clock).catchUp(TIMEOUT);

            assertThat(journal.memory().isRecovering()).isFalse();
        }
    }

    @Test
    void filesThatAreOverwrittenWhereTheyLieAreNoticed() throws IOException {
        copy(folder, copy);
        ledger.run(sign("key"));
        Folders.delete(folder.resolve("db"));
        copy(copy.resolve("db"), folder.resolve("db"));
        for (String mark : List.of("mark-0", "mark-1")) {
            Files.write(folder.resolve(mark), Files.readAllBytes(copy.resolve(mark)));
            Files.setLastModifiedTime(folder.resolve(mark), Files.getLastModifiedTime(copy.resolve(mark)));
        }

        assertRefuses("key");
    }

    @Test
    void aPaymentThatRunsAtTheLastMomentAfterTheRestoreIsFound() throws IOException {
        copy(folder, copy);
        TransactionKey underWay = sign("key");
        restore();
        assertRefuses("key");

        ledger.nowMillis += WINDOW_MILLIS - 1;
        assertRefuses("key");
        ledger.run(underWay);
        ledger.nowMillis += SKEW_MILLIS + 1;

        assertThat(ledger.feed).hasSize(1);
        assertThat(sign("key")).isEqualTo(underWay);
    }

    @Test
    void aSecondRestoreDuringTheWaitBeginsItAgain() throws IOException {
        Files.delete(folder.resolve("mark-0"));
        Files.delete(folder.resolve("mark-1"));
        assertRefuses("key");
        copy(folder, copy);
        ledger.nowMillis += 2 * WINDOW_MILLIS;
        sign("key");

        restore();

        assertRefuses("key");
    }

    @Test
    void onlyACopyNeedsAnIndexer() throws IOException {
        runOthers(1);
        ledger.indexed = false;
        copy(folder, copy);
        TransactionKey paid = sign("key");
        ledger.run(paid);
        ledger.run(sign("another"));

        restore();
        assertRefuses("key");
        ledger.nowMillis += 2 * WINDOW_MILLIS;

        assertThatThrownBy(() -> sign("key")).hasMessageContaining("no indexer");
        ledger.indexed = true;
        assertThat(sign("key")).isEqualTo(paid);
    }

    /** A crash can leave anything in the one mark that was being written. */
    @Test
    void aMarkThatWasTornWhileItWasWrittenCostsNoWait() throws IOException {
        // The journal's creation named mark 0, and each opening and each signing names the other.
        Files.write(folder.resolve("mark-1"), new byte[3]);
        sign("first");
        Files.delete(folder.resolve("mark-1"));

        assertThat(sign("second").id().timeMillis()).isEqualTo(ledger.nowMillis);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSnapshotOfTheDiskDoesNotSignAgainWhatIsStillUnderWay(boolean rebooted) throws IOException {
        TransactionKey underWay = signAfterASnapshot("key");
        if (rebooted) {
            machine = new MachineMemory(2, Files.createDirectory(folder.resolveSibling("emptied")));
        }

        assertRefuses("key");
        ledger.run(underWay);
        ledger.nowMillis += 2 * WINDOW_MILLIS;

        assertThat(sign("key")).isEqualTo(underWay);
        assertThat(sign("new").id().timeMillis()).isEqualTo(ledger.nowMillis);
    }

    /** A folder stands for another user's file, since the journal can write neither. */
    @Test
    void nobodyWhoSawTheCountInAnEarlierBootCanTakeItsPlace() throws IOException {
        Path emptied = Files.createDirectory(folder.resolveSibling("emptied"));
        try (Stream<Path> seen = Files.list(machine.folder())) {
            for (Path note : seen.toList()) {
                Files.createDirectory(emptied.resolve(note.getFileName()));
            }
        }
        machine = new MachineMemory(2, emptied);
        assertRefuses("first");
        ledger.nowMillis += 2 * WINDOW_MILLIS;
        sign("first");

        signAfterASnapshot("key");

        assertRefuses("key");
    }

    @ParameterizedTest
    @ValueSource(strings = {"emptied", "full", "missing"})
    void aSnapshotOfTheDiskIsNoticedThoughTheCountIsGone(String memory) throws IOException {
        TransactionKey underWay = signAfterASnapshot("key");
        Path count = count();
        switch (memory) {
            case "emptied" -> Files.delete(count);
            case "full" -> Files.write(count, new byte[0]);
            default -> Folders.delete(machine.folder());
        }

        assertRefuses("key");
        ledger.run(underWay);
        Files.createDirectories(machine.folder());
        assertRefuses("key");
        ledger.nowMillis += 2 * WINDOW_MILLIS;

        assertThat(sign("key")).isEqualTo(underWay);
    }

    @Test
    void aLaterSnapshotDoesNotPassOnceTheCountHasBegunAgain() throws IOException {
        copy(folder, copy);
        for (int key = 0; key < 10; key++) {
            sign("before " + key);
        }
        Path later = Files.move(folder, folder.resolveSibling("later"));
        copy(copy, folder);
        Files.delete(count());
        assertRefuses("key");
        ledger.nowMillis += 2 * WINDOW_MILLIS;
        sign("key");

        Folders.delete(folder);
        Files.move(later, folder);

        assertRefuses("key");
    }

    @Test
    void aKillBeforeTheCountWasNotedCostsNoWait() throws IOException {
        try (PaymentJournal journal = open()) {
            byte[] before = Files.readAllBytes(count());
            sign(journal, "first");
            Files.write(count(), before);
        }

        assertThat(sign("second").id().timeMillis()).isEqualTo(ledger.nowMillis);
    }

    @Test
    void onAMachineThatCanRememberNothingAJournalSaysSoAndPaysOnceItHasStayedOpenForTheWindow() throws IOException {
        sign("first");
        Folders.delete(machine.folder());

        try (PaymentJournal journal = open()) {
            assertThatThrownBy(() -> sign(journal, "second"))
                    .hasMessageContaining("cannot keep its count in " + machine.folder());
            ledger.nowMillis += 2 * WINDOW_MILLIS;

            assertThat(sign(journal, "second").id().timeMillis()).isEqualTo(ledger.nowMillis);
        }
    }

    @Test
    void aSnapshotThatLacksNoSigningDoesNotLowerTheFloor() throws IOException {
        try (PaymentJournal journal = open()) {
            copy(folder.resolve("db"), copy);
            journal.raiseFloor(5);
        }
        Folders.delete(folder.resolve("db"));
        copy(copy, folder.resolve("db"));

        try (PaymentJournal journal = open()) {
            assertThat(recoveryOf(journal).secureFloor(TIMEOUT)).isTrue();
            assertThat(journal.floor()).isEqualTo(5);
        }
    }

    @Test
    void aRecoveryThatIsClosedLeavesItsJournalAlone() {
        try (PaymentJournal journal = open()) {
            JournalRecovery recovery = recoveryOf(journal);
            recovery.close();

            assertThatThrownBy(() -> recovery.catchUp(TIMEOUT)).hasMessageContaining("being closed");
        }
    }

    @Test
    void aStrangerWhoCopiesAnIdHasNotPaidUnderItsKey() throws IOException {
        copy(folder, copy);
        TransactionKey refused = sign("key");
        ledger.run(new TransactionKey(7, refused.id(), Hash.ZERO));
        restore();
        assertRefuses("key");
        ledger.nowMillis += 2 * WINDOW_MILLIS;
        sign("new");

        try (PaymentJournal journal = open()) {
            assertThat(journal.memory().forgotten(journal.secretIds().fingerprint("key")))
                    .isEmpty();
        }
    }

    @Test
    void aCopyTrustsNoFloorUntilItHasSeenASealFromAfterTheRestore() throws IOException {
        copy(folder, copy);
        runOthers(5);
        try (PaymentJournal journal = open()) {
            assertThat(recoveryOf(journal).secureFloor(TIMEOUT)).isTrue();
            journal.raiseFloor(5);
        }
        restore();

        try (PaymentJournal journal = open()) {
            JournalRecovery recovery = recoveryOf(journal);
            assertThat(recovery.secureFloor(TIMEOUT)).isFalse();
            ledger.nowMillis += SKEW_MILLIS;
            assertThat(recovery.secureFloor(TIMEOUT)).isFalse();
            ledger.nowMillis++;
            assertThat(recovery.secureFloor(TIMEOUT)).isTrue();
            assertThat(journal.floor()).isEqualTo(5);
        }
    }

    @Test
    void aSnapshotOfTheMemoryTooIsRemindedOfWhatHasRun() throws IOException {
        TransactionKey paid = signAfterASnapshotWithMemory("key");
        ledger.run(paid);

        assertThat(sign("key")).isEqualTo(paid);
    }

    @Test
    @KnownBug(value = "B85", failsWith = "payments under one key")
    void aSnapshotOfTheMemoryTooDoesNotSignAgainWhatIsStillUnderWay() throws IOException {
        TransactionKey underWay = signAfterASnapshotWithMemory("key");
        ledger.nowMillis++;

        assertThat(sign("key")).as("payments under one key").isEqualTo(underWay);
    }

    @ParameterizedTest
    @EnumSource(names = {"INSUFFICIENT_FUNDS", "WRONG_KEY"})
    void aForgottenKeyThatWasRefusedKeepsItsOutcome(Outcome outcome) throws IOException {
        copy(folder, copy);
        ledger.refuse(sign("other"), outcome);
        TransactionKey refused = sign("key");
        ledger.refuse(refused, outcome);
        restore();
        assertRefuses("key");
        ledger.nowMillis += 2 * WINDOW_MILLIS;
        ledger.listsRefusals = false;
        assertRefuses("key");
        ledger.listsRefusals = true;

        assertThat(sign("key")).isEqualTo(refused);
        assertThat(sign("new").id().timeMillis()).isEqualTo(ledger.nowMillis);
    }

    /** The executors serve two pages between one outage and the next, and another member is refused as often. */
    @Test
    void aRecoveryGoesOnFromTheRefusalsThatItHasRead() throws IOException {
        var strangers = new TransactionKey(7, TransactionId.at(1, new SplittableRandom(1)), Hash.ZERO);
        copy(folder, copy);
        Stream.generate(() -> strangers).limit(5).forEach(key -> ledger.refuse(key, Outcome.WRONG_KEY));
        TransactionKey refused = sign("key");
        ledger.refuse(refused, Outcome.INSUFFICIENT_FUNDS);
        restore();
        assertRefuses("key");
        ledger.nowMillis += 2 * WINDOW_MILLIS;

        try (PaymentJournal journal = open()) {
            JournalRecovery recovery = recoveryOf(journal);
            for (int outage = 0; outage < 2; outage++) {
                ledger.pagesLeft = 2;
                assertThatThrownBy(() -> recovery.catchUp(TIMEOUT)).hasMessageContaining("too few executors");
                ledger.refuse(strangers, Outcome.WRONG_KEY);
                ledger.refuse(strangers, Outcome.WRONG_KEY);
            }
            ledger.pagesLeft = 2;
            recovery.catchUp(TIMEOUT);

            assertThat(sign(journal, "key")).isEqualTo(refused);
        }
    }

    @Test
    void aSnapshotOfTheMemoryTooIsRemindedOfWhatWasRefused() throws IOException {
        TransactionKey refused = signAfterASnapshotWithMemory("key");
        ledger.refuse(refused, Outcome.INSUFFICIENT_FUNDS);

        assertThat(sign("key")).isEqualTo(refused);
    }

    /** A stranger who has seen an id can find by trial the same one with another time. */
    @Test
    void aStrangersRefusalsNeitherHideTheTrueOneNorGiveAKeyAnIdThatCanStillRun() throws IOException {
        TaggedIds ids;
        try (PaymentJournal journal = open()) {
            ids = journal.secretIds();
        }
        copy(folder, copy);
        TransactionKey refused = sign("key");
        TransactionId earlier = ids.id(0, ledger.nowMillis - 1, ids.fingerprint("key"), 0);
        ledger.refuse(new TransactionKey(0, earlier, Hash.ZERO), Outcome.WRONG_KEY);
        ledger.refuse(refused, Outcome.INSUFFICIENT_FUNDS);
        ledger.refuse(new TransactionKey(0, refused.id(), Hash.ZERO), Outcome.WRONG_KEY);
        restore();
        assertRefuses("key");
        ledger.nowMillis += 2 * WINDOW_MILLIS;
        TransactionId recent = ids.id(0, ledger.nowMillis, ids.fingerprint("other"), 0);
        ledger.refuse(new TransactionKey(0, recent, Hash.ZERO), Outcome.WRONG_KEY);

        assertThat(sign("key")).isEqualTo(refused);
        assertThat(sign("other").id()).isNotEqualTo(recent);
    }

    @Test
    @KnownBug(value = "B86", failsWith = "a key that had expired")
    void aForgottenKeyThatExpiredKeepsItsOutcome() throws IOException {
        copy(folder, copy);
        TransactionKey expired = sign("key");
        restore();
        assertRefuses("key");
        ledger.nowMillis += 2 * WINDOW_MILLIS;

        assertThat(sign("key")).as("a key that had expired").isEqualTo(expired);
    }

    /** Like {@code pay}, this journal stores only fingerprints that end in twelve bits of 0. */
    @Test
    void aStrangerCannotFillAJournalWithIdsThatItMakesOrCopies() {
        TaggedIds ids = TaggedIds.ofMember(GENESIS, PAYER, "pay");
        TaggedIds strangers = TaggedIds.ofMember(GENESIS, SampleGenesis.signer("stranger"), "pay");
        for (int serial = 0; serial < 1000; serial++) {
            ledger.run(new TransactionKey(7, strangers.id(7, ledger.nowMillis, 0, serial), Hash.ZERO));
            ledger.run(new TransactionKey(7, ids.id(0, ledger.nowMillis, 0, serial), Hash.ZERO));
        }
        try (PaymentJournal journal = open()) {
            new JournalRecovery(
                            GENESIS,
                            ledger,
                            JournalAccess.of(journal),
                            ids,
                            entry -> Stream.of(ids.fingerprintIn(entry.transaction()))
                                    .filter(fingerprint -> (fingerprint & 0xfff) == 0)
                                    .toList(),
                            () -> Instant.ofEpochMilli(ledger.nowMillis))
                    .catchUp(TIMEOUT);

            assertThat(journal.memory().allForgotten().size())
                    .as("a stranger's transactions that each run reads")
                    .isZero();
        }
    }

    private TransactionKey signAfterASnapshotWithMemory(String key) throws IOException {
        Path memory = folder.resolveSibling("memory-then");
        copy(machine.folder(), memory);
        TransactionKey signed = signAfterASnapshot(key);
        machine = new MachineMemory(machine.boot(), memory);
        return signed;
    }

    /** The journal's own files are set aside meanwhile, and so come back with their change times, as on a snapshot. */
    private TransactionKey signAfterASnapshot(String key) throws IOException {
        Files.move(folder, copy);
        copy(copy, folder);
        assertRefuses(key);
        ledger.nowMillis += 2 * WINDOW_MILLIS;
        TransactionKey signed = sign(key);
        Folders.delete(folder);
        Files.move(copy, folder);
        return signed;
    }

    private Path count() throws IOException {
        try (Stream<Path> files = Files.list(machine.folder())) {
            return files.filter(file -> file.toString().contains("granary-journal-"))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private void assertRefuses(String key) {
        assertThatThrownBy(() -> sign(key))
                .isInstanceOfSatisfying(
                        TradeException.class,
                        refusal -> assertThat(refusal.reason()).isEqualTo(TradeException.Reason.UNANSWERED))
                .hasMessageContaining("was restored or copied");
    }

    private TransactionKey sign(String key) {
        try (PaymentJournal journal = open()) {
            return sign(journal, key);
        }
    }

    /** Signs as the gateway does: a forgotten key gets the id that it had. */
    private TransactionKey sign(PaymentJournal journal, String key) {
        TaggedIds ids = journal.secretIds();
        recoveryOf(journal).catchUp(TIMEOUT);
        journal.memory().requireRecovered();
        TransactionId id = journal.memory().forgotten(ids.fingerprint(key)).stream()
                .map(ForgottenTransaction::key)
                .map(TransactionKey::id)
                .findFirst()
                .or(() -> ForgottenRefusals.idAmong(
                        journal.memory().refusals().between(ids.fingerprint(key), ids.fingerprint(key) + 1).stream()))
                .orElse(ids.id(0, ledger.nowMillis, ids.fingerprint(key), 0));
        return signAs(journal, key, id);
    }

    private static TransactionKey signAs(PaymentJournal journal, String key, TransactionId id) {
        var body = new TransactionBody(
                TransactionBody.networkTag(GENESIS),
                id,
                0,
                List.of(PAYER.publicKey()),
                List.of(new Operation.Transfer(0, 1, 5)),
                Bytes.EMPTY);
        return journal.signOnce(key, new byte[0], () -> List.of(Transaction.signAlone(GENESIS, body, PAYER)))
                .getFirst()
                .key();
    }

    private JournalRecovery recoveryOf(PaymentJournal journal) {
        return new JournalRecovery(
                GENESIS,
                ledger,
                JournalAccess.of(journal),
                journal.secretIds(),
                () -> Instant.ofEpochMilli(ledger.nowMillis));
    }

    private void runOthers(int count) {
        var random = new SplittableRandom(1);
        for (int index = 0; index < count; index++) {
            ledger.run(new TransactionKey(7, TransactionId.at(ledger.nowMillis, random), Hash.ZERO));
        }
    }

    private PaymentJournal open() {
        return PaymentJournal.open(folder, GENESIS, false, machine);
    }

    private void restore() throws IOException {
        Folders.delete(folder);
        copy(copy, folder);
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from.normalize())) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.normalize().relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }
}

package granary.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.client.answer.Answer;
import granary.client.journal.KeyReusedException;
import granary.client.journal.PaymentJournal;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Signer;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.state.OutcomeProof;
import granary.protocol.state.Receipt;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionKey;
import granary.runtime.SetupException;
import granary.runtime.disk.BlockingStore;
import granary.runtime.disk.DataFolder;
import granary.runtime.disk.DiskFailedException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JournalTest {
    private static final byte[] REQUEST = "pay 5".getBytes(UTF_8);
    private static final Signer PAYER = SampleGenesis.signer("payer");

    @TempDir
    Path dir;

    private final AtomicInteger signings = new AtomicInteger();

    @Test
    void aKeyIsSignedForOnceInAllTheJournalsLives() {
        List<Transaction> first;
        try (PaymentJournal journal = open(dir)) {
            first = journal.signOnce("key", REQUEST, this::sign);
            assertThat(journal.signOnce("key", REQUEST, this::sign)).isEqualTo(first);
        }
        try (PaymentJournal journal = open(dir)) {
            assertThat(journal.signOnce("key", REQUEST, this::sign)).isEqualTo(first);
            assertThatThrownBy(() -> journal.signOnce("key", "pay 6".getBytes(UTF_8), this::sign))
                    .isInstanceOf(KeyReusedException.class);
            assertThat(signings).hasValue(1);
            assertThat(journal.signOnce("another", REQUEST, this::sign)).isNotEqualTo(first);
        }
    }

    @Test
    void callersThatRaceWithOneKeyAllGetTheSameTransactions() throws Exception {
        try (PaymentJournal journal = open(dir);
                var threads = Executors.newFixedThreadPool(16)) {
            List<Callable<List<Transaction>>> callers = IntStream.range(0, 320)
                    .<Callable<List<Transaction>>>mapToObj(
                            caller -> () -> journal.signOnce("key " + caller / 16, REQUEST, this::sign))
                    .toList();

            assertThat(threads.invokeAll(callers).stream()
                            .map(Future::resultNow)
                            .distinct())
                    .hasSize(20);
            assertThat(signings).hasValue(20);
        }
    }

    @Test
    void aRequestThatCouldNotBeSignedLeavesItsKeyUnused() {
        try (PaymentJournal journal = open(dir)) {
            assertThatThrownBy(() -> journal.signOnce("key", new byte[0], () -> {
                        throw new IllegalArgumentException("no such account");
                    }))
                    .hasMessage("no such account");

            assertThat(journal.signed("key")).isEmpty();
            assertThat(journal.signOnce("key", REQUEST, this::sign)).hasSize(1);
        }
    }

    @Test
    void onlyFinalAnswersAreFiledAndAnExpiredTransactionIsNotSignedAgain() {
        try (PaymentJournal journal = open(dir)) {
            List<Transaction> signed = journal.signOnce("key", REQUEST, this::sign);
            TransactionKey key = signed.getFirst().key();
            journal.remember(List.of(new Answer.Unknown(key)));
            assertThat(journal.answer(key)).isEmpty();

            var expired =
                    new Answer.Expired(key, CommitteeSignatures.of(new TreeMap<>(Map.of(1, PAYER.sign(REQUEST)))));
            journal.remember(List.of(expired));

            assertThat(journal.answer(key)).contains(expired);
            assertThat(journal.signOnce("key", REQUEST, this::sign)).isEqualTo(signed);
        }
    }

    @Test
    void aConflictThatWasNeverOrderedIsFiledWithItsWholeProof() throws IOException {
        String[] vector = Files.readAllLines(Path.of("..", "docs", "vectors", "verdicts.csv")).stream()
                .filter(line -> line.startsWith("outcome,late-conflict,"))
                .findFirst()
                .orElseThrow()
                .split(",", -1);
        var proof = new OutcomeProof(
                LayoutReader.decode(HexFormat.of().parseHex(vector[4]), Receipt::read),
                Optional.of(LayoutReader.decode(HexFormat.of().parseHex(vector[5]), CommitteeSignatures::read)));
        var conflict = new Answer.Refused(sign().getFirst().key(), proof);
        try (PaymentJournal journal = open(dir)) {
            journal.remember(List.of(conflict));

            assertThat(journal.answer(conflict.key())).contains(conflict);
        }
    }

    @Test
    void anAnswerIsNotFoundUnderAnotherOrigin() {
        try (PaymentJournal journal = open(dir)) {
            TransactionKey key = sign().getFirst().key();
            journal.remember(List.of(
                    new Answer.Expired(key, CommitteeSignatures.of(new TreeMap<>(Map.of(1, PAYER.sign(REQUEST)))))));

            assertThat(journal.answer(new TransactionKey(key.origin() + 1, key.id(), key.bodyHash())))
                    .isEmpty();
        }
    }

    @Test
    void theFloorOnlyRisesAndOutlivesTheProcess() {
        try (PaymentJournal journal = open(dir)) {
            LongStream.rangeClosed(1, 200).parallel().forEach(journal::raiseFloor);
            journal.raiseFloor(7);
        }
        try (PaymentJournal journal = open(dir)) {
            assertThat(journal.floor()).isEqualTo(200);
        }
    }

    @Test
    void aWriteTornByAPowerCutIsForgottenAndEarlierOnesAreKept(@TempDir Path crashed) throws IOException {
        List<Transaction> kept;
        try (PaymentJournal journal = open(dir)) {
            kept = journal.signOnce("kept", REQUEST, this::sign);
            byte[] markBefore = Files.readAllBytes(dir.resolve("db/SYNCED"));
            journal.signOnce("torn", REQUEST, this::sign);
            copyWithATornLog(crashed);
            Files.write(crashed.resolve("db/SYNCED"), markBefore);
        }
        try (PaymentJournal journal = open(crashed)) {
            assertThat(journal.signed("kept")).contains(kept);
            assertThat(journal.signed("torn")).isEmpty();
        }
    }

    @Test
    void aJournalThatHasLostWhatItConfirmedIsRefused(@TempDir Path damaged) throws IOException {
        try (PaymentJournal journal = open(dir)) {
            journal.signOnce("confirmed", REQUEST, this::sign);
            copyWithATornLog(damaged);
        }

        assertThatThrownBy(() -> open(damaged))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("missing");
    }

    @Test
    void aFilingThatCannotBeDecodedIsNeitherTheCallersMistakeNorSignedAgain() {
        try (PaymentJournal journal = open(dir)) {
            journal.signOnce("key", REQUEST, this::sign);
        }
        overwrite("skey", new byte[3]);

        try (PaymentJournal journal = open(dir)) {
            assertThatThrownBy(() -> journal.signOnce("key", REQUEST, this::sign))
                    .isInstanceOf(UnreadableDataException.class);
        }
        assertThat(signings).hasValue(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    void aJournalOfAnUnknownFormatIsRefusedAndKept(int format) {
        try (PaymentJournal journal = open(dir)) {
            journal.signOnce("key", REQUEST, this::sign);
        }
        overwrite("v", new LayoutWriter().i32(format).toArray());

        assertThatThrownBy(() -> open(dir))
                .isInstanceOf(SetupException.class)
                .hasCauseInstanceOf(UnreadableDataException.class)
                .hasMessageContaining("in format " + format);

        overwrite("v", new LayoutWriter().i32(4).toArray());
        try (PaymentJournal journal = open(dir)) {
            assertThat(journal.signed("key")).isPresent();
        }
    }

    @Test
    void aJournalHasOneUserAtATimeAndSignsNothingOnceClosed() {
        PaymentJournal journal = open(dir);
        assertThatThrownBy(() -> open(dir)).hasMessageContaining("in use by another process");

        journal.close();

        assertThatThrownBy(() -> journal.signOnce("key", REQUEST, this::sign)).isInstanceOf(DiskFailedException.class);
        assertThat(signings).hasValue(0);
    }

    private void overwrite(String key, byte[] value) {
        try (DataFolder folder = DataFolder.holdForClient(dir);
                BlockingStore store = folder.open()) {
            store.apply(List.of(new Writes().put(key.getBytes(UTF_8), value)), true);
        }
    }

    private void copyWithATornLog(Path copy) throws IOException {
        Path database = Files.createDirectory(copy.resolve("db"));
        try (Stream<Path> files = Files.list(dir.resolve("db"))) {
            for (Path file : files.toList()) {
                Path copied = Files.copy(file, database.resolve(file.getFileName()));
                if (file.toString().endsWith(".log")) {
                    try (var log = FileChannel.open(copied, StandardOpenOption.WRITE)) {
                        log.truncate(log.size() - 20);
                    }
                }
            }
        }
    }

    private static PaymentJournal open(Path folder) {
        return PaymentJournal.open(folder, SampleGenesis.GENESIS);
    }

    private List<Transaction> sign() {
        TransactionBody body = SampleGenesis.transfer(signings.incrementAndGet(), List.of(PAYER));
        return List.of(Transaction.signAlone(SampleGenesis.GENESIS, body, PAYER));
    }
}

package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.backoffice.runs.FileRun;
import granary.backoffice.runs.Payment;
import granary.backoffice.runs.PaymentRuns;
import granary.backoffice.runs.RunLog;
import granary.backoffice.runs.RunStatus;
import granary.backoffice.runs.RunStoppedException;
import granary.backoffice.runs.RunTally;
import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.ExitCode;
import granary.client.keys.KeyedNote;
import granary.client.keys.Note;
import granary.client.keys.PaymentSecret;
import granary.client.sign.SharedSigning;
import granary.protocol.codec.Bytes;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * Processes of one member get in each other's way at chosen moments, on the network of {@link SettlementIT}, with accounts
 * from 200 up. Each has a client and a cache of its own.
 */
abstract class RacingRuns {
    private static final Duration TIMEOUT = Duration.ofSeconds(150);
    private static final String OTHER_ROWS = "which has other rows";
    private static final String STILL_PAYABLE = "a row that it leaves out may still be paid";

    private final Terminal granary;
    private final List<ClientSession> sessions = new ArrayList<>();
    private LedgerAccess ledger;
    private PaymentRuns first;
    private PaymentRuns second;

    private static final class Killed extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private record Form(PaymentRuns process, List<Payment> rows) {}

    RacingRuns(Terminal granary) {
        this.granary = granary;
    }

    @BeforeEach
    void connect() {
        ledger = LedgerAccess.open(granary.dir());
        first = process();
        second = process();
    }

    @AfterEach
    void close() {
        sessions.forEach(ClientSession::close);
        ledger.close();
    }

    @Test
    void anEditThatOvertakesSignedPaymentsIsTheOnlyOneToPay() {
        FileRun old = named(first, "overtaken", row(200, 201, 5), row(200, 202, 5));

        assertThatThrownBy(() -> pay(old, () -> pay(edit(second, "overtaken", 1, row(200, 201, 5), row(200, 202, 7)))))
                .isInstanceOf(RunStoppedException.class)
                .hasMessageContaining("another pay has changed");

        assertThat(named(first, "overtaken", row(200, 201, 5), row(200, 202, 5))
                        .look()
                        .tally()
                        .strays())
                .hasSize(1);
        assertThat(gains(201, 202)).containsExactly(5L, 7L);
    }

    @Test
    void anEditThatIsOvertakenByTheRowItChangedPaysNothing() {
        killBeforeItsRows(named(first, "late-edit", row(203, 204, 5)));
        FileRun edit = edit(second, "late-edit", 1, row(203, 204, 7));
        FileRun.Look sound = edit.look();
        pay(named(first, "late-edit", row(203, 204, 5)));

        assertThat(sound.tally().strays()).isEmpty();
        assertThat(edit.pay(sound, this::sign, _ -> {}).strays()).hasSize(1);
        assertThat(gains(204)).containsExactly(5L);
    }

    @Test
    void aRowThatWasTakenOutOfAKilledRunIsNeverPaid() {
        killBeforeItsRows(named(first, "shorter", row(205, 206, 5), row(205, 206, 5), row(205, 207, 5)));

        pay(edit(second, "shorter", 1, row(205, 206, 5), row(205, 206, 5)));

        assertThat(first.status("shorter").fields())
                .containsEntry("state", "finished")
                .containsEntry("rows", 2)
                .containsEntry("settled", 2);
        assertThat(gains(206, 207)).containsExactly(10L, 0L);
    }

    @Test
    void aFileThatAnEditHasReplacedPaysNothingWhenItIsRetried() {
        killBeforeItsRows(named(first, "disputed", row(228, 229, 5), row(228, 230, 5)));
        pay(edit(second, "disputed", 1, row(228, 229, 5)));

        assertThatThrownBy(() -> pay(named(first, "disputed", row(228, 230, 5), row(228, 229, 5))))
                .hasMessageContaining(OTHER_ROWS);
        assertThat(gains(229, 230)).containsExactly(5L, 0L);
    }

    @Test
    void anEditThatOnlyRemovesARefusedRowCountsToo() {
        List<Payment> rows = List.of(row(231, 232, 5), row(231, 233, 5));
        Optional<String> name = Optional.of("dropped");
        pay(first.of(rows, name, false), () -> granary.run("account freeze 232").done());
        granary.run("account thaw 232").done();
        pay(edit(second, "dropped", 1, rows.getLast()));
        first.catchUp();

        assertThatThrownBy(() -> pay(first.of(rows, name, true))).hasMessageContaining(OTHER_ROWS);
        assertThat(pay(first.of(rows, name, false)).settled()).isEqualTo(1);
        assertThat(first.status("dropped").rows()).isEqualTo(1);
        assertThat(gains(232, 233)).containsExactly(0L, 5L);
    }

    @Test
    void aRefusedRowCanBeRemovedThoughThatLeavesAnEarlierFile() {
        List<Payment> rows = List.of(row(234, 235, 5), row(234, 236, 5));
        Optional<String> name = Optional.of("back");
        pay(named(first, "back", rows.getFirst()));
        pay(
                first.of(rows, name, false, OptionalInt.of(1)),
                () -> granary.run("account freeze 236").done());
        granary.run("account thaw 236").done();
        pay(edit(first, "back", 2, rows.getFirst()));

        assertThatThrownBy(() -> pay(first.of(rows, name, true))).hasMessageContaining(OTHER_ROWS);
    }

    @Test
    void aFileThatWasEditedBeforeItHadWrittenAnythingPaysNothingWhenItIsRetried() {
        FileRun stopped = named(first, "unseen", row(237, 238, 5), row(237, 239, 5));
        stopped.look();
        pay(named(first, "unseen", row(237, 238, 5)));
        assertThatThrownBy(() -> pay(stopped)).hasMessageContaining(OTHER_ROWS);

        assertThat(gains(239)).as("the removed row's payee").containsExactly(0L);
    }

    @Test
    void aFileThatFailedItsCheckPaysNothingAfterAnEditThoughItIsSavedAnew() throws IOException {
        granary.run("account freeze 242").done();
        payAnew("checked", 240, 241, 242).wasStoppedInDoubt("frozen");
        payAnew("checked", 240, 241).done();
        granary.run("account thaw 242").done();

        payAnew("checked", 240, 242, 241).wasStoppedInDoubt(OTHER_ROWS);
        payAnew("checked --replaces 1", 240, 241, 241).done();
        assertThat(gains(241, 242)).containsExactly(10L, 0L);
    }

    @Test
    void aFileThatWasNeverTriedIsAnEditOnlyIfItNamesTheRunsVersion() throws IOException {
        payAnew("untried --replaces 1", 243, 244).wasStoppedInDoubt("no file to replace");
        payAnew("untried", 243, 244).done();

        assertThat(payAnew("untried", 243, 244, 245)
                        .json(ExitCode.UNKNOWN)
                        .get("version")
                        .asInt())
                .isEqualTo(1);
        payAnew("untried --replaces 0", 243, 244, 245).wasStoppedInDoubt(OTHER_ROWS);
        payAnew("untried --replaces 2", 243, 244, 245).wasStoppedInDoubt(OTHER_ROWS);
        assertThat(gains(245)).containsExactly(0L);
        payAnew("untried --replaces 1", 243, 244, 245).done();
        payAnew("untried --replaces 1", 243, 244, 245).done();
        assertThat(gains(244, 245)).containsExactly(5L, 5L);
    }

    @Test
    void anOldFileThatLeftNoTraceAndIsExportedAnewPaysNothing() throws IOException {
        payAnew("exported", 255, 256).done();
        payAnew("exported", 255, 256, 257);

        assertThat(gains(257)).as("the removed row's payee").containsExactly(0L);
    }

    @Test
    void aCopyOfAFinishedFileDoesNotEndALaterEditsRefusedRow() throws IOException {
        payAnew("copied", 246, 247).done();
        pay(
                edit(first, "copied", 1, row(246, 247, 5), row(246, 248, 5)),
                () -> granary.run("account freeze 248").done());
        granary.run("account thaw 248").done();

        payAnew("copied", 246, 247).wasStoppedInDoubt(STILL_PAYABLE);
        payAnew("copied --retry-refused", 246, 247, 248).done();
        assertThat(gains(247, 248)).containsExactly(5L, 5L);
    }

    @Test
    void anEditThatOnlyTakesBackAFailedAdditionStopsIt() throws IOException {
        payAnew("taken-back", 252, 253).done();
        granary.run("account freeze 254").done();
        payAnew("taken-back --replaces 1", 252, 253, 254).wasStoppedInDoubt("frozen", "is version 2");
        payAnew("taken-back", 252, 253).wasStoppedInDoubt(STILL_PAYABLE, "--replaces 2");
        payAnew("taken-back --replaces 2", 252, 253).done();
        granary.run("account thaw 254").done();
        payAnew("taken-back --replaces 1", 252, 253, 254).wasStoppedInDoubt(OTHER_ROWS);

        assertThat(gains(254)).as("the removed row's payee").containsExactly(0L);
    }

    @Test
    void anAdditionThatNamesNoVersionPaysNothingAfterItIsTakenBack() throws IOException {
        payAnew("unasked", 258, 259).done();
        Path longer = save("longer.csv", 258, 259, 260);
        granary.run("account freeze 260").done();
        granary.run("pay %s --run unasked", longer).json(ExitCode.UNKNOWN);
        payAnew("unasked", 258, 259).done();
        granary.run("account thaw 260").done();
        granary.run("pay %s --run unasked", longer);

        assertThat(gains(260)).as("the removed row's payee").containsExactly(0L);
    }

    @Test
    void anEditThatFailedItsCheckTooStillStopsTheOldFile() throws IOException {
        granary.run("account freeze 250").done();
        payAnew("both-failed", 249, 250, 251).wasStoppedInDoubt("frozen");
        assertThat(payAnew("both-failed", 249, 250).err())
                .contains("frozen", "this try sent nothing")
                .doesNotContain(STILL_PAYABLE, "--replaces");
        payAnew("both-failed --replaces 0 --check", 249, 250).wasStoppedInDoubt(STILL_PAYABLE);
        assertThat(first.status("both-failed").state()).isEqualTo(RunStatus.State.UNUSED);
        payAnew("both-failed --replaces 0", 249, 250).wasStoppedInDoubt("frozen", "is version 1");
        granary.run("account thaw 250").done();
        payAnew("both-failed", 249, 250, 251).wasStoppedInDoubt(OTHER_ROWS);

        assertThat(gains(251)).as("the removed row's payee").containsExactly(0L);
    }

    @Test
    void anEditThatFailedItsCheckStopsAFileThatHadBegunUnlessItCannotBeRead() throws IOException {
        killBeforeItsRows(named(first, "begun", row(261, 262, 5), row(261, 263, 5)));
        Files.writeString(granary.dir().resolve("typo.csv"), "from,to,amount,asset\n261,262,five,UNIT@0\n");
        granary.run("pay ~/typo.csv --run begun --replaces 1").wasStoppedInDoubt(STILL_PAYABLE);
        granary.run("account freeze 262").done();
        payAnew("begun --replaces 1", 261, 262).wasStoppedInDoubt("frozen", "is version 2");
        granary.run("account thaw 262").done();

        payAnew("begun", 261, 262, 263).wasStoppedInDoubt(OTHER_ROWS);
        payAnew("begun --replaces 1", 261, 262).done();
        assertThat(gains(262, 263)).containsExactly(5L, 0L);
    }

    /** A slow try chose the run's keys before an import changed them, and its opening arrives after another try has paid. */
    @Test
    void aLateImportBetweenTwoFirstTriesOfAnOldRunPaysOnce() {
        String name = "recovered-000000001000";
        var log = new RunLog(sessions.getLast().paymentKeys(KeyLog.RUNS, TIMEOUT, _ -> {}), TIMEOUT);
        PaymentSecret secret = log.keys().claimant().secret();
        PaymentKey oldRun = secret.key("old run", out -> out.i64(0x1000));
        UnaryOperator<PaymentKey> firstVersion =
                run -> secret.key("run version", out -> out.put(run).i32(0));
        write(log, secret.key("old run part", out -> out.put(oldRun).i32(0)), KeyedNote.NO_CONTENT, new Note.Opened(1));
        pay(named(second, name, row(264, 265, 5)));
        KeyUse opening = log.viewNow().find(firstVersion.apply(oldRun)).orElseThrow();
        write(
                log,
                firstVersion.apply(secret.key("run", name)),
                opening.fingerprint(),
                Note.in(opening).orElseThrow());

        assertThat(pay(named(first, name, row(264, 265, 5))).settled()).isEqualTo(1);
        assertThat(gains(265)).containsExactly(5L);
    }

    private static void write(RunLog log, PaymentKey key, Fingerprint fingerprint, Note note) {
        assertThat(log.use(
                        List.of(key),
                        (attempt, _) -> attempt.signNotes(List.of(attempt.note(0, fingerprint, List.of(), note))),
                        _ -> true))
                .hasSize(1);
    }

    @Test
    void aCancellationDefeatsSignedPaymentsAndEveryLaterEdit() {
        pay(named(first, "stopped", row(208, 209, 1)));
        FileRun more = edit(first, "stopped", 1, row(208, 209, 1), row(208, 209, 5));

        RunTally tally =
                pay(more, () -> assertThat(second.cancel("stopped").cancelled()).isEqualTo(1));

        assertThat(tally.cancelled()).isTrue();
        assertThat(pay(edit(second, "stopped", 2, row(208, 209, 1), row(208, 209, 6)))
                        .settled())
                .isEqualTo(1);
        assertThat(first.status("stopped").state()).isEqualTo(RunStatus.State.CANCELLED);
        assertThat(gains(209)).containsExactly(1L);
    }

    @Test
    void theGatewayTellsOfARunAndCancelsWhatIsLeftOfIt() {
        pay(named(first, "whole", row(218, 219, 1)));
        pay(named(first, "half", row(218, 219, 2)));
        killBeforeItsRows(edit(first, "half", 1, row(218, 219, 2), row(218, 219, 4)));
        JsonNode status = granary.offline("status").done();

        try (var gateway = new GatewayCaller(
                status.get("gateway").stringValue(),
                Path.of(status.get("gateway_token_file").stringValue()))) {
            assertThat(gateway.get("/v1/runs/none")
                            .problem("not-found")
                            .get("height")
                            .asLong())
                    .isPositive();
            assertThat(gateway.get("/v1/runs/no%20name").status()).isEqualTo(400);
            assertThat(gateway.get("/v1/runs/half").ok().get("open").asInt()).isEqualTo(1);
            assertThat(gateway.delete("/v1/runs/half").ok().get("cancelled").asInt())
                    .isEqualTo(1);
            assertThat(gateway.delete("/v1/runs/half").ok().get("settled").asInt())
                    .isEqualTo(1);
            assertThat(gateway.delete("/v1/runs/whole")
                            .problem("key-used")
                            .at("/run/settled")
                            .asInt())
                    .isEqualTo(1);
        }

        assertThat(pay(named(first, "half", row(218, 219, 2), row(218, 219, 4))).cancelled())
                .isTrue();
        assertThat(gains(219)).containsExactly(3L);
    }

    @Test
    void aRefusalIsFinalInEveryProcessUntilItIsRetriedAndTwoRetriesPayOnce() throws IOException {
        List<Payment> rows = List.of(row(210, 211, 5), row(210, 212, 5));
        Optional<String> name = Optional.of("frost");
        pay(first.of(rows, name, false), () -> granary.run("account freeze 211").done());
        granary.run("account thaw 211").done();

        second.catchUp();
        assertThat(pay(second.of(rows, name, false)).settled()).isEqualTo(1);
        assertThat(second.status("frost").refused()).isEqualTo(1);
        Files.writeString(
                granary.dir().resolve("frost.csv"), "from,to,amount,asset\n210,211,5,UNIT@0\n210,212,5,UNIT@0");
        assertThat(granary.run("pay ~/frost.csv --run frost")
                        .json(ExitCode.REFUSED)
                        .get("refused")
                        .toString())
                .isEqualTo("[{\"line\":2,\"outcome\":\"refused:account-frozen\"}]");
        RunTally retried = pay(first.of(rows, name, true), () -> pay(second.of(rows, name, true)));

        assertThat(retried.settled()).isEqualTo(2);
        assertThat(pay(first.of(rows, name, true)).settled()).isEqualTo(2);
        assertThat(gains(211, 212)).containsExactly(5L, 5L);
    }

    @Test
    void theCommandRetriesARefusalOnlyWhenAskedAndSaysThatRowsWereSentWhileItCannot() throws IOException {
        pay(
                named(first, "thaw", row(225, 226, 5), row(225, 227, 5)),
                () -> granary.run("account freeze 226").done());
        Files.writeString(
                granary.dir().resolve("thaw.csv"), "from,to,amount,asset\n225,226,5,UNIT@0\n225,227,5,UNIT@0");

        granary.run("pay ~/thaw.csv --run thaw --retry-refused").wasStoppedInDoubt("account 226 is frozen");
        granary.run("account thaw 226").done();
        granary.run("pay ~/thaw.csv --run thaw").json(ExitCode.REFUSED);
        granary.run("pay ~/thaw.csv --run thaw --retry-refused").done();
        granary.run("pay ~/thaw.csv --run thaw --retry-refused").done();
        granary.run("pay ~/thaw.csv --run thaw").done();

        assertThat(gains(226, 227)).containsExactly(5L, 5L);
    }

    @Test
    void ofTwoFormsOfAFileThatBothLookedNewOnlyOnePays() {
        FileRun one = first.of(List.of(row(213, 214, 5)), Optional.empty(), false);
        FileRun.Look lookedNew = one.look();
        killBeforeItsRows(second.of(List.of(row(213, 214, 7)), Optional.empty(), false));

        assertThatThrownBy(() -> one.pay(lookedNew, this::sign, _ -> {})).hasMessageContaining("--run NAME");

        pay(second.of(List.of(row(213, 214, 7)), Optional.empty(), false));
        assertThat(gains(214)).containsExactly(7L);
    }

    @Test
    void aRunThatWasGivenUpIsNotResumedUnaskedOnceAnotherHasPaidItsPayeeAndHoldsUpNoOtherFile() {
        FileRun givenUp = first.of(List.of(row(215, 216, 5)), Optional.empty(), false);
        killBeforeItsRows(givenUp);
        pay(second.of(List.of(row(215, 217, 1)), Optional.empty(), false));
        pay(named(second, "in-its-place", row(215, 216, 5)));

        first.catchUp();
        assertThatThrownBy(givenUp::look).hasMessageContaining("--run NAME").hasMessageNotContaining(givenUp.name());
        assertThat(gains(216, 217)).containsExactly(5L, 1L);
    }

    /** Each form of the file has another amount for the last payee, so at most one of them can ever be finished. */
    @Test
    void manyEditsAtOncePayEachCommonRowOnceAndOneFormOfTheRowThatDiffers() {
        List<Payment> common = IntStream.range(0, 1500)
                .mapToObj(row -> row(220, 221 + row % 3, 1))
                .toList();
        List<Form> forms = IntStream.range(0, 4)
                .mapToObj(form -> {
                    var rows = new ArrayList<>(common);
                    rows.add(row(220, 224, 1L << form));
                    Collections.shuffle(rows, new Random(form));
                    return new Form(process(), rows);
                })
                .toList();

        try (var threads = Executors.newCachedThreadPool()) {
            forms.stream()
                    .map(form -> CompletableFuture.runAsync(
                            () -> IntStream.range(0, 3).forEach(_ -> finishes(form)), threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        // A process may not yet have seen the last edit, and is then stopped once.
        long finished =
                forms.stream().filter(form -> finishes(form) || finishes(form)).count();

        assertThat(finished).isEqualTo(1);
        assertThat(gains(221, 222, 223)).containsOnly(500L);
        assertThat(gains(224).getFirst()).isIn(1L, 2L, 4L, 8L);
    }

    private Terminal.Ended payAnew(String runAndOptions, long payer, long... payees) throws IOException {
        return granary.run("pay %s --run %s", save("anew.csv", payer, payees), runAndOptions);
    }

    private Path save(String name, long payer, long... payees) throws IOException {
        String text = LongStream.of(payees)
                .mapToObj(payee -> "%d,%d,5,UNIT@0\n".formatted(payer, payee))
                .collect(Collectors.joining("", "from,to,amount,asset\n", ""));
        return Files.writeString(granary.dir().resolve(name), text);
    }

    /** Pays the form, as an edit if the run has another. */
    private boolean finishes(Form form) {
        return finishes(form, OptionalInt.empty());
    }

    private boolean finishes(Form form, OptionalInt replaces) {
        try {
            RunTally tally = pay(form.process().of(form.rows(), Optional.of("fought-over"), false, replaces));
            return tally.isFinal() && tally.strays().isEmpty();
        } catch (RunStoppedException stopped) {
            return replaces.isEmpty()
                    && stopped.fields().get("version") instanceof Integer version
                    && finishes(form, OptionalInt.of(version));
        }
    }

    private PaymentRuns process() {
        var session = new ClientSession(ledger, ledger.defaultMember());
        sessions.add(session);
        return new PaymentRuns(session.paymentKeys(KeyLog.RUNS, TIMEOUT, _ -> {}), TIMEOUT);
    }

    private static FileRun named(PaymentRuns process, String name, Payment... rows) {
        process.catchUp();
        return process.of(List.of(rows), Optional.of(name), false);
    }

    private static FileRun edit(PaymentRuns process, String name, int replaces, Payment... rows) {
        process.catchUp();
        return process.of(List.of(rows), Optional.of(name), false, OptionalInt.of(replaces));
    }

    private RunTally pay(FileRun run) {
        return pay(run, () -> {});
    }

    /** @param meanwhile happens once, after the rows' claims were made and before they are sent */
    private RunTally pay(FileRun run, Runnable meanwhile) {
        var happened = new AtomicBoolean();
        return run.pay(
                run.look(),
                orders -> {
                    if (!happened.getAndSet(true)) {
                        meanwhile.run();
                    }
                    return sign(orders);
                },
                _ -> {});
    }

    private void killBeforeItsRows(FileRun run) {
        assertThatThrownBy(() -> pay(run, () -> {
                    throw new Killed();
                }))
                .isInstanceOf(Killed.class);
    }

    private List<Transaction> sign(List<FileRun.Order> orders) {
        List<TransactionBody> bodies = orders.stream()
                .map(order -> TransactionBody.transfer(
                                ledger.genesis(),
                                order.id(),
                                ledger.accountKey(order.payment().from()).publicKey(),
                                order.payment().transfer(),
                                Bytes.EMPTY)
                        .withClaim(order.claim()))
                .toList();
        return SharedSigning.signGroups(
                ledger.genesis(),
                bodies,
                _ -> "",
                group -> List.of(ledger.accountKey(group.getFirst().origin())));
    }

    private static Payment row(long from, long to, long amount) {
        return new Payment(new Transfer(from, to, amount), "", Bytes.EMPTY);
    }

    private List<Long> gains(long... accounts) {
        sessions.forEach(session -> session.remember(session.client().floor()));
        return LongStream.of(accounts)
                .mapToObj(account ->
                        granary.run("balance %d", account).done().get("balance").asLong() - Paying.OPENING)
                .toList();
    }
}

package granary.testbed.history;

import static granary.testbed.history.verdict.Promise.FRESH_READ;
import static granary.testbed.history.verdict.Promise.ID_USED_ONCE;
import static granary.testbed.history.verdict.Promise.MONEY_CONSERVED;
import static granary.testbed.history.verdict.Promise.NOTHING_LOST;
import static granary.testbed.history.verdict.Promise.NO_QUORUM_NO_SAVE;
import static granary.testbed.history.verdict.Promise.ONE_OUTCOME;
import static granary.testbed.history.verdict.Promise.ONE_TRANSFER_TO_A_PLACE;
import static granary.testbed.history.verdict.Promise.READ_YOUR_SAVES;
import static granary.testbed.history.verdict.Promise.REAL_TIME_ORDER;
import static granary.testbed.history.verdict.Promise.RIGHT_READ;
import static granary.testbed.history.verdict.Promise.RIGHT_VERDICT;
import static granary.testbed.history.verdict.Promise.SAME_ROOTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import granary.testbed.history.input.RunSetting;
import granary.testbed.history.verdict.HistoryViolation;
import granary.testbed.history.verdict.Promise;
import granary.testbed.history.verdict.ViolationLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One good record, worked out by hand, which each test spoils as little as it can. */
class HistoryCheckerTest {
    @TempDir
    Path folder;

    @BeforeEach
    void writeGoodRecord() throws IOException {
        write("run.json", """
                {"accounts": 6, "members": 3, "opening_balance": 100, "start_balances": null, "start_height": 4,
                 "balances_height": 9, "balances_state_root": "ee", "id_window_ms": 300000, "end_us": 400000000,
                 "committees": {"ordering": 31, "storage": 60, "execution": 13}, "faults": [
                 {"action": "lie:false-root", "nodes": ["execution:2"], "struck_us": 0, "released_us": 9}]}
                """);
        write("transfers.csv", """
                id,from,to,amount,due_us,sent_us,saved_us,outcome,height,position
                1,0,1,60,0,10,100,settled,5,0
                2,0,2,60,0,20,110,refused:insufficient-funds,5,1
                3,1,0,30,0,200,300,settled,6,0
                1,0,1,60,0,210,220,settled,5,0
                1,0,2,5,0,230,310,refused:conflict,6,1
                1,2,3,7,0,240,320,settled,6,2
                4,2,2,1,0,400,500,refused:same-account,7,0
                5,2,6,1,0,400,500,refused:unknown-account,7,1
                6,2,1,0,0,400,500,refused:bad-amount,7,2
                99999999999999999999,-1,1,1,0,400,500,refused:unknown-origin,7,3
                7,3,1,9,0,600,,expired,,
                8,4,5,40,0,600,,unknown,,
                9,3,0,1,0,,,unknown,,
                10,1,2,1,0,5000000,6000000,settled,8,0
                1,0,3,5,0,350000000,350000100,refused:conflict,5,0
                """);
        write("reads.csv", """
                member,account,sent_us,done_us,height,balance
                1,1,150,160,4,100
                0,0,150,160,5,40
                2,4,510,520,7,100
                1,0,600,,,
                1,4,6000001,6000002,8,60
                """);
        write("roots.csv", """
                node,height,state_root
                execution:0,8,dd
                execution:0,9,ee
                execution:1,8,dd
                execution:2,8,bad
                """);
        write("balances.csv", "account,balance\n0,70\n1,129\n2,94\n3,107\n4,60\n5,140\n");
    }

    @Test
    void aLiarIsExcusedItsFalseRootsWhateverItsPercentage() throws IOException {
        write("run.json", Files.readString(folder.resolve("run.json")).replace("false-root", "false-root@67"));

        assertThat(RunSetting.of(folder).faults()).allMatch(RunSetting.Fault::falsifiesRoots);
    }

    @Test
    void goodRecordPasses() throws IOException {
        assertThat(HistoryChecker.check(folder).violations()).isEmpty();
        assertThat(notJudged()).isEmpty();
    }

    @Test
    void goodRecordPassesWhicheverAnswersTheClientsMissed() throws IOException {
        List<String> lines = Files.readAllLines(folder.resolve("transfers.csv"));
        var random = new SplittableRandom(1);
        for (int trial = 0; trial < 500; trial++) {
            String record = lines.stream()
                    .map(line -> line.startsWith("id") || random.nextBoolean()
                            ? line
                            : line.replaceFirst("(,[^,]*){4}$", ",,unknown,,"))
                    .collect(Collectors.joining("\n"));
            write("transfers.csv", record);
            assertThat(HistoryChecker.check(folder).violations()).as(record).isEmpty();
        }
    }

    @Test
    void retryAtAnotherPlace() throws IOException {
        edit("transfers.csv", "220,settled,5,0", "220,settled,5,2");
        assertThat(broken()).containsExactly(ONE_OUTCOME);
    }

    @Test
    void retryOfASettledTransferSaidToHaveExpired() throws IOException {
        edit("transfers.csv", "220,settled,5,0", ",expired,,");
        assertThat(broken()).containsExactly(ONE_OUTCOME);
    }

    @Test
    void expiredWhileItsWindowWasOpen() throws IOException {
        edit("run.json", "400000000", "200000000");
        assertThat(broken()).containsExactly(ONE_OUTCOME);
    }

    @Test
    void twoTransfersAtOnePlace() throws IOException {
        edit("transfers.csv", "unknown-account,7,1", "unknown-account,7,0");
        assertThat(broken()).containsExactly(ONE_TRANSFER_TO_A_PLACE);
    }

    @Test
    void conflictThatBorrowsItsRivalsPlaceInsideTheWindow() throws IOException {
        edit("transfers.csv", "350000000,350000100", "250000000,250000100");
        assertThat(broken()).contains(ONE_TRANSFER_TO_A_PLACE);
    }

    @Test
    void twoBodiesRunUnderOneId() throws IOException {
        edit("transfers.csv", "10,1,2,1,", "3,1,2,1,");
        assertThat(broken()).containsExactly(ID_USED_ONCE);
    }

    @Test
    void conflictWithNothing() throws IOException {
        edit("transfers.csv", "refused:same-account", "refused:conflict");
        assertThat(broken()).containsExactly(ID_USED_ONCE);
    }

    @Test
    void conflictBeforeItsRival() throws IOException {
        edit("transfers.csv", "1,0,2,5,", "1,2,0,5,");
        assertThat(broken()).containsExactly(ID_USED_ONCE);
    }

    @Test
    void conflictWithATransferInDoubtPasses() throws IOException {
        append("transfers.csv", "8,4,5,41,0,700,6000000,refused:conflict,8,1\n");
        assertThat(broken()).isEmpty();
    }

    @Test
    void expiredThoughARivalRan() throws IOException {
        edit("transfers.csv", "7,3,1,9,", "3,1,3,9,");
        assertThat(broken()).containsExactly(ID_USED_ONCE);
    }

    @Test
    void placedInABlockThatWasSeenBeforeItWasSent() throws IOException {
        edit("transfers.csv", "same-account,7,0", "same-account,6,3");
        assertThat(broken()).containsExactly(REAL_TIME_ORDER);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2,0,2,60,      | 2,0,2,40,
            same-account   | bad-amount
            same-account   | wrong-key
            same-account   | overflow
            bad-amount     | same-account
            5,2,6,1,       | 5,2,5,1,
            unknown-origin | unknown-account
            """)
    void refusedForAReasonThatDoesNotHold(String good, String bad) throws IOException {
        edit("transfers.csv", good, bad);
        assertThat(broken()).containsExactly(RIGHT_VERDICT);
    }

    @Test
    void overdraftThatALaterPaymentCovers() throws IOException {
        edit("transfers.csv", "refused:insufficient-funds", "settled");
        edit("reads.csv", "0,0,150,160,5,40\n", "");
        edit("balances.csv", "0,70\n1,129\n2,94", "0,10\n1,129\n2,154");
        assertThat(broken()).containsExactly(RIGHT_VERDICT);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1,130,2,93,3,107 | a settled transfer is missing
            1,128,2,95,3,107 | a settled transfer ran twice
            1,138,2,94,3,98  | an expired transfer ran
            """)
    void finalBalancesThatTheReceiptsDoNotExplain(String balances, String story) throws IOException {
        edit(
                "balances.csv",
                "1,129\n2,94\n3,107",
                balances.replace(",2,", "\n2,").replace(",3,", "\n3,"));
        assertThat(broken()).as(story).containsExactly(NOTHING_LOST);
    }

    @Test
    void transferInDoubtMayNotHaveRun() throws IOException {
        edit("balances.csv", "4,60\n5,140", "4,100\n5,100");
        assertThat(broken()).as("the read that saw it run").containsExactly(RIGHT_READ);
        edit("reads.csv", "8,60", "8,100");
        assertThat(broken()).isEmpty();
    }

    @Test
    void transferInDoubtRanByHalves() throws IOException {
        edit("balances.csv", "4,60\n5,140", "4,80\n5,120");
        assertThat(broken()).containsExactly(NOTHING_LOST);
    }

    @Test
    void transferInDoubtSeenBeforeItWasSent() throws IOException {
        edit("reads.csv", "7,100", "7,60");
        assertThat(broken()).containsExactly(RIGHT_READ);
    }

    @Test
    void moneyMadeWhereDoubtsWouldHideIt() throws IOException {
        append("transfers.csv", "11,4,5,1,0,600,,unknown,,\n");
        edit("balances.csv", "5,140", "5,141");
        assertThat(broken()).containsExactly(MONEY_CONSERVED);
    }

    @Test
    void readOfAWrongBalance() throws IOException {
        edit("reads.csv", "5,40", "5,41");
        assertThat(broken()).containsExactly(RIGHT_READ);
    }

    @Test
    void readThatGoesBackBehindAnEarlierRead() throws IOException {
        append("reads.csv", "1,0,161,162,5,40\n");
        append("reads.csv", "1,0,163,164,4,100\n");
        assertThat(broken()).containsExactly(READ_YOUR_SAVES);
    }

    @Test
    void readThatMissesAnotherMembersTransferForTooLong() throws IOException {
        append("reads.csv", "2,2,30000000,30000001,7,93\n");
        assertThat(broken()).isEmpty();
        append("reads.csv", "2,2,50000000,50000001,7,93\n");
        assertThat(broken()).containsExactly(FRESH_READ);
    }

    @Test
    void trueButStaleRead() throws IOException {
        edit("reads.csv", "1,1,150", "0,1,150");
        assertThat(broken()).containsExactly(READ_YOUR_SAVES);
    }

    @ParameterizedTest
    @CsvSource({"execution:1", "execution:3"})
    void honestExecutorSignsAnotherRoot(String node) throws IOException {
        append("roots.csv", node + ",8,other\n");
        assertThat(broken()).containsExactly(SAME_ROOTS);
    }

    @ParameterizedTest
    @CsvSource({"stale-read", "bad-snapshot", "false-entries"})
    void noOtherLieExcusesAFalseRoot(String lie) throws IOException {
        edit("run.json", "false-root", lie);
        assertThat(broken()).containsExactly(SAME_ROOTS);
    }

    @Test
    void finalBalancesButNoRootAtAll() throws IOException {
        write("roots.csv", "node,height,state_root\n");
        assertThat(broken()).containsExactly(SAME_ROOTS);
    }

    @Test
    void rootsThatStopShortAreSaidToProveNothingOfTheEnd() throws IOException {
        edit("roots.csv", "execution:0,9,ee\n", "");
        assertThat(broken()).isEmpty();
        assertThat(notJudged()).singleElement().asString().startsWith("same-roots: the final root");
    }

    @Test
    void whatNeedsAnswersThatNeverCameIsSaidToBeUnjudged() throws IOException {
        edit("run.json", "\"balances_height\": 9", "\"balances_height\": null");
        write("roots.csv", "node,height,state_root\n");
        assertThat(broken()).isEmpty();
        assertThat(notJudged())
                .map(skipped -> skipped.substring(0, skipped.indexOf(':')))
                .containsExactly("nothing-lost", "money-conserved", "same-roots");
    }

    @Test
    void balancesUnderALiarsRoot() throws IOException {
        append("roots.csv", "execution:2,9,bad\n");
        edit("run.json", "\"ee\"", "\"bad\"");
        assertThat(broken()).containsExactly(SAME_ROOTS);
    }

    @ParameterizedTest
    @CsvSource({"storage, 20", "ordering, 10", "execution, 4"})
    void savedWithOneNodeTooFew(String layer, int mayBeAbsent) throws IOException {
        pause(layer, 0, mayBeAbsent, 7_000_000);
        pause(layer, mayBeAbsent, mayBeAbsent + 1, 5_500_000);
        assertThat(broken()).as("the quorum was back in time").isEmpty();
        pause(layer, mayBeAbsent, mayBeAbsent + 1, 7_000_000);
        assertThat(broken()).containsExactly(NO_QUORUM_NO_SAVE);
    }

    /** Member 1 sees height 6 at 300 us. At 305 us member 2 sends a transfer that lands there. */
    @ParameterizedTest
    @CsvSource({"3, 5, false", "3, 4, true", "1, 5, true"})
    void skewExcusesOnlyWhatItCovers(int machines, long skewMicros, boolean isViolation) throws IOException {
        edit(
                "run.json",
                "\"members\": 3",
                "\"members\": 3, \"load_machines\": %d, \"clock_skew_us\": %d".formatted(machines, skewMicros));
        edit("transfers.csv", "400,500,refused:same-account,7,0", "305,500,refused:same-account,6,3");
        assertThat(broken().contains(REAL_TIME_ORDER)).isEqualTo(isViolation);
    }

    @Test
    void floodOfViolationsIsCounted() throws IOException {
        append("reads.csv", "0,0,150,160,5,41\n".repeat(ViolationLog.KEPT_FOR_EACH_PROMISE + 7));
        assertThat(HistoryChecker.check(folder).violations())
                .hasSize(ViolationLog.KEPT_FOR_EACH_PROMISE + 1)
                .endsWith(new HistoryViolation(RIGHT_READ, "and 7 more"));
    }

    @Test
    void malformedRecordIsNeverPassed() throws IOException {
        edit("transfers.csv", "settled,8,0", "settled,,");
        assertThatIOException().isThrownBy(this::broken).withMessageContaining("transfers.csv, line 15");
    }

    private List<Promise> broken() throws IOException {
        return HistoryChecker.check(folder).violations().stream()
                .map(HistoryViolation::promise)
                .distinct()
                .toList();
    }

    private List<String> notJudged() throws IOException {
        return HistoryChecker.check(folder).notJudged();
    }

    private void pause(String layer, int from, int to, long untilMicros) throws IOException {
        String nodes = IntStream.range(from, to)
                .mapToObj(index -> "\"" + layer + ":" + index + "\"")
                .collect(Collectors.joining(","));
        edit("run.json", "\"faults\": [", """
                "faults": [{"action": "pause", "nodes": [%s], "struck_us": 0, "released_us": %d},
                """.formatted(nodes, untilMicros));
    }

    private void edit(String file, String good, String bad) throws IOException {
        String text = Files.readString(folder.resolve(file));
        assertThat(text).containsOnlyOnce(good);
        write(file, text.replace(good, bad));
    }

    private void append(String file, String lines) throws IOException {
        write(file, Files.readString(folder.resolve(file)) + lines);
    }

    private void write(String file, String text) throws IOException {
        Files.writeString(folder.resolve(file), text);
    }
}

package granary.testbed.history.input;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.register.Account;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Entry;
import granary.protocol.statement.AccountStatement;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.References;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.testbed.bench.side.SideLog;
import granary.testbed.history.HistoryChecker;
import granary.testbed.history.verdict.Promise;
import granary.testbed.model.ModelBlockTime;
import granary.testbed.model.ModelParameters;
import granary.testbed.model.ModelRules;
import granary.testbed.model.ModelState;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.TestGenesis;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One good record of a short story, which each test spoils as little as it can. The outcomes are worked out by hand. */
class SideRecordTest {
    private static final TestGenesis KEYS = new TestGenesis(NetworkSize.SMALL, TestGenesis.SHORT_TIMING, 6);
    private static final AssetId WHEAT = new AssetId(0, "WHEAT");
    private static final long SELLER = 10;
    private static final long BUYER = 15;
    private static final String NO_PLACE = ",,,unknown,,,";

    @TempDir
    Path folder;

    private final ModelState records = new ModelState();
    private final ModelRules rules = new ModelRules(ModelParameters.of(KEYS.genesis()), records);
    private final SplittableRandom random = new SplittableRandom(1);

    @BeforeEach
    void writeGoodRecord() throws IOException {
        KEYS.accounts().forEachRecord(KEYS.genesis(), record -> records.put(record, 0));
        Files.writeString(folder.resolve("start-register.csv"), register(records.all(0)));
        Files.writeString(folder.resolve("run.json"), """
                {"accounts": 6, "members": 5, "opening_balance": 1000000, "start_height": 0, "balances_height": 5,
                 "balances_time_ms": 5000, "balances_state_root": "ee", "id_window_ms": 8000, "end_us": 900,
                 "committees": {}, "faults": []}
                """);
        Files.writeString(folder.resolve("transfers.csv"), """
                id,from,to,amount,due_us,sent_us,saved_us,outcome,height,position
                1,0,1,60,0,150,210,settled,2,0
                2,0,1,0,0,150,210,refused:bad-amount,2,5
                """);
        Files.writeString(folder.resolve("reads.csv"), "member,account,sent_us,done_us,height,balance\n");
        Files.writeString(folder.resolve("roots.csv"), "node,height,state_root\nexecution:0,5,ee\n");
        Files.writeString(
                folder.resolve("balances.csv"),
                "account,balance\n0,999940\n1,1000060\n2,1000000\n3,1000000\n4,1000000\n5,1000000\n");
        try (var log = new SideLog(folder, ModelParameters.of(KEYS.genesis()), 1, 0)) {
            tellStory(log);
        }
        Files.writeString(folder.resolve("register.csv"), register(records.all(5)));
    }

    /** The hold expires in block 4, which only the feed shows. */
    private void tellStory(SideLog log) {
        Keyring keys = Keyring.of(KEYS.memberSigner(0).publicKey());
        run(
                log,
                1,
                0,
                "settled",
                new Operation.OpenAccount(20, TestGenesis.ASSET, keys),
                new Operation.DefineAsset(WHEAT, new Goods.Currency("Wheat", 0), 20),
                new Operation.OpenAccount(SELLER, WHEAT, keys),
                new Operation.OpenAccount(BUYER, WHEAT, keys),
                new Operation.Issue(WHEAT, SELLER, 100));
        rules.run(
                KEYS.transfer(TransactionId.at(2000, random), 0, 1, 60)
                        .body()
                        .withReference(InvoiceNumbers.of(0, 1, 60)),
                block(2),
                0);
        TransactionBody held =
                run(log, 2, 1, "settled", new Operation.PlaceHold(SELLER, BUYER, 70, BUYER, BUYER, 3500));
        run(
                log,
                2,
                2,
                "refused:insufficient-funds",
                new Operation.Transfer(SELLER, BUYER, 10),
                new Operation.Transfer(SELLER, BUYER, 21));
        var hold = new HoldId(held.origin(), held.id(), 0);
        run(log, 3, 0, "settled", new Operation.PostHold(hold, 20));
        rules.sweep(block(4));
        run(log, 5, 0, "refused:hold-expired", new Operation.PostHold(hold, 1));
        log.trade(new SideLog.Call(2, 600, 610), held, "settled", Optional.of(new SideLog.Place(block(2), 1, true)));

        log.record(new SideLog.Call(0, 320, 330), block(3), new RecordKey.OfAccount(BUYER), records.account(BUYER, 3));
        List<Entry> feed = records.entriesOfMember(0);
        log.page(new SideLog.Call(0, 220, 230), block(2), 0, 6, feed.subList(0, 6));
        log.page(new SideLog.Call(0, 520, 530), block(5), 6, 9, feed.subList(6, 9));
        log.statement(
                new SideLog.Call(3, 520, 530),
                block(5),
                SELLER,
                2000,
                4000,
                new AccountStatement.Position(100, 0),
                new AccountStatement.Position(30, 50),
                records.entriesOfAccount(SELLER).subList(2, 4));
    }

    @Test
    void goodRecordPasses() throws IOException {
        assertThat(HistoryChecker.check(folder).violations()).isEmpty();
        assertThat(HistoryChecker.check(folder).notJudged()).isEmpty();
    }

    @Test
    void goodRecordPassesThoughATradeOrATransferWasNeverAnswered() throws IOException {
        edit("transfers.csv", "210,settled,2,0", ",unknown,,");
        assertThat(HistoryChecker.check(folder).violations()).isEmpty();
        edit("trades.csv", ",3,3000,settled,0,true,", NO_PLACE);
        assertThat(HistoryChecker.check(folder).violations()).isEmpty();
        assertThat(HistoryChecker.check(folder).notJudged())
                .allMatch(skipped -> skipped.endsWith("above height 2"))
                .anyMatch(skipped -> skipped.startsWith("right-verdict"))
                .anyMatch(skipped -> skipped.startsWith("nothing-lost"));
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            a retry at another place | trades.csv | 610,2,2000,settled,1 | 610,2,2000,settled,3 | ONE_OUTCOME
            a retry with another outcome | trades.csv | 610,2,2000,settled | 610,2,2000,refused:overflow | ONE_OUTCOME
            a trade at a transfer's place | transfers.csv | bad-amount,2,5 | bad-amount,2,2 | ONE_TRANSFER_TO_A_PLACE
            two trades at one place | trades.csv | refused:insufficient-funds,2 | refused:insufficient-funds,1 | ONE_TRANSFER_TO_A_PLACE
            two times for one block | record-reads.csv | 3,3000 | 3,3001 | ONE_TRANSFER_TO_A_PLACE
            a trade below what was seen before it | trades.csv | 0,450,510 | 0,540,550 | REAL_TIME_ORDER
            held funds that are spent | trades.csv | refused:insufficient-funds | settled | RIGHT_VERDICT
            the wrong reason | trades.csv | refused:hold-expired | refused:hold-spent | RIGHT_VERDICT
            an expiry inside the window | trades.csv | 5,5000,refused:hold-expired,0,true | ,,expired,, | ID_USED_ONCE
            a read of another height | record-reads.csv | 0,320,330,3,3000 | 4,320,330,2,2000 | RIGHT_READ
            a read behind a save | record-reads.csv | 0,320,330 | 0,520,530 | READ_YOUR_SAVES
            a page behind a save | feeds.csv | 0,220,230 | 0,320,330 | READ_YOUR_SAVES
            a stale read | record-reads.csv | 0,320,330 | 4,40000000,40000001 | FRESH_READ
            a gap | feeds.csv | 5000,6,9 | 5000,7,10 | WHOLE_FEED
            a repeat | feeds.csv | 5000,6,9 | 5000,5,8 | WHOLE_FEED
            a short page | feeds.csv | 5000,6,9 | 5000,6,10 | WHOLE_FEED
            a page that hides later entries | feeds.csv | 0,220,230,2,2000 | 0,320,330,3,3000 | WHOLE_FEED
            a transfer that the feed has elsewhere | transfers.csv | settled,2,0 | settled,2,7 | RIGHT_FEED
            a statement that stops short | statements.csv | 2000,4000 | 2000,4001 | RIGHT_STATEMENT
            a wrong opening balance | statements.csv | 4000,100,0 | 4000,101,0 | RIGHT_STATEMENT
            a wrong closing balance | statements.csv | ,30,50, | ,80,0, | RIGHT_STATEMENT
            """)
    void spoiltRecordBreaks(String what, String file, String good, String bad, Promise promise) throws IOException {
        edit(file, good, bad);
        assertThat(broken()).containsExactly(promise);
    }

    @Test
    void feedThatEndsWithoutTheExpiry() throws IOException {
        edit("feeds.csv", hex(records.entriesOfMember(0).getLast()), "");
        edit("feeds.csv", "5000,6,9", "5000,6,8");
        assertThat(broken()).containsExactly(Promise.RIGHT_FEED);
    }

    @Test
    void entryWithAWrongRunningBalance() throws IOException {
        String last = hex(records.entriesOfMember(0).getLast());
        edit("feeds.csv", last, last.substring(0, last.length() - 34) + "%016x%016x00".formatted(81, 0));
        assertThat(broken()).containsExactly(Promise.RIGHT_FEED);
    }

    @Test
    void entryWithTheReferenceOfAnotherPayment() throws IOException {
        HexFormat hex = HexFormat.of();
        edit(
                "feeds.csv",
                hex.formatHex(References.bytesOf(InvoiceNumbers.of(0, 1, 60))),
                hex.formatHex(References.bytesOf(InvoiceNumbers.of(0, 1, 61))));
        assertThat(broken()).containsExactly(Promise.RIGHT_FEED);
    }

    @Test
    void finalRegisterMayBeOlderThanAFeedButNotThanATrade() throws IOException {
        edit("run.json", "\"balances_height\": 5", "\"balances_height\": 3");
        edit("run.json", "5000", "3000");
        edit("roots.csv", ",5,", ",3,");
        Files.writeString(folder.resolve("register.csv"), register(records.all(3)));
        assertThat(broken()).containsExactly(Promise.NOTHING_LOST);

        Path trades = folder.resolve("trades.csv");
        Files.write(
                trades,
                Files.readAllLines(trades).stream()
                        .filter(line -> !line.contains("hold-expired"))
                        .toList());
        assertThat(broken()).isEmpty();
    }

    @Test
    void finalRegisterThatLostAPayment() throws IOException {
        setFinalBalance(SELLER, 100);
        setFinalBalance(BUYER, 0);
        assertThat(broken()).containsExactly(Promise.NOTHING_LOST);
    }

    @Test
    void finalRegisterWithMoreThanWasIssued() throws IOException {
        setFinalBalance(BUYER, 21);
        assertThat(broken()).containsExactly(Promise.NOTHING_LOST, Promise.MONEY_CONSERVED);
    }

    private TransactionBody run(SideLog log, int height, int position, String outcome, Operation... operations) {
        var body = new TransactionBody(
                0,
                TransactionId.at(1000L * height, random),
                Origins.ofMember(0),
                List.of(KEYS.memberSigner(0).publicKey()),
                List.of(operations),
                Bytes.EMPTY);
        rules.run(body, block(height), position);
        log.trade(
                new SideLog.Call(0, 100L * height - 50, 100L * height + 10),
                body,
                outcome,
                Optional.of(new SideLog.Place(block(height), position, true)));
        return body;
    }

    private void setFinalBalance(long number, long balance) throws IOException {
        Account was = records.account(number, 5).orElseThrow();
        edit(
                "register.csv",
                hex(was),
                hex(new Account(number, 0, WHEAT, was.status(), false, was.keys(), balance, 0, was.entries())));
    }

    private void edit(String file, String good, String bad) throws IOException {
        String text = Files.readString(folder.resolve(file));
        assertThat(text).containsOnlyOnce(good);
        Files.writeString(folder.resolve(file), text.replace(good, bad));
    }

    private Set<Promise> broken() throws IOException {
        return HistoryChecker.check(folder).violations().stream()
                .map(found -> found.promise())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static String register(List<RegisterRecord> all) {
        return all.stream()
                .filter(record -> !(record instanceof Account account && account.number() < 6))
                .map(record -> hex(record) + ",\n")
                .collect(Collectors.joining("", "record,bench_key\n", ""));
    }

    private static ModelBlockTime block(int height) {
        return new ModelBlockTime(height, 1000L * height);
    }

    private static String hex(Encodable value) {
        return HexFormat.of().formatHex(value.encode());
    }
}

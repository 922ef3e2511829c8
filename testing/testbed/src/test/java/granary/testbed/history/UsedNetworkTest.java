package granary.testbed.history;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.register.Account;
import granary.protocol.register.Hold;
import granary.protocol.register.RegisterRecord;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionId;
import granary.testbed.history.verdict.Promise;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.TestGenesis;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Plain transfers on a network that has been used. Account 1 is frozen, 2 has other keys, and 3 has a hold that expires
 * during the run. Account 8 was opened for units, and 9 for wheat.
 */
class UsedNetworkTest {
    private static final TestGenesis KEYS = new TestGenesis(NetworkSize.SMALL);
    private static final PublicKey OURS = KEYS.accountSigner(0).publicKey();
    private static final PublicKey THEIRS = KEYS.accountSigner(2).publicKey();
    private static final AssetId WHEAT = new AssetId(0, "WHEAT");
    private static final HoldId HOLD = new HoldId(3, TransactionId.at(1, new SplittableRandom(1)), 0);
    private static final Operation.PlaceHold TERMS = new Operation.PlaceHold(3, 0, 40, 0, 0, 1500);

    @TempDir
    Path folder;

    @BeforeEach
    void writeGoodRecord() throws IOException {
        write("run.json", """
                {"accounts": 4, "members": 3, "opening_balance": 100, "start_balances": "start.csv", "start_height": 4,
                 "balances_height": 9, "balances_time_ms": 2000, "balances_state_root": "ee", "id_window_ms": 300000,
                 "end_us": 900, "committees": {}, "faults": []}
                """);
        write("transfers.csv", """
                id,from,to,amount,due_us,sent_us,saved_us,outcome,height,position
                1,0,1,5,0,10,100,refused:account-frozen,5,0
                2,2,0,5,0,10,100,refused:wrong-key,5,1
                3,0,9,5,0,10,100,refused:wrong-asset,5,2
                4,0,8,5,0,10,100,settled,5,3
                5,3,2,90,0,10,100,refused:insufficient-funds,5,4
                6,3,2,90,0,110,200,settled,8,0
                """);
        write("reads.csv", "member,account,sent_us,done_us,height,balance\n");
        write("roots.csv", "node,height,state_root\nexecution:0,9,ee\n");
        write("start.csv", "account,balance\n0,100\n1,100\n2,100\n3,60\n");
        write("balances.csv", "account,balance\n0,95\n1,100\n2,190\n3,10\n");
        writeRegister("start-register.csv", 100, 60, 40, 0);
        writeRegister("register.csv", 190, 10, 0, 5);
    }

    @Test
    void goodRecordPasses() throws IOException {
        assertThat(HistoryChecker.check(folder).violations()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "refused:account-frozen,settled",
        "refused:account-frozen,refused:account-closed",
        "refused:wrong-key,settled",
        "refused:wrong-asset,settled",
        "refused:wrong-asset,refused:unknown-account",
        "refused:insufficient-funds,refused:account-frozen",
        "refused:insufficient-funds,refused:wrong-key"
    })
    void anotherOutcomeIsWrong(String good, String bad) throws IOException {
        write("transfers.csv", Files.readString(folder.resolve("transfers.csv")).replace(good, bad));
        assertThat(HistoryChecker.check(folder).violations())
                .extracting(found -> found.promise())
                .containsOnly(Promise.RIGHT_VERDICT);
    }

    @Test
    void paymentToAnOpenedAccountMustArrive() throws IOException {
        writeRegister("register.csv", 190, 10, 0, 0);
        assertThat(HistoryChecker.check(folder).violations())
                .extracting(found -> found.promise())
                .containsOnly(Promise.NOTHING_LOST, Promise.MONEY_CONSERVED);
    }

    private void writeRegister(String file, long second, long third, long held, long eighth) throws IOException {
        write(
                file,
                Stream.<RegisterRecord>of(
                                account(1, TestGenesis.ASSET, AccountStatus.FROZEN, OURS, 100, 0),
                                account(2, TestGenesis.ASSET, AccountStatus.OPEN, THEIRS, second, 0),
                                account(3, TestGenesis.ASSET, AccountStatus.OPEN, OURS, third, held),
                                account(8, TestGenesis.ASSET, AccountStatus.OPEN, THEIRS, eighth, 0),
                                account(9, WHEAT, AccountStatus.OPEN, THEIRS, 0, 0),
                                new Hold(
                                        HOLD,
                                        Hash.ZERO,
                                        TERMS,
                                        held > 0 ? Hold.State.ACTIVE : Hold.State.EXPIRED,
                                        held,
                                        0))
                        .map(record -> HexFormat.of().formatHex(record.encode()) + ","
                                + HexFormat.of().formatHex(OURS.encode()) + "\n")
                        .collect(Collectors.joining("", "record,bench_key\n", "")));
    }

    private static Account account(
            int number, AssetId asset, AccountStatus status, PublicKey key, long balance, long held) {
        return new Account(number, number % 3, asset, status, false, Keyring.of(key), balance, held, Hash.ZERO);
    }

    private void write(String file, String text) throws IOException {
        Files.writeString(folder.resolve(file), text);
    }
}

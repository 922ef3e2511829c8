package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.localnet.NetworkPlan;
import granary.protocol.register.Account;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Keyring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Imports from a member's own folder. Each test has a member of its own, which issues dollars. */
class AccountImportIT extends GatewayFixture {
    private static final String IMPORT = "account import ~/accounts.csv";
    private static final String HEADER = "serial,asset,balance,keys,threshold";
    private static final long FIRST = 100;

    private int member = 10;
    private Terminal bank;
    private long issuer;

    @BeforeEach
    void foundABank(@TempDir Path dir) throws IOException {
        member++;
        bank = Terminal.ofMember(dir.resolve("bank"), network, member);
        issuer =
                bank.run("account open --asset UNIT@0").done().at("/accounts/0").asLong();
        bank.run("asset define USD@%d --currency dollars --scale 2 --issuer %d", member, issuer)
                .done();
    }

    @Test
    void killedAgainAndAgainItOpensEveryAccountAndIssuesEachBalanceOnce() throws IOException, InterruptedException {
        int rows = 40_000;
        write(rows(rows, serial -> serial + ",USD," + serial % 7 + ",,"));

        killAt("The file is sound");
        killAt("[");
        long opened =
                bank.run("account open --asset UNIT@0").done().at("/accounts/0").asLong();
        assertThat(imported()).hasSizeBetween(1, rows - 1);
        killAt("[");
        JsonNode finished = bank.run(IMPORT).done();

        assertThat(finished.get("imported").asInt()).isEqualTo(rows);
        assertThat(finished.get("imported_before").asInt()).isPositive();
        assertThat(bank.run(IMPORT).done().get("imported_before").asInt()).isEqualTo(rows);
        assertThat(opened).isGreaterThan(number(FIRST + rows - 1));
        assertThat(imported())
                .isEqualTo(LongStream.range(FIRST, FIRST + rows)
                        .boxed()
                        .collect(Collectors.toMap(this::number, serial -> serial % 7 * 100)));
    }

    @Test
    void everyBadRowIsNamedAndNothingIsSent() throws IOException {
        write(List.of(
                "100,USD,1,,",
                "101,USD,1.005,,",
                "100,USD,2,,",
                "102,EUR,1,,",
                "103,USD@Nobody,0,,",
                "104,USD,1,abc,"));
        bank.run(IMPORT)
                .wasStoppedInDoubt("5 bad rows", "line 3", "line 4", "line 5: there is no asset", "line 6", "line 7");

        write(List.of("100,USD,1,,", "3,USD,1,,", "101,UNIT@0,1,,", "102,UNIT@0,0,,"));
        bank.run(IMPORT)
                .wasStoppedInDoubt(
                        "2 bad rows", "line 3: account " + number(3) + " exists", "line 4: this folder cannot issue");

        write(rows(NetworkPlan.SPARE.accounts() + 1, serial -> serial + ",USD,1,,"));
        bank.run(IMPORT).wasStoppedInDoubt("has room for only");

        write(List.of("100,USD,1,,"));
        bank.run(IMPORT + " --count 2 --total 1.50").wasStoppedInDoubt("1 row, but --count is 2", "add up to 1, but");
        assertThat(bank.run(IMPORT + " --check --count 1 --total 1.00")
                        .done()
                        .get("imported")
                        .asInt())
                .isZero();
        bank.run("account freeze %d", issuer).done();
        bank.run(IMPORT).wasStoppedInDoubt("line 2", "is frozen");

        assertThat(imported()).isEmpty();
    }

    @Test
    void whatWasImportedIsReportedThoughTheFloorCannotBeWritten() throws IOException {
        write(List.of("100,USD,1,,"));

        assertThat(bank.runWithoutAFloor(IMPORT).done().get("imported").asInt()).isEqualTo(1);
        bank.run(IMPORT + " --key ~/no.key").wasStoppedInDoubt("no.key");
        Files.delete(bank.dir().resolve("accounts.csv"));
        bank.run(IMPORT).wasStoppedInDoubt("accounts.csv");
    }

    @Test
    void aFileMayGrowButNeitherAChangedRowNorAnotherFolderIssuesAgain(@TempDir Path elsewhere) throws IOException {
        write(rows(600, serial -> serial + ",USD,5,,"));
        bank.run(IMPORT).done();
        bank.run("transfer --from %d --to %d --amount 1.00 --asset USD@%d", number(100), number(101), member)
                .done();
        write(rows(601, serial -> serial + ",USD,5.00,,").reversed());
        assertThat(bank.run(IMPORT).done().get("imported_before").asInt()).isEqualTo(600);

        String again = "account import " + bank.dir().resolve("accounts.csv");
        assertThat(copyOfTheKeys(elsewhere)
                        .run(again)
                        .done()
                        .get("imported_before")
                        .asInt())
                .isEqualTo(601);
        write(List.of("100,USD,6,,"));
        bank.run(IMPORT).wasStoppedInDoubt("line 2", "was not imported as this row says");

        assertThat(imported()).hasSize(601).containsEntry(number(100), 400L).containsEntry(number(700), 500L);
    }

    @Test
    void theGreatestBalancesFitAndAFolderWithAnotherAccountsKeyIsToldOfThat(@TempDir Path elsewhere)
            throws IOException {
        write(rows(3, serial -> serial + ",USD,92233720368547758.07,,"));
        bank.run(IMPORT).done();
        Terminal other = copyOfTheKeys(elsewhere);
        other.offline("key new another").done();
        Files.move(
                other.dir().resolve("keys/another.key"),
                other.dir().resolve("accounts.key"),
                StandardCopyOption.REPLACE_EXISTING);

        other.run("account import " + bank.dir().resolve("accounts.csv")).wasStoppedInDoubt("another accounts.key");
    }

    @Test
    void anAccountThatAnotherOpensAfterTheCheckIsNeitherPaidIntoNorTakenForImported()
            throws IOException, InterruptedException {
        write(rows(30_000, serial -> serial + ",USD,1,,"));
        Process process = startUntil("The file is sound");
        try {
            signal("STOP", process);
            gateway.operate("{'type': 'open-account', 'account': %d, 'asset': 'USD@%d', 'keys': ['%s']}"
                            .formatted(number(FIRST), member, keyOf(1)))
                    .ok();
            signal("CONT", process);
            assertThat(process.inputReader().lines()).anyMatch(line -> line.contains("refused the lines 2, 3, "));
            assertThat(process.waitFor()).isEqualTo(ExitCode.UNKNOWN);
        } finally {
            process.destroyForcibly().waitFor();
        }

        bank.run(IMPORT).wasStoppedInDoubt("1 bad row", "line 2", "was not imported as this row says");
        write(rows(30_000, serial -> serial + ",USD,1,,").subList(1, 30_000));
        bank.run(IMPORT).done();

        Map<Long, Long> balances = imported();
        assertThat(balances.remove(number(FIRST))).isZero();
        assertThat(balances.values()).hasSize(29_999).containsOnly(100L);
    }

    @Test
    void twoImportsAtOnceFromTwoFoldersIssueEachBalanceOnce(@TempDir Path elsewhere) throws IOException {
        Terminal other = copyOfTheKeys(elsewhere);
        List<String> rows = rows(5000, serial -> serial + ",USD,1,,");
        write(rows);
        Files.write(
                other.dir().resolve("accounts.csv"),
                Stream.concat(Stream.of(HEADER), rows.subList(0, 4997).stream()).toList());

        var beside = CompletableFuture.supplyAsync(() -> other.run(IMPORT));
        assertThat(bank.run(IMPORT).done().get("imported").asInt()).isEqualTo(5000);
        assertThat(beside.join().done().get("imported").asInt()).isEqualTo(4997);

        assertThat(imported().values()).hasSize(5000).containsOnly(100L);
    }

    @Test
    void aRowThatIsChangedWhileItsImportIsPausedIsIssuedInOneFormOnly() throws IOException, InterruptedException {
        write(rows(3000, serial -> serial + ",USD,1,,"));
        Process first = startUntil("The file is sound");
        try {
            signal("STOP", first);
            write(List.of("100,USD,9,,"));
            bank.run(IMPORT).done();
            signal("CONT", first);
            assertThat(first.waitFor()).isEqualTo(ExitCode.UNKNOWN);
        } finally {
            first.destroyForcibly().waitFor();
        }

        assertThat(imported()).containsEntry(number(100), 900L);
    }

    @Test
    void theLargestRowsFitUnderAnIssuerWithEightKeys() throws IOException {
        String asset = "A".repeat(32);
        var owners = new StringBuilder();
        for (int key = 0; key < Keyring.MAX_KEYS; key++) {
            bank.offline("key new k" + key).done();
            owners.append(" --owner k").append(key);
        }
        bank.run("asset define %s@%d --currency a --scale 0 --issuer %d", asset, member, issuer)
                .done();
        bank.run("account rekey %d%s --threshold 8", issuer, owners).done();
        String keys = IntStream.range(0, Keyring.MAX_KEYS)
                .mapToObj(key -> keyOf(key).toString())
                .collect(Collectors.joining(" "));
        write(rows(512, serial -> "%d,%s,1,%s,3".formatted(serial, asset, keys)));

        bank.run(IMPORT).done();

        assertThat(bank.run("asset show %s@%d", asset, member)
                        .done()
                        .get("issued")
                        .asString())
                .isEqualTo("512");
    }

    private Terminal copyOfTheKeys(Path elsewhere) throws IOException {
        Terminal other = Terminal.ofMember(elsewhere.resolve("bank"), network, member);
        Files.copy(
                bank.dir().resolve("accounts.key"),
                other.dir().resolve("accounts.key"),
                StandardCopyOption.REPLACE_EXISTING);
        return other;
    }

    private void killAt(String start) throws IOException, InterruptedException {
        startUntil(start).destroyForcibly().waitFor();
    }

    private static void signal(String name, Process process) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("kill", "-" + name, Long.toString(process.pid()))
                        .start()
                        .waitFor())
                .isZero();
    }

    /** Starts the import in a process of its own, and returns once it has printed a line that starts so. */
    private Process startUntil(String start) throws IOException {
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Granary.class.getName()));
        command.addAll(List.of(bank.words(IMPORT + " --timeout 150")));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        assertThat(process.inputReader()
                        .lines()
                        .filter(line -> line.startsWith(start))
                        .findFirst())
                .isPresent();
        return process;
    }

    /** By account, the balances in this member's dollars. */
    private Map<Long, Long> imported() {
        client.raiseFloor(bank.run("balance %d", issuer).done().get("height").asLong());
        return client.wholeState(TIMEOUT)
                .join()
                .accounts()
                .filter(account -> account.asset().equals(new AssetId(member, "USD")))
                .collect(Collectors.toMap(Account::number, Account::balance));
    }

    private long number(long serial) {
        return serial * NetworkPlan.MEMBERS + member;
    }

    private static List<String> rows(int count, LongFunction<String> row) {
        return LongStream.range(FIRST, FIRST + count).mapToObj(row).toList();
    }

    private void write(List<String> rows) throws IOException {
        Files.write(
                bank.dir().resolve("accounts.csv"),
                Stream.concat(Stream.of(HEADER), rows.stream()).toList());
    }
}

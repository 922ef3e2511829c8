package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.client.GranaryClient;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** {@code follow}, between one small network and a real PostgreSQL. Each test has a database and a member of its own. */
class FollowIT extends GatewayFixture {
    private static final List<String> COLUMNS = List.of(
            "sequence",
            "account",
            "kind",
            "counterparty",
            "asset",
            "amount",
            "held_amount",
            "balance",
            "held",
            "reference",
            "height",
            "origin",
            "id",
            "body_hash",
            "step");

    /** One statement sees one moment, at which the entries must be exactly those below the cursor. */
    private static final String CURSOR_IF_WHOLE = """
        SELECT CASE WHEN next_sequence = count(sequence) AND next_sequence = coalesce(max(sequence) + 1, 0)
                    THEN next_sequence ELSE -1 END
        FROM granary_feeds LEFT JOIN granary_entries USING (member) GROUP BY next_sequence
        """;

    private PostgresServer postgres;
    private Terminal terminal;

    @BeforeAll
    void startPostgres() throws IOException, InterruptedException {
        terminal = new Terminal(network.dir());
        postgres = new PostgresServer();
    }

    @AfterAll
    void stopPostgres() throws IOException {
        if (postgres != null) {
            postgres.close();
        }
    }

    @Test
    void twoFollowersLeaveNoGapAndNoRepeatThroughKillsOfEitherSide() throws Exception {
        long payer = issue("USD@40", 2, 40, "10000000.00");
        long payee = open("USD@40", 2);
        postgres.query("postgres", "CREATE DATABASE kills");
        String follow = "follow " + postgres.url("kills") + " --member 2";
        var loading = new AtomicBoolean(true);
        String transfer = "{'from': %d, 'to': %d, 'amount': '0.%02d', 'reference': 'é \\\"{%d}\\\", \\\\ NULL'}";
        var load = CompletableFuture.runAsync(() -> {
            while (loading.get()) {
                gateway.signed(
                                BULK + "?wait=120",
                                bulk(700, index -> transfer.formatted(payer, payee, 1 + index % 99, index)))
                        .ok();
            }
        });
        var followers = new ArrayList<>(List.of(terminal.start(follow), terminal.start(follow)));
        try {
            for (int round = 0; round < 3; round++) {
                awaitProgress(followers);
                followers.removeFirst().destroyForcibly().waitFor();
                followers.add(terminal.start(follow));
                awaitProgress(followers);
                postgres.kill();
                postgres.start();
            }
            awaitProgress(followers);
            loading.set(false);
            load.join();
            List<String> feed = feedOf(2);
            while (cursor(followers) < feed.size()) {
                pause();
            }

            String row = String.join(", ", COLUMNS).replace("body_hash", "encode(body_hash, 'hex')");
            assertThat(postgres.query(
                            "kills",
                            "SELECT concat_ws('|', %s, (extract(epoch FROM time) * 1000)::bigint) FROM granary_entries ORDER BY sequence"
                                    .formatted(row)))
                    .isEqualTo(feed);
        } finally {
            loading.set(false);
            followers.forEach(Process::destroyForcibly);
        }
    }

    @Test
    void catchingUpSaysUntilWhenTheTableIsCompleteAndRefusesAnotherNetworksTable() throws SQLException {
        postgres.query("postgres", "CREATE DATABASE once");
        String catchUp = "follow " + postgres.url("once") + " --member 5 --catch-up";
        long account = issue("EUR@41", 2, 41, "9.99");
        long own = open("EUR@41", 5);
        JsonNode paid =
                gateway.signed(TRANSFERS, transfer(account, own, "9.99")).ok();
        terminal.run("balance %d", own).done();

        JsonNode told = terminal.run("%s", catchUp).done();

        assertThat(Instant.parse(told.get("complete_until").asString()))
                .isBetween(
                        Instant.parse(paid.get("time").asString()),
                        Instant.now().plusSeconds(5));
        assertThat(terminal.run("%s", catchUp).done().get("entries").asInt()).isEqualTo(2);
        assertThat(postgres.query(
                        "once", "SELECT kind || ' ' || amount || ' ' || asset FROM granary_entries ORDER BY sequence"))
                .containsExactly("open 0.00 EUR@41", "transfer 9.99 EUR@41");
        postgres.query("once", "UPDATE granary_entries SET body_hash = sha256(body_hash)");
        terminal.run("%s", catchUp).wasBadInput("entry 1 of member 5");
        postgres.query("once", "UPDATE granary_feeds SET network = 'other'");
        terminal.run("%s", catchUp).wasBadInput("another network");
        terminal.run("%s", catchUp.replace("once", "absent")).wasBadInput("\"absent\" does not exist");
        terminal.run("follow postgresql://127.0.0.1:1/none --member 5 --catch-up")
                .json(ExitCode.UNKNOWN);
    }

    @Test
    void theDocumentedRoleCanFollowAndTheDocumentedQueriesReconcileADay() throws IOException, SQLException {
        postgres.query("postgres", "CREATE DATABASE daily");
        String catchUp = "follow " + postgres.url("daily") + " --member 7 --catch-up";
        long other = issue("CAD@42", 2, 42, "100.00");
        long own = open("CAD@42", 7);
        JsonNode yesterday =
                gateway.signed(TRANSFERS, transfer(other, own, "50.00")).ok();
        terminal.run("%s", catchUp).done();
        postgres.query("daily", """
            CREATE ROLE follower LOGIN;
            GRANT SELECT, INSERT, UPDATE ON granary_feeds TO follower;
            GRANT SELECT, INSERT ON granary_entries TO follower
            """);
        gateway.operate(
                        "{'type': 'place-hold', 'from': %d, 'to': %d, 'amount': '20', 'asset': 'CAD@42', 'poster': 1, 'releaser': 1}"
                                .formatted(own, other))
                .ok();
        gateway.signed(TRANSFERS, transfer(other, own, "7.25")).ok();
        JsonNode last = gateway.signed(TRANSFERS, transfer(own, other, "0.99")).ok();
        Instant from = Instant.parse(yesterday.get("time").asString()).plusMillis(1);
        Instant to = Instant.parse(last.get("time").asString()).plusMillis(1);
        assertThat(reconcile(from, to)).containsExactly("(f)");

        do {
            terminal.run("%s", catchUp.replace("user=granary", "user=follower")).done();
        } while (reconcile(from, to).contains("(f)"));

        assertThat(reconcile(from, to)).containsExactly("(t)", "(%d,CAD@42,50.00,7.25,-0.99,56.26)".formatted(own));
        postgres.query("daily", "UPDATE granary_entries SET amount = 7.26 WHERE amount = 7.25");
        assertThat(reconcile(from, to)).as("the entry that was changed").endsWith("(3)");
        postgres.query("daily", "DELETE FROM granary_entries WHERE sequence = 3");
        assertThat(reconcile(from, to)).as("the entry after the gap").endsWith("(4)");
    }

    @Test
    void aRunningFollowerFillsTablesThatWereEmptied() throws Exception {
        postgres.query("postgres", "CREATE DATABASE emptied");
        String follow = "follow " + postgres.url("emptied") + " --member 9";
        gateway.signed(TRANSFERS, transfer(8, 9, "1")).ok();
        terminal.run("%s --catch-up", follow).done();
        String until = "SELECT complete_until::text FROM granary_feeds";
        List<String> before = postgres.query("emptied", until);
        Process follower = terminal.start(follow);
        try {
            while (postgres.query("emptied", until).equals(before)) {
                pause();
            }

            for (String tables : List.of("granary_feeds, granary_entries", "granary_entries")) {
                postgres.query("emptied", "TRUNCATE " + tables);

                while (postgres.query("emptied", "SELECT 1 FROM granary_entries")
                        .isEmpty()) {
                    assertThat(follower.isAlive())
                            .as(() -> "it has ended with " + follower.exitValue())
                            .isTrue();
                    pause();
                }
            }
        } finally {
            follower.destroyForcibly();
        }
    }

    /** These are the steps of {@code pg_restore --clean}. */
    @Test
    void aFollowerWritesNothingUntilARestoreHasFinished() throws SQLException {
        postgres.query("postgres", "CREATE DATABASE restored");
        String catchUp = "follow " + postgres.url("restored") + " --member 11 --catch-up";
        gateway.signed(TRANSFERS, transfer(10, 11, "1")).ok();
        terminal.run("balance 11").done();
        terminal.run("%s", catchUp).done();
        postgres.query(
                "restored", "CREATE TABLE feeds AS TABLE granary_feeds; CREATE TABLE entries AS TABLE granary_entries");

        for (String step : List.of(
                "DROP TABLE granary_feeds",
                "DROP TABLE granary_entries; CREATE TABLE granary_entries (LIKE entries)",
                "CREATE TABLE granary_feeds (LIKE feeds)",
                "INSERT INTO granary_entries TABLE entries",
                "INSERT INTO granary_feeds TABLE feeds",
                "ALTER TABLE granary_entries ADD PRIMARY KEY (member, sequence)")) {
            postgres.query("restored", step);
            terminal.run("%s", catchUp).json(ExitCode.UNKNOWN);
        }
        postgres.query("restored", "ALTER TABLE granary_feeds ADD PRIMARY KEY (member)");

        terminal.run("%s", catchUp).done();
        assertThat(postgres.query("restored", CURSOR_IF_WHOLE)).containsExactly("1");
    }

    /** A restore into the follower's own tables leaves this, if the follower's new cursor keeps out the saved one. */
    @Test
    void aFollowerGoesOnAfterARestoreOfTheEntriesAlone() throws SQLException {
        postgres.query("postgres", "CREATE DATABASE partial");
        String catchUp = "follow " + postgres.url("partial") + " --member 12 --catch-up";
        gateway.signed(TRANSFERS, transfer(13, 12, "1")).ok();
        terminal.run("balance 12").done();
        terminal.run("%s", catchUp).done();

        postgres.query("partial", "UPDATE granary_feeds SET next_sequence = 0");

        terminal.run("%s", catchUp).done();
        assertThat(postgres.query("partial", CURSOR_IF_WHOLE)).containsExactly("1");

        postgres.query("partial", """
            DELETE FROM granary_feeds;
            UPDATE granary_entries SET amount = 666;
            CREATE ROLE mender LOGIN;
            GRANT SELECT, INSERT, UPDATE ON granary_feeds TO mender;
            GRANT INSERT ON granary_entries TO mender
            """);
        String asMender = catchUp.replace("user=granary", "user=mender");
        terminal.run("%s", asMender).wasBadInput("SELECT and INSERT on granary_entries");
        postgres.query("partial", "GRANT SELECT ON granary_entries TO mender");
        terminal.run("%s", asMender).wasBadInput("SELECT and DELETE on granary_entries");
        postgres.query("partial", "GRANT SELECT, DELETE ON granary_entries TO mender");
        terminal.run("%s", asMender).done();
        assertThat(postgres.query("partial", "SELECT amount FROM granary_entries"))
                .as("what nobody had checked is replaced")
                .containsExactly("1");
    }

    @Test
    void entriesThatAreLostBelowTheCursorAreFetchedAgain() throws SQLException {
        postgres.query("postgres", "CREATE DATABASE holes");
        String catchUp = "follow " + postgres.url("holes") + " --member 16 --catch-up";
        gateway.signed(BULK + "?wait=120", bulk(5, _ -> transfer(15, 16, "1"))).ok();
        terminal.run("balance 16").done();
        terminal.run("%s", catchUp).done();

        for (String lost : List.of("sequence >= 3", "sequence = 2", "sequence = 0", "true")) {
            postgres.query("holes", "DELETE FROM granary_entries WHERE " + lost);
            terminal.run("%s", catchUp).done();

            assertThat(postgres.query("holes", CURSOR_IF_WHOLE)).as(lost).containsExactly("5");
        }
    }

    /** A restore makes the grants last. The trigger stands for a pooler, which keeps no named statement. */
    @Test
    void aRunningFollowerWaitsForItsGrantsAndNamesNoStatement() throws Exception {
        postgres.query("postgres", "CREATE DATABASE granted");
        String follow = "follow " + postgres.url("granted") + " --member 17";
        String grant = "GRANT ALL ON granary_feeds, granary_entries TO guest";
        terminal.run("%s --catch-up", follow).done();
        postgres.query("granted", """
            CREATE TABLE pages (named bigint);
            CREATE FUNCTION note() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql
                AS 'BEGIN INSERT INTO pages SELECT count(*) FROM pg_prepared_statements; RETURN NULL; END';
            CREATE TRIGGER note AFTER UPDATE ON granary_feeds FOR EACH ROW EXECUTE FUNCTION note();
            CREATE ROLE guest LOGIN;
            """ + grant);
        Process follower = terminal.start(follow.replace("user=granary", "user=guest"));
        try {
            awaitRow(follower, "SELECT 1 FROM pages OFFSET 6");
            assertThat(postgres.query("granted", "SELECT max(named) FROM pages"))
                    .containsExactly("0");

            String session = postgres.query("granted", "SELECT pid FROM pg_stat_activity WHERE usename = 'guest'")
                    .getFirst();
            postgres.query("granted", "REVOKE ALL ON granary_feeds, granary_entries FROM guest");
            awaitRow(follower, "SELECT 1 WHERE %s NOT IN (SELECT pid FROM pg_stat_activity)".formatted(session));
            postgres.query("granted", "DELETE FROM pages; " + grant);
            awaitRow(follower, "SELECT 1 FROM pages");
        } finally {
            follower.destroyForcibly();
        }
    }

    private void awaitRow(Process follower, String query) throws SQLException {
        while (postgres.query("granted", query).isEmpty()) {
            assertThat(follower.isAlive()).as("the follower runs").isTrue();
            pause();
        }
    }

    /** B2452. The edits stand for what seals that the handover rules out have left in the tables. */
    @Test
    void aRunningFollowerComparesItsTableWithTheLedgerInEachEpoch() throws Exception {
        postgres.query("postgres", "CREATE DATABASE epochs");
        String follow = "follow " + postgres.url("epochs") + " --member 20";
        gateway.signed(TRANSFERS, transfer(19, 20, "1")).ok();
        terminal.run("%s --catch-up", follow).done();
        postgres.query("epochs", "UPDATE granary_feeds SET height = 1e12, complete_until = now() + interval '1 year'");
        terminal.run("%s --catch-up", follow).done();
        assertThat(postgres.query(
                        "epochs",
                        "SELECT height < 1e12 AND complete_until < now() + interval '1 day' FROM granary_feeds"))
                .containsExactly("t");

        String until = "SELECT complete_until::text FROM granary_feeds";
        List<String> before = postgres.query("epochs", until);
        Process follower = terminal.start(follow);
        try {
            while (follower.isAlive() && postgres.query("epochs", until).equals(before)) {
                pause();
            }
            postgres.query("epochs", "UPDATE granary_entries SET body_hash = sha256(body_hash)");
            terminal.offline("amend --rekey-member 21").done();

            assertThat(follower.waitFor(Duration.ofSeconds(90)))
                    .as("the follower has ended")
                    .isTrue();
            assertThat(follower.exitValue()).isEqualTo(ExitCode.BAD_INPUT);
            assertThat(postgres.query("epochs", "SELECT complete_until = 'epoch' FROM granary_feeds"))
                    .containsExactly("t");
        } finally {
            follower.destroyForcibly();
        }
    }

    /** B2267. */
    @Test
    void aFollowerWhoseKeyWasReplacedEndsSoThatItIsStartedWithTheNewOne() throws Exception {
        postgres.query("postgres", "CREATE DATABASE rekeyed");
        String follow = "follow " + postgres.url("rekeyed") + " --member 18";
        Process follower = terminal.start(follow + " --timeout 2");
        try {
            while (postgres.query("rekeyed", "SELECT 1 FROM pg_class WHERE relname = 'granary_feeds'")
                    .isEmpty()) {
                assertThat(follower.isAlive()).as("the follower runs").isTrue();
                pause();
            }
            terminal.offline("amend --rekey-member 18").done();

            assertThat(follower.waitFor(Duration.ofSeconds(90)))
                    .as("the follower has ended")
                    .isTrue();
            assertThat(follower.exitValue()).isEqualTo(ExitCode.BAD_INPUT);
        } finally {
            follower.destroyForcibly();
        }
        terminal.run("%s --catch-up", follow).done();
    }

    /** B2544. */
    @Test
    void aClientWhoseKeyWasReplacedSaysSo() {
        try (var runtime = new ClientRuntime(1);
                var client = GranaryClient.connect(
                        runtime, DirectorySource.of(network.directory()), 17, network.clientKey(17))) {
            client.book(17, Duration.ofSeconds(90)).join();
            assertThat(client.obstacle()).isEmpty();

            terminal.offline("amend --rekey-member 17").done();

            Instant deadline = Instant.now().plusSeconds(60);
            while (client.obstacle().isEmpty() && Instant.now().isBefore(deadline)) {
                pause();
            }
            assertThat(client.book(17, Duration.ofSeconds(1)))
                    .failsWithin(Duration.ofSeconds(60))
                    .withThrowableThat()
                    .withMessageContaining("refuse this client's key");
        }
    }

    /** B2541. The edit stands for a restored backup, whose last entries a recovery has given up. */
    @Test
    void aRunningFollowerComparesItsTableWithTheLedgerOnceItsCursorHasMoved() throws Exception {
        postgres.query("postgres", "CREATE DATABASE moved");
        String follow = "follow " + postgres.url("moved") + " --member 24";
        gateway.signed(TRANSFERS, transfer(23, 24, "1")).ok();
        terminal.run("%s --catch-up", follow).done();
        gateway.signed(TRANSFERS, transfer(23, 24, "1")).ok();
        Process follower = terminal.start(follow);
        try {
            while (follower.isAlive()
                    && postgres.query("moved", "SELECT 1 FROM granary_entries WHERE sequence = 1")
                            .isEmpty()) {
                pause();
            }
            postgres.query("moved", """
                    UPDATE granary_feeds SET next_sequence = 1; DELETE FROM granary_entries WHERE sequence > 0;
                    UPDATE granary_entries SET body_hash = sha256(body_hash)""");

            assertThat(follower.waitFor(Duration.ofSeconds(90)))
                    .as("the follower has ended")
                    .isTrue();
            assertThat(follower.exitValue()).isEqualTo(ExitCode.BAD_INPUT);
        } finally {
            follower.destroyForcibly();
        }
    }

    /** B2641. The trigger makes the job lose every race, as one that is further from the database does on a busy feed. */
    @Test
    void catchingUpEndsOnceAnotherFollowerHasStoredEverything() throws Exception {
        postgres.query("postgres", "CREATE DATABASE raced");
        String follow = "follow " + postgres.url("raced") + " --member 26";
        terminal.run("%s --catch-up", follow).done();
        postgres.query("raced", """
            CREATE ROLE loser LOGIN;
            GRANT ALL ON granary_feeds, granary_entries TO loser;
            CREATE FUNCTION lose() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
            CREATE TRIGGER lose BEFORE UPDATE ON granary_feeds FOR EACH ROW WHEN (current_user = 'loser') EXECUTE FUNCTION lose()
            """);
        gateway.signed(TRANSFERS, transfer(25, 26, "1")).ok();
        Process job = terminal.start(follow.replace("user=granary", "user=loser") + " --catch-up --timeout 120");
        Process follower = terminal.start(follow);
        try {
            assertThat(job.waitFor(TIMEOUT)).as("the job has ended").isTrue();
            assertThat(job.exitValue()).isEqualTo(ExitCode.DONE);
            assertThat(postgres.query("raced", CURSOR_IF_WHOLE)).containsExactly("1");
        } finally {
            job.destroyForcibly();
            follower.destroyForcibly();
        }
    }

    /** B2643. The policy hides the last entry once, as if it had been lost and another follower had stored it again. */
    @Test
    void anEntryThatIsMissingForAMomentIsNotTakenForAnotherLedgers() throws SQLException {
        postgres.query("postgres", "CREATE DATABASE refilled");
        String catchUp = "follow " + postgres.url("refilled") + " --member 28 --catch-up";
        gateway.signed(TRANSFERS, transfer(27, 28, "1")).ok();
        terminal.run("%s", catchUp).done();
        postgres.query("refilled", """
            CREATE ROLE second LOGIN;
            CREATE SEQUENCE looks;
            GRANT ALL ON granary_feeds, granary_entries, looks TO second;
            ALTER TABLE granary_entries ENABLE ROW LEVEL SECURITY;
            CREATE POLICY once ON granary_entries
                USING (CASE WHEN current_query() LIKE 'SELECT%body_hash%' THEN nextval('looks') > 1 ELSE true END)
            """);

        terminal.run("%s", catchUp.replace("user=granary", "user=second")).done();

        assertThat(postgres.query("refilled", "SELECT last_value > 1 FROM looks"))
                .as("it has looked again")
                .containsExactly("t");
    }

    /** B2647. The triggers make the job lose its first race, and then take its grants away, as a restore does. */
    @Test
    void aFollowerThatHasWonNoRaceTakesARestoreForAnOutage() throws SQLException {
        postgres.query("postgres", "CREATE DATABASE outrun");
        String catchUp = "follow " + postgres.url("outrun") + " --member 33 --catch-up";
        terminal.run("%s", catchUp).done();
        postgres.query("outrun", """
            CREATE ROLE slow LOGIN;
            GRANT ALL ON granary_feeds, granary_entries TO slow;
            CREATE FUNCTION lose() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
            CREATE TRIGGER lose BEFORE UPDATE ON granary_feeds FOR EACH ROW EXECUTE FUNCTION lose();
            CREATE FUNCTION restore() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql
                AS 'BEGIN REVOKE ALL ON granary_feeds, granary_entries FROM slow; RETURN NULL; END';
            CREATE TRIGGER restore AFTER INSERT ON granary_entries FOR EACH STATEMENT EXECUTE FUNCTION restore()
            """);
        gateway.signed(TRANSFERS, transfer(32, 33, "1")).ok();
        String asSlow = catchUp.replace("user=granary", "user=slow");

        terminal.run("%s", asSlow).wasStoppedInDoubt("permission denied");

        terminal.run("%s", asSlow).wasBadInput("The role needs");
    }

    @Test
    void mistakesAreToldFromOutages() throws SQLException {
        postgres.query("postgres", "CREATE DATABASE forms");
        String own = postgres.url("forms").replace("?user=granary", "").replace("postgresql://", "postgres://granary@");
        String catchUp = "follow %s --member 14 --catch-up";

        terminal.run(catchUp, own).done();
        terminal.run(catchUp, own + "?sslmode=require").wasBadInput("does not support SSL");
        terminal.run(catchUp, own + "?connect_timeout=soon").wasBadInput("connectTimeout");
        assertThat(terminal.run(catchUp, "twice " + own + "?password=hidden").err())
                .contains("Unmatched")
                .doesNotContain("hidden");

        postgres.query("postgres", "ALTER DATABASE forms ALLOW_CONNECTIONS false");
        terminal.run(catchUp, own).json(ExitCode.UNKNOWN);
    }

    /** B2709. */
    @Test
    void aStatementThatWaitsTooLongLeavesNoSessionBehind() throws SQLException {
        postgres.query("postgres", "CREATE DATABASE locked");
        String catchUp = "follow " + postgres.url("locked") + "%s --member 14 --catch-up";
        terminal.run(catchUp, "").done();

        try (Connection job = DriverManager.getConnection("jdbc:" + postgres.url("locked"));
                Statement statement = job.createStatement()) {
            statement.execute("BEGIN; LOCK granary_entries");

            terminal.run(catchUp, "&socketTimeout=8").json(ExitCode.UNKNOWN);

            assertThat(postgres.query("postgres", "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock'"))
                    .isEmpty();
        }
    }

    /** B2710. The standby is down. */
    @Test
    void aMistakeAtOneHostIsNotHiddenByAnOutageOfAnother() {
        String url = postgres.url("missing").replace("/missing", ",127.0.0.1:1/missing");

        terminal.run("follow %s --member 14 --catch-up", url).wasBadInput("does not exist");
    }

    /** The rows of all the queries in docs/sql.md, with psql's variables filled in. */
    private List<String> reconcile(Instant from, Instant to) throws IOException, SQLException {
        String queries = Files.readString(Path.of(System.getProperty("granary.root"), "docs/sql.md"))
                .replaceFirst("(?s).*?```sql(.*?);\\s*```.*", "$1")
                .replace(":member", "7")
                .replace(":'from'", "'" + from + "'")
                .replace(":'to'", "'" + to + "'");
        var rows = new ArrayList<String>();
        for (String query : queries.split(";", -1)) {
            rows.addAll(postgres.query("daily", "SELECT found::text FROM (" + query + ") AS found"));
        }
        return rows;
    }

    private void awaitProgress(List<Process> followers) {
        for (long before = cursor(followers); cursor(followers) <= before; ) {
            pause();
        }
    }

    private long cursor(List<Process> followers) {
        assertThat(followers).allMatch(Process::isAlive);
        try {
            long cursor = postgres.query("kills", CURSOR_IF_WHOLE).stream()
                    .mapToLong(Long::parseLong)
                    .sum();
            assertThat(cursor).as("the entries are those below the cursor").isNotNegative();
            return cursor;
        } catch (SQLException e) {
            assertThat(e.getMessage()).contains("does not exist");
            return 0;
        }
    }

    /** As the gateway gives it. */
    private List<String> feedOf(int member) {
        var rows = new ArrayList<String>();
        for (boolean more = true; more; ) {
            JsonNode page = gateway.get("/v1/members/" + member + "/entries?cursor=" + rows.size())
                    .ok();
            page.get("entries")
                    .forEach(entry -> rows.add(Stream.concat(
                                    COLUMNS.stream()
                                            .filter(entry::hasNonNull)
                                            .map(name -> entry.get(name).asString()),
                                    Stream.of(""
                                            + Instant.parse(entry.get("time").asString())
                                                    .toEpochMilli()))
                            .collect(Collectors.joining("|"))));
            more = page.get("more").asBoolean();
        }
        return rows;
    }

    private static void pause() {
        LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
}

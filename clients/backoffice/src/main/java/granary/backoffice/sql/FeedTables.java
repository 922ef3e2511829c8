package granary.backoffice.sql;

import granary.backoffice.sql.FeedRows.Row;
import granary.client.trade.Amounts;
import granary.protocol.genesis.Genesis;
import granary.protocol.state.Entry;
import granary.runtime.SetupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;

/** Reads and writes one member's rows in the PostgreSQL feed tables, over one connection. */
final class FeedTables implements AutoCloseable {
    /**
     * The socket times out because a server that has lost power sends nothing. No statement here takes nearly so long,
     * and a retry is safe.
     */
    private static final int SILENCE_SECONDS = 60;

    /** The SQLSTATE for a key that is missing. A restore adds a table's key after its rows. */
    static final String NO_KEY = "42P10";

    private static final String DUPLICATE = "23505";
    static final String NOT_PERMITTED = "42501";

    /** Counting this many takes some milliseconds. */
    private static final int CHECKED_AT_ONCE = 20_000;

    private static final String REWIND = resource("rewind.sql");
    private static final String TRIM = resource("trim.sql");
    private static final String APPEND = resource("append.sql");

    /** The columns are in the order of the arrays in {@link #APPEND}. */
    private static final List<Function<Row, @Nullable Object>> COLUMNS = List.of(
            row -> row.entry().sequence(),
            row -> Instant.ofEpochMilli(row.entry().timeMillis()),
            row -> row.entry().account(),
            row -> row.entry().kind(),
            row -> row.entry().counterparty() == Entry.NOBODY
                    ? null
                    : row.entry().counterparty(),
            Row::asset,
            row -> Amounts.format(row.entry().amount(), row.scale()),
            row -> Amounts.format(row.entry().heldAmount(), row.scale()),
            row -> Amounts.format(row.entry().balance(), row.scale()),
            row -> Amounts.format(row.entry().held(), row.scale()),
            row -> row.entry().reference(),
            row -> row.entry().height(),
            row -> row.entry().transaction().origin(),
            row -> row.entry().transaction().id(),
            row -> "\\x" + row.entry().transaction().bodyHash(),
            row -> row.entry().step());

    /** What a member's row says of the table: until when it is complete, and at which height the ledger shows all of it. */
    record Completeness(long untilMillis, long height) {}

    /** What tells an entry from one with the same number in another chain. */
    record Fingerprint(long height, Instant time, String bodyHash) {
        static Fingerprint of(Entry entry) {
            return new Fingerprint(
                    entry.height(),
                    Instant.ofEpochMilli(entry.timeMillis()),
                    entry.transaction().bodyHash().toString());
        }
    }

    private final Connection connection;
    private final String network;
    private final int member;
    private long nextToCheck;

    /** Connects to the database. Settings in the URL override those made here. */
    FeedTables(DatabaseUrl url, Genesis genesis, int member) throws SQLException {
        var settings = new Properties();
        PGProperty.APPLICATION_NAME.set(settings, "granary follow");
        PGProperty.SOCKET_TIMEOUT.set(settings, SILENCE_SECONDS);
        // Hanging up would leave the statement and its session waiting at the server, so it is cancelled before that.
        PGProperty.QUERY_TIMEOUT.set(settings, PGProperty.SOCKET_TIMEOUT.getInt(url.settings(settings)) * 3 / 4);
        // Behind a pooler in transaction mode, a statement's name may be unknown to the next server connection, or
        // taken.
        PGProperty.PREPARE_THRESHOLD.set(settings, 0);
        connection = url.connect(settings);
        network = genesis.network().toString();
        this.member = member;
    }

    /**
     * Creates the tables and the member's cursor if they are missing. If the tables exist, the role needs no CREATE
     * privilege. Tables that a restore has not finished are left alone.
     */
    void prepare() throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet found = statement.executeQuery("""
                    SELECT current_setting('server_encoding'), count(oid), count(indexrelid)
                    FROM pg_class LEFT JOIN pg_index ON indrelid = oid AND indisprimary
                    WHERE oid IN (to_regclass('granary_feeds'), to_regclass('granary_entries'))
                    """)) {
            found.next();
            if (!found.getString(1).equals("UTF8")) {
                throw new SetupException("the database's encoding must be UTF8, or one reference could stop the feed");
            }
            if (found.getInt(2) == 0) {
                // These run as one transaction, and the lock makes followers that start together take turns.
                statement.execute("SELECT pg_advisory_xact_lock(hashtext('granary_feeds'));" + resource("tables.sql"));
            } else if (found.getInt(3) < 2) {
                throw unfinished();
            }
        }
        // Naming the key makes this fail if a restore has begun since.
        try (PreparedStatement insert = connection.prepareStatement(
                "INSERT INTO granary_feeds (member, network) VALUES (?, ?) ON CONFLICT (member) DO NOTHING")) {
            insert.setInt(1, member);
            insert.setString(2, network);
            insert.executeUpdate();
        }
    }

    /** Returns the number of the first entry that the table lacks. */
    long cursor() throws SQLException {
        try (PreparedStatement query =
                connection.prepareStatement("SELECT next_sequence, network FROM granary_feeds WHERE member = ?")) {
            query.setInt(1, member);
            try (ResultSet found = query.executeQuery()) {
                if (!found.next()) {
                    throw unfinished();
                }
                if (!found.getString(2).equals(network)) {
                    throw new SetupException(
                            "the database has the feed of member %d of another network".formatted(member));
                }
                return found.getLong(1);
            }
        }
    }

    Completeness completeness() throws SQLException {
        try (PreparedStatement query =
                connection.prepareStatement("SELECT complete_until, height FROM granary_feeds WHERE member = ?")) {
            query.setInt(1, member);
            try (ResultSet found = query.executeQuery()) {
                if (!found.next()) {
                    throw unfinished();
                }
                return new Completeness(
                        found.getObject(1, OffsetDateTime.class).toInstant().toEpochMilli(), found.getLong(2));
            }
        }
    }

    /** Takes back what the row claims beyond what is proven, unless another follower has stored a later page meanwhile. */
    void lower(Completeness claimed, Completeness proven) throws SQLException {
        if (claimed.untilMillis() <= proven.untilMillis() && claimed.height() <= proven.height()) {
            return;
        }
        try (PreparedStatement update = connection.prepareStatement("""
            UPDATE granary_feeds SET complete_until = least(complete_until, ?), height = least(height, ?)
            WHERE member = ? AND network = ? AND height = ?
            """)) {
            update.setObject(1, Instant.ofEpochMilli(proven.untilMillis()).atOffset(ZoneOffset.UTC));
            update.setLong(2, proven.height());
            update.setInt(3, member);
            update.setString(4, network);
            update.setLong(5, claimed.height());
            update.executeUpdate();
        }
    }

    /** Moves the cursor back to the first entry that the table has lost, if there is one. */
    void checkAll() throws SQLException {
        long cursor = cursor();
        long first = 0;
        while (first < cursor && !rewind(first, CHECKED_AT_ONCE)) {
            first += CHECKED_AT_ONCE;
        }
    }

    /** Does the same if the last entry is lost, as after the entries alone were emptied or restored. */
    void checkLast() throws SQLException {
        if (rewind(Math.max(0, cursor() - 1), 1)) {
            checkAll();
        }
    }

    /** Does the same if one of the next few entries is lost. Repeated calls go round the table. */
    void checkSome(long cursor) throws SQLException {
        nextToCheck = nextToCheck + CHECKED_AT_ONCE < cursor ? nextToCheck + CHECKED_AT_ONCE : 0;
        if (rewind(nextToCheck, CHECKED_AT_ONCE)) {
            checkAll();
        }
    }

    /** Returns nothing if that entry is missing, or is not below the cursor. */
    Optional<Fingerprint> fingerprintAt(long sequence) throws SQLException {
        try (PreparedStatement query = connection.prepareStatement("""
            SELECT entry.height, time, encode(body_hash, 'hex') FROM granary_feeds JOIN granary_entries AS entry USING (member)
            WHERE member = ? AND sequence = ? AND sequence < next_sequence
            """)) {
            query.setInt(1, member);
            query.setLong(2, sequence);
            try (ResultSet found = query.executeQuery()) {
                return found.next()
                        ? Optional.of(new Fingerprint(
                                found.getLong(1),
                                found.getObject(2, OffsetDateTime.class).toInstant(),
                                found.getString(3)))
                        : Optional.empty();
            }
        }
    }

    private boolean rewind(long first, int count) throws SQLException {
        try (PreparedStatement rewind = connection.prepareStatement(REWIND)) {
            rewind.setLong(1, first);
            rewind.setLong(2, first + count);
            rewind.setInt(3, member);
            rewind.setString(4, network);
            return rewind.executeUpdate() > 0;
        }
    }

    /**
     * Returns false, and adds nothing, unless the cursor is at the page's first entry, and the table has the one before it
     * and nothing beyond it. Whatever it has there is deleted.
     */
    boolean append(FeedRows page) throws SQLException {
        try {
            return appendAtCursor(page);
        } catch (SQLException e) {
            if (!DUPLICATE.equals(e.getSQLState())) {
                throw e;
            }
            // With nothing to delete, either another follower has just done it, or a key of the user's own objects.
            return deleteBeyondCursor() == 0 && appendAtCursor(page);
        }
    }

    private int deleteBeyondCursor() throws SQLException {
        try (PreparedStatement trim = connection.prepareStatement(TRIM)) {
            trim.setInt(1, member);
            trim.setString(2, network);
            return trim.executeUpdate();
        } catch (SQLException e) {
            if (NOT_PERMITTED.equals(e.getSQLState())) {
                throw new SetupException(
                        "granary_entries has entries beyond the cursor, as after a restore without granary_feeds. Grant this"
                                + " role SELECT and DELETE on granary_entries, and it will replace them",
                        e);
            }
            throw e;
        }
    }

    private boolean appendAtCursor(FeedRows page) throws SQLException {
        try (PreparedStatement append = connection.prepareStatement(APPEND)) {
            int parameter = 1;
            append.setLong(parameter++, page.nextCursor());
            append.setObject(
                    parameter++,
                    Instant.ofEpochMilli(page.completeUntilMillis()).atOffset(ZoneOffset.UTC));
            append.setLong(parameter++, page.height());
            append.setInt(parameter++, member);
            append.setString(parameter++, network);
            append.setLong(parameter++, page.cursor());
            for (Function<Row, @Nullable Object> column : COLUMNS) {
                Object[] values = page.rows().stream()
                        .map(row -> Objects.toString(column.apply(row), null))
                        .toArray(String[]::new);
                append.setArray(parameter++, connection.createArrayOf("text", values));
            }
            try (ResultSet moved = append.executeQuery()) {
                return moved.next() && moved.getInt(1) == 1;
            }
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    private static SQLException unfinished() {
        return new SQLException("a table, its primary key or the cursor is missing, as during a restore", NO_KEY);
    }

    private static String resource(String name) {
        try (var in = Objects.requireNonNull(FeedTables.class.getResourceAsStream(name))) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

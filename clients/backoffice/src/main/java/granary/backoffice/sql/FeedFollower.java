package granary.backoffice.sql;

import granary.backoffice.sql.FeedTables.Fingerprint;
import granary.client.GranaryClient;
import granary.client.trade.TradeException;
import granary.protocol.genesis.Genesis;
import granary.protocol.statement.FeedPage;
import granary.runtime.SetupException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;

/** Copies a member's verified feed into PostgreSQL, resuming from the cursor in the database. It is not thread-safe. */
public final class FeedFollower {
    private static final int PAGES_AHEAD = 4;

    private final Genesis genesis;
    private final GranaryClient client;
    private final Duration timeout;
    private final int member;
    private final DatabaseUrl url;
    private FeedReader reader;

    /** The epoch in which the table was last compared with the ledger, and in which the reader has learnt all that it knows. */
    private long epoch;

    /** Once a write has been permitted, even one that lost a race, or an unfinished table seen, a missing grant or database is no mistake in the URL. */
    private boolean mayBeRestoring;

    /**
     * The table's position in the feed.
     *
     * @param cursor how many entries the table has
     * @param total how many the feed had when last asked
     */
    public record Position(long cursor, long total, long completeUntilMillis) {}

    /** Where the table stood when it was compared with the ledger, and the ledger's time then. */
    private record Comparison(Position position, long ledgerMillis) {}

    /** Decides after each page that this follower or another has stored whether to go on. An idle feed yields an empty page about once a second. */
    public interface Observer {
        boolean shouldGoOn(Position position);
    }

    /**
     * Thrown when the database or the ledger could not be reached. The table is intact, and following again is safe.
     */
    public static final class OutageException extends Exception {
        private static final long serialVersionUID = 1L;

        OutageException(String problem, Throwable cause) {
            super(problem, cause);
        }
    }

    /** The timeout is for each read of the ledger. */
    public FeedFollower(Genesis genesis, GranaryClient client, int member, DatabaseUrl url, Duration timeout) {
        this.genesis = genesis;
        this.client = client;
        this.timeout = timeout;
        this.member = member;
        this.url = url;
        epoch = client.epoch().number();
        reader = new FeedReader(genesis, client, member, timeout);
    }

    /**
     * Copies pages until the observer stops it. Throws a {@link SetupException} for an error that a retry cannot cure.
     */
    public void follow(Observer observer) throws OutageException {
        try (var tables = new FeedTables(url, genesis, member)) {
            tables.prepare();
            tables.checkAll();
            long beganMillis = requireSameHistory(tables).ledgerMillis();
            // This repeats when the cursor has been moved, entries have been lost or deleted, or an epoch has begun.
            while (!copyFrom(tables.cursor(), tables, observer)) {
                tables.prepare();
                tables.checkLast();
                Position position = requireSameHistory(tables).position();
                // Another follower may win every race, and what it has stored counts as much.
                if (position.completeUntilMillis() >= beganMillis && !observer.shouldGoOn(position)) {
                    return;
                }
            }
        } catch (SQLException e) {
            mayBeRestoring |= FeedTables.NO_KEY.equals(e.getSQLState());
            if (SqlFailures.passes(e) || (mayBeRestoring && SqlFailures.passesInARestore(e))) {
                throw new OutageException("the database is out of reach: " + SqlFailures.inWords(e), e);
            }
            String advice = FeedTables.NOT_PERMITTED.equals(e.getSQLState())
                    ? ". The role needs SELECT, INSERT and UPDATE on granary_feeds, and SELECT and INSERT on granary_entries"
                    : "";
            throw new SetupException("cannot use the database: " + SqlFailures.inWords(e) + advice, e);
        } catch (CompletionException e) {
            if (e.getCause() instanceof TimeoutException || e.getCause() instanceof TradeException) {
                throw new OutageException("no executor with an index of those entries answered in time", e);
            }
            throw e;
        }
    }

    /**
     * Only the last entry shows whether the table was filled from this chain. A copy of a ledger has the same network, and a
     * handover may have ruled out seals of the epoch before.
     */
    private Comparison requireSameHistory(FeedTables tables) throws SQLException {
        if (epoch != client.epoch().number()) {
            epoch = client.epoch().number();
            reader = new FeedReader(genesis, client, member, timeout);
        }
        while (true) {
            long cursor = tables.cursor();
            FeedTables.Completeness claimed = tables.completeness();
            var _ = client.raiseFloorToPresent(timeout).join();
            FeedPage page = client.feed(member, Math.max(0, cursor - 1), Duration.ZERO, timeout)
                    .join();
            if (cursor > 0) {
                Optional<Fingerprint> stored = tables.fingerprintAt(cursor - 1);
                if (stored.isEmpty()) {
                    // The table has lost entries meanwhile, which says nothing of where they came from.
                    tables.prepare();
                    tables.checkLast();
                    continue;
                }
                if (!stored.equals(page.entries().stream().findFirst().map(Fingerprint::of))) {
                    tables.lower(claimed, new FeedTables.Completeness(0, claimed.height()));
                    throw new SetupException(
                            ("entry %d of member %d in the database is not this ledger's, and may be from a copy of it, or from blocks that a recovery gave up."
                                            + " Use another database, or delete the member's rows from both tables")
                                    .formatted(cursor - 1, member));
                }
            }
            long ledgerMillis = page.seal().timeMillis();
            tables.lower(
                    claimed,
                    new FeedTables.Completeness(ledgerMillis, page.seal().height()));
            return new Comparison(
                    new Position(cursor, page.total(), Math.min(claimed.untilMillis(), ledgerMillis)), ledgerMillis);
        }
    }

    /**
     * Copies pages from this cursor on. Every page but the last is full, so the pages that are known to exist can be
     * prefetched.
     *
     * @return true once the observer has ended it, and false if an epoch has begun or the table's cursor was not where a page began
     */
    private boolean copyFrom(long cursor, FeedTables tables, Observer observer) throws SQLException {
        Deque<CompletableFuture<FeedRows>> ahead = new ArrayDeque<>();
        ahead.add(request(cursor));
        while (true) {
            FeedRows page = ahead.remove().join();
            long next = page.nextCursor() + (long) ahead.size() * FeedPage.FULL;
            for (;
                    ahead.isEmpty() || (ahead.size() < PAGES_AHEAD && next + FeedPage.FULL <= page.total());
                    next += FeedPage.FULL) {
                ahead.add(request(next));
            }
            if (epoch != client.epoch().number()) {
                return false;
            }
            boolean stored = tables.append(page);
            mayBeRestoring = true;
            if (!stored) {
                return false;
            }
            if (!observer.shouldGoOn(new Position(page.nextCursor(), page.total(), page.completeUntilMillis()))) {
                return true;
            }
            if (page.nextCursor() == page.total()) {
                tables.checkSome(page.nextCursor());
            }
        }
    }

    private CompletableFuture<FeedRows> request(long cursor) {
        return CompletableFuture.supplyAsync(() -> reader.page(cursor), Thread::startVirtualThread);
    }
}

package granary.cli.prove;

import granary.backoffice.sql.DatabaseUrl;
import granary.backoffice.sql.FeedFollower;
import granary.backoffice.sql.FeedFollower.OutageException;
import granary.backoffice.sql.FeedFollower.Position;
import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.cli.folder.MemberOption;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TimeoutOption;
import granary.client.trade.TradeException;
import granary.custody.KeyLockedException;
import granary.runtime.SetupException;
import granary.runtime.monitor.StandardError;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code follow} command keeps a copy of a member's verified feed in PostgreSQL. */
@Command(
        name = "follow",
        description = "Keep a member's proven entries in PostgreSQL, with no gap and no repeat.",
        footer = {
            "",
            "  granary follow 'postgresql://granary@db.example.org/ledger?sslrootcert=ca.pem'",
            "",
            "The password goes in ~/.pgpass, or the file that PGPASSFILE names. It makes the tables",
            "granary_entries and granary_feeds, goes on from where they end, and outlasts any outage.",
            "See docs/sql.md."
        })
public final class FollowCommand extends BaseCommand implements Callable<Integer> {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    @Parameters(paramLabel = "DATABASE", description = "Its URL.")
    String database;

    @Mixin
    MemberOption memberOption;

    // Gains a run that ends. Off because a follower should keep the tables current, which it did to within 0.25 s at
    // 16,000 transfers a second. Turn it on in a scheduled job. The gain was not measured. See journal/sql-feed.md.
    @Option(
            names = "--catch-up",
            description = "End once the tables have all that the ledger has now, or at the first outage.")
    boolean catchUp;

    @Mixin
    TimeoutOption timeout;

    /** The last progress message, which is not repeated. */
    private String news = "";

    @Override
    public Integer call() throws InterruptedException {
        StandardError.detach();
        var url = new DatabaseUrl(database);
        try (LedgerAccess ledger = LedgerAccess.open(common.dir())) {
            int member = memberOption.orSelf(ledger);
            try (var session = new ClientSession(ledger, member)) {
                var follower = new FeedFollower(ledger.genesis(), session.client(), member, url, timeout.duration());
                while (true) {
                    try {
                        follower.follow(catchUp ? new CatchingUp(member) : _ -> say("Following the feed."));
                        session.remember(session.client().floor());
                        return ExitCode.DONE;
                    } catch (OutageException e) {
                        session.requireCurrentRelease();
                        if (session.client().isKeyRefused()) {
                            throw new SetupException(
                                    "the nodes refuse the key that this follower was started with. If a charter has replaced it, start it again with the present key",
                                    e);
                        }
                        if (catchUp) {
                            throw new TradeException(TradeException.Reason.UNANSWERED, String.valueOf(e.getMessage()));
                        }
                        say("Waiting, because " + e.getMessage());
                        Thread.sleep(PAUSE);
                    }
                }
            }
        } catch (KeyLockedException e) {
            common.progress("granary: " + e.getMessage());
            return ExitCode.KEY_LOCKED;
        }
    }

    private boolean say(String latest) {
        if (!latest.equals(news)) {
            common.progress(latest);
            news = latest;
        }
        return true;
    }

    /** Stops at the length that the feed had at the first page, since a busy feed might never be caught up with. */
    private final class CatchingUp implements FeedFollower.Observer {
        private final int member;
        private long goal = Long.MAX_VALUE;

        CatchingUp(int member) {
            this.member = member;
        }

        @Override
        public boolean shouldGoOn(Position position) {
            goal = Math.min(goal, position.total());
            if (position.cursor() < goal) {
                return true;
            }
            Instant until = Instant.ofEpochMilli(position.completeUntilMillis());
            var json = new LinkedHashMap<String, Object>();
            json.put("member", member);
            json.put("entries", position.cursor());
            json.put("complete_until", until.toString());
            common.print(
                    json,
                    "The database has %,d entries of member %d, and lacks none from before %s."
                            .formatted(position.cursor(), member, until));
            return false;
        }
    }
}

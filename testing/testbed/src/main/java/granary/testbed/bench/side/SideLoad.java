package granary.testbed.bench.side;

import granary.client.answer.Answer;
import granary.client.answer.WholeStateReading;
import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import granary.testbed.bench.drive.MemberClients;
import granary.testbed.bench.drive.ReceiptChecker;
import granary.testbed.bench.measure.RunClock;
import granary.testbed.model.ModelParameters;
import granary.testbed.trade.Market;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/** Keeps traders, feed readers and statement readers busy from time 0, and sees each transaction through to its outcome. */
public final class SideLoad {
    /** In the tally: transactions that never got an outcome, and feeds that never reached the end. */
    public static final List<String> SHORTFALLS = List.of("unknown", "feeds_behind");

    /** These manage the traders' accounts. Their feeds have every plain transfer too, so all 45 would be a load of its own. */
    private static final int FOLLOWED_MEMBERS = 3;

    /** During an outage traders wait, as people would. */
    private static final int MAX_UNDER_WAY = 512;

    private static final long FEED_PAUSE_MICROS = 200_000;
    private static final int LONGEST_PERIOD_MILLIS = 10_000;

    private final LocalNetwork network;
    private final MemberClients members;
    private final ReceiptChecker receiptChecker;
    private final RunClock clock;
    private final long startMillis;
    private final SideLog log;
    private final RecordedCalls calls;
    private final SharedTraders floor;
    private final List<MemberBook> books;
    private final Semaphore places = new Semaphore(MAX_UNDER_WAY);
    private final Set<TransactionKey> open = ConcurrentHashMap.newKeySet();
    private final List<Thread> followers = new ArrayList<>();
    private volatile boolean drawing = true;
    private volatile boolean pursuing = true;
    private volatile boolean ending;

    /** The start is a state that nothing has changed since. */
    public SideLoad(
            LocalNetwork network,
            MemberClients members,
            ReceiptChecker receiptChecker,
            RunClock clock,
            WholeStateReading start,
            Path out)
            throws IOException {
        this.network = network;
        this.members = members;
        this.receiptChecker = receiptChecker;
        this.clock = clock;
        startMillis = start.seal().timeMillis();
        books = start.records(MemberBook.class).toList();
        log = new SideLog(out, ModelParameters.of(network.epoch()), FOLLOWED_MEMBERS, startMillis);
        calls = new RecordedCalls(members, receiptChecker, clock, log);
        floor = new SharedTraders(
                network,
                FOLLOWED_MEMBERS,
                books.stream().mapToLong(MemberBook::highestAccount).max().orElse(0));
    }

    public void start(double perSecond) {
        var _ = spawn(() -> {
            for (long count = 1; drawing; count++) {
                act();
                clock.sleepUntil((long) (count * 1e6 / perSecond));
            }
        });
        if (network.plan().indexed()) {
            IntStream.range(0, FOLLOWED_MEMBERS).forEach(member -> followers.add(spawn(() -> follow(member))));
        }
    }

    public void stopDrawing() {
        drawing = false;
    }

    /** After this the side load changes nothing more, but for what it calls unknown, and for holds that expire. */
    public void awaitOutcomes(Duration timeout) {
        long deadlineMicros = clock.micros() + timeout.toMillis() * 1000;
        while (!places.tryAcquire(MAX_UNDER_WAY) && clock.micros() < deadlineMicros) {
            clock.sleepUntil(clock.micros() + FEED_PAUSE_MICROS);
        }
        pursuing = false;
    }

    /** Follows each feed to its end, closes the files, and returns how often each thing happened. */
    public SortedMap<String, Long> finish() throws IOException {
        ending = true;
        followers.forEach(SideLoad::join);
        log.count("unknown", open.size());
        log.count("feeds_behind", 0);
        log.close();
        return log.tally();
    }

    private void act() {
        floor.draw().forEach(transaction -> ifThereIsRoom(() -> trade(transaction)));
        int member = floor.below(FOLLOWED_MEMBERS);
        switch (floor.below(10)) {
            case 0 -> ifThereIsRoom(() -> read(anyMember(), new RecordKey.OfBook(member)));
            case 1 -> ifThereIsRoom(() -> read(anyMember(), new RecordKey.OfCatalogue(member)));
            case 2, 3 ->
                floor.anyAccount()
                        .ifPresent(account -> ifThereIsRoom(() -> read(anyMember(), new RecordKey.OfAccount(account))));
            case 4 -> {
                long founder = member + (long) NetworkPlan.MEMBERS * floor.below(4);
                ifThereIsRoom(() ->
                        askForStatement(anyMember(), founder < network.plan().accounts() ? founder : 0));
            }
            default -> {}
        }
    }

    private void trade(Transaction transaction) {
        int member = anyMember();
        open.add(transaction.key());
        log.trade(
                new SideLog.Call(member, clock.micros(), clock.micros()),
                transaction.body(),
                "unknown",
                Optional.empty());
        Answer answer = calls.submit(member, transaction);
        while (answer instanceof Answer.Unknown) {
            if (!pursuing) {
                return;
            }
            member = anyMember();
            answer = calls.submit(member, transaction);
        }
        open.remove(transaction.key());
        log.count(answer.toString(), 1);
        followUp(member, transaction, answer instanceof Answer.Settled);
    }

    private void followUp(int member, Transaction transaction, boolean settled) {
        List<RecordKey> subjects = Market.subjectsOf(transaction);
        subjects.forEach(key -> read(member, key));
        if (settled) {
            floor.settled(transaction);
            if (floor.below(4) == 0 && subjects.getLast() instanceof RecordKey.OfAccount(long account)) {
                askForStatement(member, account);
            }
        }
        switch (floor.below(6)) {
            case 0 -> calls.submit(anyMember(), transaction);
            case 1 -> calls.watch(anyMember(), transaction);
            default -> {}
        }
    }

    private void read(int member, RecordKey key) {
        calls.read(member, key).ifPresent(news -> floor.hear(key, news));
    }

    private void askForStatement(int member, long account) {
        if (network.plan().indexed()) {
            long fromMillis =
                    Math.max(startMillis + 1, System.currentTimeMillis() - floor.below(LONGEST_PERIOD_MILLIS));
            long toMillis = floor.below(2) == 0 ? Long.MAX_VALUE : fromMillis + floor.below(LONGEST_PERIOD_MILLIS);
            calls.statement(member, account, fromMillis, toMillis);
        }
    }

    private void follow(int member) {
        long cursor = books.stream()
                .filter(book -> book.member() == member)
                .mapToLong(MemberBook::entries)
                .sum();
        while (true) {
            boolean isLast = ending;
            Optional<FeedPage> page = calls.page(member, cursor);
            cursor = page.map(FeedPage::nextCursor).orElse(cursor);
            if (page.filter(FeedPage::hasMore).isPresent()) {
                continue;
            }
            if (isLast) {
                log.count("feeds_behind", page.isEmpty() ? 1 : 0);
                return;
            }
            clock.sleepUntil(clock.micros() + FEED_PAUSE_MICROS);
        }
    }

    private int anyMember() {
        return floor.below(members.share().members().size());
    }

    private void ifThereIsRoom(Runnable errand) {
        if (places.tryAcquire()) {
            var _ = spawn(() -> {
                try {
                    errand.run();
                } finally {
                    places.release();
                }
            });
        }
    }

    private Thread spawn(Runnable work) {
        return Thread.ofVirtual()
                .uncaughtExceptionHandler((_, failure) -> receiptChecker.report("the side load failed: " + failure))
                .start(work);
    }

    private static void join(Thread thread) {
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("the run was stopped", e);
        }
    }
}

package granary.testbed.sim.ledger;

import granary.client.answer.Answer;
import granary.client.answer.StatementAnswer;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Transaction;
import granary.testbed.model.ModelState;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.Violation;
import granary.testbed.sim.check.ReferenceExecution;
import granary.testbed.trade.Market;
import granary.testbed.trade.TraderKeys;
import granary.testbed.trade.Traders;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Simulates everything that members do except plain transfers, beside a {@link Workload}. Members trade, read what they
 * have changed, follow their feeds from a cursor, fetch the receipts of what they find there, and ask for statements.
 */
public final class TradeWorkload {
    /** Busy with plain transfers too, so that those meet rows that move, freeze and change keys. The last is the richest. */
    private static final List<Long> FOUNDERS =
            List.of(3L, 6L, 7L, 9L, 10L, 12L, 14L, 15L, 18L, 21L, TestGenesis.ACCOUNTS - 1L);

    private static final long HOARDER = 24;
    private static final long READ_MILLIS = 5_000;

    private final Simulation ledger;
    private final SimWorld world;
    private final RandomGenerator random;
    private final Workload workload;
    private final ModelState truth;
    private final Market market;
    private final Traders traders;
    private final long[] cursors = new long[TestGenesis.MEMBERS];

    public TradeWorkload(Simulation ledger, Workload workload) {
        this.ledger = ledger;
        this.workload = workload;
        world = ledger.world();
        random = world.random();
        truth = ledger.checkers().model().records();
        market = new Market(random, truth::latest, FOUNDERS);
        TestGenesis genesis = world.keys();
        var keys = new TraderKeys(
                market,
                random,
                IntStream.range(0, TestGenesis.MEMBERS)
                        .mapToObj(genesis::memberSigner)
                        .toList(),
                LongStream.range(0, 5)
                        .mapToObj(spare -> genesis.accountSigner(1_000_000 + 10 * spare))
                        .toList(),
                LongStream.range(0, TestGenesis.ACCOUNTS)
                        .mapToObj(genesis::accountSigner)
                        .toList());
        traders = new Traders(
                world.genesis(),
                () -> world.epoch().version(),
                market,
                keys,
                random,
                TestGenesis.MEMBERS,
                TestGenesis.ACCOUNTS);
    }

    /** They act about this often, for as long as the workload runs. */
    public TradeWorkload start(int meanGapMillis) {
        workload.repeat(meanGapMillis, this::act);
        return this;
    }

    public void hoardAssets() {
        traders.hoard(HOARDER, world.wallMillis()).forEach(transaction -> workload.send(transaction, _ -> {}));
    }

    /** Each member follows its feed as far as it goes now. If no index has some of it, an indexer must mend that. */
    public void finishFeeds() {
        for (int member = 0; member < cursors.length; member++) {
            int total = truth.entriesOfMember(member).size();
            long deadlineMillis = world.elapsedMillis() + world.deadlineMillis();
            while (cursors[member] < total) {
                Violation.unless(
                        world.elapsedMillis() < deadlineMillis, () -> "a feed is not served\n" + world.describeNodes());
                ledger.await(follow(member));
            }
        }
    }

    private void act() {
        int member = random.nextInt(TestGenesis.MEMBERS);
        switch (random.nextInt(10)) {
            case 0 -> {
                var _ = follow(member);
            }
            case 1 -> askForStatement(ledger.clients().get(member));
            case 2 ->
                read(
                        ledger.clients().get(member),
                        random.nextBoolean() ? new RecordKey.OfBook(member) : new RecordKey.OfCatalogue(member));
            default -> traders.draw(world.wallMillis()).forEach(this::send);
        }
    }

    private void send(Transaction transaction) {
        workload.send(transaction, client -> {
            Optional<ReferenceExecution.Place> place = ledger.checkers().model().placeOf(transaction.key());
            if (place.filter(found -> found.outcome() == Outcome.SETTLED).isPresent()) {
                market.settled(transaction);
            }
            if (random.nextInt(3) == 0) {
                List<RecordKey> subjects = Market.subjectsOf(transaction);
                read(client, subjects.get(random.nextInt(subjects.size())));
            }
        });
    }

    private void read(CheckedClient client, RecordKey key) {
        if (key instanceof RecordKey.OfAccount(long number)) {
            client.account(number, READ_MILLIS, reading -> count("account", reading.isPresent()));
        } else {
            client.lookup(key, READ_MILLIS, reading -> count("record", reading.isPresent()));
        }
    }

    private CompletableFuture<Boolean> follow(int member) {
        var done = new CompletableFuture<Boolean>();
        CheckedClient client = ledger.clients().get(member);
        long cursor = random.nextInt(8) == 0 ? random.nextLong(cursors[member] + 1) : cursors[member];
        client.feed(
                member,
                cursor,
                random.nextInt(2) * 1_000L,
                READ_MILLIS,
                answer -> world.after(0, () -> {
                    count("feed", answer.isPresent());
                    answer.ifPresent(page -> {
                        cursors[member] = Math.max(cursors[member], page.nextCursor());
                        if (page.size() > 0) {
                            fetchReceipt(client, page.entries().get(random.nextInt(page.size())));
                        }
                    });
                    done.complete(answer.isPresent());
                }));
        return done;
    }

    private void fetchReceipt(CheckedClient client, Entry entry) {
        workload.count("entry:" + entry.kind());
        client.outcome(
                entry.transaction(), READ_MILLIS, answer -> count("payee's receipt", answer instanceof Answer.Settled));
    }

    private void askForStatement(CheckedClient client) {
        long account = random.nextBoolean()
                ? random.nextInt(-1, 8)
                : market.anyAccount(_ -> true).orElseThrow().number();
        long fromMillis = random.nextInt(4) == 0 ? 0 : momentOf(account);
        long toMillis = random.nextInt(4) == 0 ? Long.MAX_VALUE : momentOf(account);
        client.statement(
                account,
                Math.min(fromMillis, toMillis),
                Math.max(fromMillis, toMillis),
                READ_MILLIS,
                answer -> count("statement", !(answer instanceof StatementAnswer.Unanswered)));
    }

    /** Often right beside an entry, where a period's edge matters. */
    private long momentOf(long account) {
        List<Entry> entries = truth.entriesOfAccount(account);
        return entries.isEmpty() || random.nextBoolean()
                ? world.wallMillis() + random.nextInt(-15_000, 1_000)
                : entries.get(random.nextInt(entries.size())).timeMillis() + random.nextInt(-1, 2);
    }

    private void count(String what, boolean answered) {
        workload.count(answered ? what : what + " unanswered");
    }
}

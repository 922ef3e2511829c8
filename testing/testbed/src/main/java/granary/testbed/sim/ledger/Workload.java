package granary.testbed.sim.ledger;

import granary.client.answer.Answer;
import granary.protocol.register.LeafRange;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Simulates members that send transactions. Each transaction is sent again until it has a proven outcome, and many are
 * sent yet again by another client: at once, later in their window, or after it has closed. Members read the accounts
 * that they have just used.
 */
public final class Workload {
    /** A caller that gives up and submits again would hide a transaction that its client has lost sight of. */
    private static final long FOR_EVER_MILLIS = 86_400_000;

    private final Simulation ledger;
    private final SimWorld world;
    private final RandomGenerator random;
    private final TransactionGenerator transactions;
    private final List<Transaction> concluded = new ArrayList<>();
    private final List<Transaction> open = new ArrayList<>();
    private final SortedMap<String, Long> tally = new TreeMap<>();
    private boolean running;

    public Workload(Simulation ledger) {
        this.ledger = ledger;
        world = ledger.world();
        random = world.random();
        transactions = new TransactionGenerator(world);
    }

    /** Members act at random, about this often, until {@link #stop}. */
    public Workload start(int meanGapMillis) {
        running = true;
        repeat(meanGapMillis, this::act);
        return this;
    }

    /** Members act this many more times within a fifth of a second. */
    public void rush(int actions) {
        for (int i = 0; i < actions; i++) {
            world.after(random.nextInt(200), this::act);
        }
    }

    public void stop() {
        running = false;
    }

    /** Stops, and waits until everything that was sent has a proven outcome. */
    public void finish() {
        stop();
        world.pollUntil(() -> "outcomes for " + open, open::isEmpty);
    }

    /** Sends again some of those that have an outcome. The checkers insist on the same one. */
    public void retryOld(int count) {
        for (int i = 0; i < count && !concluded.isEmpty(); i++) {
            pursue(concluded.get(random.nextInt(concluded.size())));
        }
    }

    /**
     * Acts as one client's callers do after an outage that outlasted their ids. They retry each expired id as soon as it
     * is answered, while slower executors' answers are still on their way, and then pay under a new id.
     */
    public void retryExpired() {
        CheckedClient client = anyClient();
        long windowMillis = world.genesis().timing().idWindowMillis();
        for (int callers = random.nextInt(2, 7); callers > 0; callers--) {
            insist(client, transactions.aged(windowMillis + random.nextLong(windowMillis)), random.nextInt(2, 6));
        }
    }

    /** The last of the retries is under a new id. */
    private void insist(CheckedClient client, Transaction transaction, int retries) {
        open.add(transaction);
        client.submit(
                transaction,
                FOR_EVER_MILLIS,
                answer -> world.after(random.nextInt(4), () -> {
                    open.remove(transaction);
                    count("insisted, " + answer);
                    if (answer instanceof Answer.Unknown) {
                        insist(client, transaction, retries);
                    } else if (retries > 0) {
                        insist(client, retries == 1 ? transactions.aged(0) : transaction, retries - 1);
                    }
                }));
    }

    /** How often each answer was given, and how many reads were answered. */
    public SortedMap<String, Long> tally() {
        return Collections.unmodifiableSortedMap(tally);
    }

    void count(String what) {
        tally.merge(what, 1L, Long::sum);
    }

    void repeat(int meanGapMillis, Runnable action) {
        // Bursts and lulls, since a busy ledger and an idle one take different paths.
        int longestMillis = random.nextInt(8) == 0 ? 9 * meanGapMillis : meanGapMillis;
        world.after(random.nextInt(longestMillis + 1), () -> {
            if (running) {
                action.run();
                repeat(meanGapMillis, action);
            }
        });
    }

    private void act() {
        switch (random.nextInt(10)) {
            case 0 -> read(anyClient(), new LeafRange(random.nextInt(7), random.nextInt(3)));
            case 1 -> retryOld(1);
            default -> transactions.draw().forEach(transaction -> send(transaction, _ -> {}));
        }
    }

    /** The sequel is given the first client, once that has the outcome. */
    void send(Transaction transaction, Consumer<CheckedClient> sequel) {
        pursue(transaction, sequel);
        if (random.nextInt(4) == 0) {
            long windowMillis = world.genesis().timing().idWindowMillis();
            Transaction again = random.nextBoolean() ? transaction : transactions.signedAgain(transaction);
            world.after(random.nextBoolean() ? 0 : random.nextLong(windowMillis), () -> {
                if (running) {
                    pursue(again);
                }
            });
        }
    }

    private void pursue(Transaction transaction) {
        pursue(transaction, _ -> {});
    }

    private void pursue(Transaction transaction, Consumer<CheckedClient> sequel) {
        CheckedClient client = anyClient();
        open.add(transaction);
        long timeoutMillis = random.nextInt(4) == 0 ? random.nextInt(3_000) : Simulation.TIMEOUT_MILLIS;
        client.submit(
                transaction,
                timeoutMillis,
                answer -> world.after(0, () -> onAnswer(client, transaction, answer, sequel)));
    }

    private void onAnswer(
            CheckedClient client, Transaction transaction, Answer answer, Consumer<CheckedClient> sequel) {
        open.remove(transaction);
        count(answer.toString());
        if (answer instanceof Answer.Unknown) {
            pursue(transaction, sequel);
            return;
        }
        concluded.add(transaction);
        sequel.accept(client);
        if (random.nextInt(5) == 0
                && transaction.key().origin()
                        <= world.keys().genesis().accounts().count()) {
            read(client, LeafRange.of((int) transaction.key().origin()));
        }
    }

    private void read(CheckedClient client, LeafRange range) {
        client.read(range, 5_000, reading -> count(reading.isPresent() ? "read" : "unread"));
    }

    private CheckedClient anyClient() {
        return ledger.clients().get(random.nextInt(ledger.clients().size()));
    }
}

package granary.testbed.bench.load;

import granary.protocol.transaction.Operation;
import granary.runtime.SetupException;
import java.util.SplittableRandom;

/**
 * A load in which mistakes show. Among ordinary transfers are retries, rivals under one id, chains, every kind of
 * refusal, and a few hot accounts that are so often nearly empty that their verdicts depend on the exact order.
 */
public final class EdgeCaseLoad {
    /** They pay only each other, so they never grow rich. */
    private static final int TIGHT_ACCOUNTS = 16;

    private static final int MAX_ORDINARY_AMOUNT = 100;
    private static final int MAX_CHAIN_STEP_ROWS = 200;

    private final int accounts;
    private final long openingBalance;
    private final SplittableRandom random;
    private final ZipfSampler popularity;
    private final Load load = new Load();
    private final LongList ids = new LongList();
    private final LongList after = new LongList();

    public EdgeCaseLoad(int accounts, long openingBalance, long seed) {
        if (accounts < TIGHT_ACCOUNTS + 2 || openingBalance < 1) {
            throw new SetupException("this load needs at least " + (TIGHT_ACCOUNTS + 2) + " accounts with money");
        }
        this.accounts = accounts;
        this.openingBalance = openingBalance;
        random = new SplittableRandom(seed);
        popularity = new ZipfSampler(accounts - TIGHT_ACCOUNTS, ZipfSampler.Law.ZIPF, random);
    }

    /** No row depends on a later one, so the load may be cut off anywhere. Call it once. */
    public Load generate(double rate, double seconds) {
        addNew(0, ordinary(), 0);
        for (double at = random.nextExponential() / rate; at < seconds; at += random.nextExponential() / rate) {
            addRow((long) (at * 1e6));
        }
        load.link(after);
        return load;
    }

    private void addRow(long atMicros) {
        int percent = random.nextInt(100);
        if (percent < 4) {
            int earlier = earlierRow(load.rows());
            add(atMicros, ids.get(earlier), load.transfer(earlier), 0);
        } else if (percent < 5) {
            int earlier = earlierRow(load.rows());
            Operation.Transfer first = load.transfer(earlier);
            add(atMicros, ids.get(earlier), new Operation.Transfer(first.from(), first.to(), first.amount() + 1), 0);
        } else if (percent < 10) {
            int earlier = earlierRow(Math.min(load.rows(), MAX_CHAIN_STEP_ROWS));
            Operation.Transfer paid = load.transfer(earlier);
            addNew(atMicros, new Operation.Transfer(paid.to(), paid.from(), paid.amount()), ids.get(earlier));
        } else if (percent < 12) {
            addNew(atMicros, hopeless(), 0);
        } else {
            addNew(atMicros, percent < 22 ? tight() : ordinary(), 0);
        }
    }

    /** Every order of magnitude is as likely, so a retry may race its original or come after the id window. */
    private int earlierRow(int reach) {
        return load.rows() - Math.clamp((long) StrictMath.pow(reach, random.nextDouble()), 1, reach);
    }

    private Operation.Transfer ordinary() {
        int payer = popularity.draw(random);
        int payee = popularity.drawOtherThan(payer, random);
        return new Operation.Transfer(
                TIGHT_ACCOUNTS + payer, TIGHT_ACCOUNTS + payee, 1 + random.nextInt(MAX_ORDINARY_AMOUNT));
    }

    private Operation.Transfer tight() {
        int payer = random.nextInt(TIGHT_ACCOUNTS);
        int payee = (payer + random.nextInt(1, TIGHT_ACCOUNTS)) % TIGHT_ACCOUNTS;
        return new Operation.Transfer(payer, payee, 1 + random.nextLong(openingBalance));
    }

    private Operation.Transfer hopeless() {
        Operation.Transfer good = ordinary();
        return switch (random.nextInt(5)) {
            case 0 -> new Operation.Transfer(good.from(), good.to(), 1 - good.amount());
            case 1 -> new Operation.Transfer(good.from(), good.from(), good.amount());
            case 2 -> new Operation.Transfer(good.from(), accounts + good.to(), good.amount());
            case 3 -> new Operation.Transfer(-good.from(), good.to(), good.amount());
            default -> new Operation.Transfer(good.from(), good.to(), Long.MAX_VALUE);
        };
    }

    private void addNew(long atMicros, Operation.Transfer transfer, long afterId) {
        add(atMicros, load.rows() + 1L, transfer, afterId);
    }

    private void add(long atMicros, long id, Operation.Transfer transfer, long afterId) {
        load.add(atMicros, id, transfer);
        ids.add(id);
        after.add(afterId);
    }
}

package granary.testbed.bench.load;

import granary.localnet.NetworkPlan;
import granary.protocol.transaction.Operation;
import granary.runtime.SetupException;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SplittableRandom;

/** Makes a load from a seed: Poisson arrivals, with payers and payees drawn by their popularity. */
public final class LoadGenerator {
    private static final long MAX_AMOUNT = 100_000;

    /** A warm-up transfer is undone this long after it was due, or once it is saved if that is later. */
    private static final long UNDO_AFTER_MICROS = 500_000;

    private final int accounts;
    private final SplittableRandom random;
    private final ZipfSampler popularity;
    private final MemberShare share;
    private long drawn;

    public LoadGenerator(int accounts, long seed) {
        this(accounts, seed, MemberShare.ALL, ZipfSampler.Law.ZIPF);
    }

    /** Every share draws the whole load and keeps its own members' rows, so together they are the load of one machine. */
    public LoadGenerator(int accounts, long seed, MemberShare share, ZipfSampler.Law law) {
        if (share.count() > 1 && accounts < 2 * NetworkPlan.MEMBERS) {
            throw new SetupException("a shared load needs at least 2 accounts for each member");
        }
        this.share = share;
        if (accounts < 2) {
            throw new SetupException("a transfer needs at least 2 accounts");
        }
        this.accounts = accounts;
        this.random = new SplittableRandom(seed);
        this.popularity = new ZipfSampler(accounts, law, random);
    }

    public Load generate(LoadShape shape, long openingBalance) {
        return generate(shape, openingBalance, OptionalInt.empty());
    }

    /** Amounts are so small that the busiest payer would not run dry even if it were never paid. */
    public Load generate(LoadShape shape, long openingBalance, OptionalInt payingMember) {
        int member = payingMember.orElse(0);
        if (member < 0 || member >= Math.min(accounts, NetworkPlan.MEMBERS)) {
            throw new SetupException("member " + member + " has no account to pay from");
        }
        double topShare = Math.min(1, popularity.topShare() * (payingMember.isEmpty() ? 1 : NetworkPlan.MEMBERS));
        double busiestPayments = 2 * shape.rowsAtMost() * topShare + 10;
        long maxAmount = Math.clamp((long) (openingBalance / busiestPayments), 1, MAX_AMOUNT);
        var load = new Load();
        double start = 0;
        while (start < shape.seconds()) {
            for (LoadShape.Dump dump : shape.dumps()) {
                if (dump.atSeconds() == start) {
                    addDump(load, dump, maxAmount);
                }
            }
            double end = shape.nextChangeAfter(start);
            double rate = shape.rateAt(start);
            for (double at = start + gapSeconds(rate); at < end; at += gapSeconds(rate)) {
                int payer = popularity.draw(random);
                keepIfOurs(
                        load, at, transferFrom(payingMember.isEmpty() ? payer : nearestOf(member, payer), maxAmount));
            }
            start = end;
        }
        return load;
    }

    /**
     * Transfers of one unit, each followed by its opposite once it is saved. The rate climbs from a twentieth of the
     * peak, which cold nodes can bear, and stays at the peak for the last third.
     */
    public Load warmUp(double peakRate, double seconds) {
        return warmUp(peakRate, seconds, Set.of());
    }

    /** Leaves some accounts alone, such as those from which a unit might not come back. */
    public Load warmUp(double peakRate, double seconds, Set<Long> avoided) {
        var load = new Load();
        var after = new LongList();
        int nextToUndo = 0;
        double at = 0;
        while (at < seconds) {
            for (;
                    nextToUndo < load.rows() && load.atMicros(nextToUndo) + UNDO_AFTER_MICROS <= micros(at);
                    nextToUndo++) {
                if (after.get(nextToUndo) == 0) {
                    Operation.Transfer done = load.transfer(nextToUndo);
                    load.add(micros(at), new Operation.Transfer(done.to(), done.from(), done.amount()));
                    after.add(nextToUndo + 1L);
                }
            }
            Operation.Transfer unit = unitAmongOurs();
            if (!avoided.contains(unit.from()) && !avoided.contains(unit.to())) {
                load.add(micros(at), unit);
                after.add(0);
            }
            at += gapSeconds(peakRate / 2 * Math.clamp(1.5 * at / seconds, 0.05, 1));
        }
        load.link(after);
        return load;
    }

    private int nearestOf(int member, int account) {
        int beside = account - account % NetworkPlan.MEMBERS + member;
        return beside < accounts ? beside : beside - NetworkPlan.MEMBERS;
    }

    private void addDump(Load load, LoadShape.Dump dump, long maxAmount) {
        int owned = Math.ceilDiv(accounts - dump.member(), NetworkPlan.MEMBERS);
        if (owned <= 0) {
            throw new SetupException("member " + dump.member() + " has no account to pay from");
        }
        for (int i = 0; i < dump.count(); i++) {
            int payer = dump.member() + NetworkPlan.MEMBERS * random.nextInt(owned);
            keepIfOurs(load, dump.atSeconds(), transferFrom(payer, maxAmount));
        }
    }

    private void keepIfOurs(Load load, double atSeconds, Operation.Transfer transfer) {
        drawn++;
        if (share.owns(transfer.from())) {
            load.add(micros(atSeconds), drawn, transfer);
        }
    }

    /** The payee sends it back, and so must be ours too. */
    private Operation.Transfer unitAmongOurs() {
        while (true) {
            Operation.Transfer transfer = transferFrom(popularity.draw(random), 1);
            if (share.owns(transfer.from()) && share.owns(transfer.to())) {
                return transfer;
            }
        }
    }

    private Operation.Transfer transferFrom(int payer, long maxAmount) {
        return new Operation.Transfer(payer, popularity.drawOtherThan(payer, random), 1 + random.nextLong(maxAmount));
    }

    private double gapSeconds(double rate) {
        return rate == 0 ? Double.POSITIVE_INFINITY : random.nextExponential() / rate;
    }

    private static long micros(double seconds) {
        return (long) (seconds * 1e6);
    }
}

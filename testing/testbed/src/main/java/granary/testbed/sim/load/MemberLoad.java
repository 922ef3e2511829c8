package granary.testbed.sim.load;

import granary.client.ClientMachine;
import granary.client.answer.Answer;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.testbed.bench.load.LoadShape;
import granary.testbed.byzantine.ByzantineInterceptor;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.cost.WorkMeter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** One member's share of the load, at random arrivals, through the real client and with the benchmark's window. */
final class MemberLoad {
    private static final int WINDOW_TRANSFERS = 16_384;

    /** It is for the run to give up on a transfer, never for the client. */
    private static final long TIMEOUT_MILLIS = 86_400_000;

    /** Members send the shares that they would in a benchmark with so many accounts. */
    private static final int BENCH_ACCOUNTS = 2_000_000;

    private final SimWorld world;
    private final LoadShape shape;
    private final LoadPlan plan;
    private final WorkMeter meter;
    private final WaitLog log;
    private final SimClient<ByzantineInterceptor<ClientMachine>> process;
    private final RandomGenerator random;
    private final Queue<WaitLog.Row> waiting = new ArrayDeque<>();
    private final int memoBytes;
    private double meanGapMicros;
    private long zeroMicros;
    private int underWay;

    MemberLoad(
            SimWorld world,
            LoadPlan plan,
            WorkMeter meter,
            WaitLog log,
            SimClient<ByzantineInterceptor<ClientMachine>> process) {
        this.world = world;
        this.plan = plan;
        this.meter = meter;
        this.log = log;
        random = new SplittableRandom(world.random().nextLong());
        this.process = process;
        meanGapMicros = 1e6
                * LoadRun.MEMBERS
                * plan.weight()
                / plan.rate()
                / plan.popularity().factorOf(process.member(), BENCH_ACCOUNTS);
        shape = plan.shape();
        memoBytes = plan.transactionBytes() - transaction(0).bytes().length();
    }

    SimClient<ByzantineInterceptor<ClientMachine>> process() {
        return process;
    }

    void setRate(int perSecond) {
        meanGapMicros = 1e6 * plan.weight() / perSecond;
    }

    /** The load begins now, and ends the plan's duration after time 0. */
    void start(long timeZeroMicros) {
        zeroMicros = timeZeroMicros;
        awaitArrival(world.elapsedMicros() - zeroMicros);
    }

    boolean isIdle() {
        return underWay == 0 && waiting.isEmpty();
    }

    private void awaitArrival(long lastDueMicros) {
        long dueMicros = after(lastDueMicros, -meanGapMicros * StrictMath.log(1 - random.nextDouble()));
        if (dueMicros < plan.seconds() * 1_000_000L) {
            world.after(Math.ceilDiv(zeroMicros + dueMicros - world.elapsedMicros(), 1000), () -> {
                waiting.add(log.due(process.member(), dueMicros));
                sendWhatFits();
                awaitArrival(dueMicros);
            });
        }
    }

    /** Returns when a gap ends that would be so long at the usual rate. It passes faster during a burst. */
    private long after(long fromMicros, double gapMicros) {
        double speed = shape.rateAt(fromMicros / 1e6) / shape.rate();
        long changeMicros = Math.max(fromMicros + 1, Math.round(1e6 * shape.nextChangeAfter(fromMicros / 1e6)));
        double passedMicros = speed * (changeMicros - fromMicros);
        if (gapMicros < passedMicros) {
            return fromMicros + Math.round(gapMicros / speed);
        }
        return changeMicros >= plan.seconds() * 1_000_000L
                ? changeMicros
                : after(changeMicros, gapMicros - passedMicros);
    }

    private void sendWhatFits() {
        while (underWay < WINDOW_TRANSFERS / plan.weight() && !waiting.isEmpty()) {
            underWay++;
            WaitLog.Row row = waiting.remove();
            process.run(() -> {
                meter.sentOrAnswered();
                process.machine()
                        .honest()
                        .submit(transaction(memoBytes), TIMEOUT_MILLIS, answer -> onAnswer(row, answer));
            });
        }
    }

    private void onAnswer(WaitLog.Row row, Answer answer) {
        meter.sentOrAnswered();
        meter.afterJob(() -> {
            if (answer instanceof Answer.Saved) {
                row.savedMicros = world.elapsedMicros() - zeroMicros;
            }
            underWay--;
            sendWhatFits();
        });
    }

    private Transaction transaction(int padding) {
        int accounts = world.keys().genesis().accounts().count();
        long from = process.member() + LoadRun.MEMBERS * random.nextLong(accounts / LoadRun.MEMBERS);
        long to = (from + random.nextLong(1, accounts)) % accounts;
        Signer payer = world.keys().accountSigner(from);
        TransactionBody body = TransactionBody.transfer(
                world.genesis(),
                TransactionId.at(process.wallMillis(), random),
                payer.publicKey(),
                new Operation.Transfer(from, to, 1),
                Bytes.wrap(new byte[padding]));
        return Transaction.signAlone(world.genesis(), body, payer);
    }
}

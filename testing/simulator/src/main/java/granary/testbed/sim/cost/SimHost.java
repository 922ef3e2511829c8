package granary.testbed.sim.cost;

import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;

/** The processors and the link of one process, over all of its incarnations. */
public final class SimHost {
    /** A JVM that has just started is this many times slower, and reaches its full speed evenly over the period below. */
    private static final int COLD_SLOWDOWN = 3;

    private static final long WARM_UP_MICROS = 20_000_000;

    private final Resources resources;
    private final Cores cores;
    private final RandomGenerator random;
    private final AccessLink link;
    private long warmAtMicros;
    private long busyMicros;
    private long sentBytes;

    SimHost(Resources resources, AccessLink link, Cores cores, RandomGenerator random) {
        this.resources = resources;
        this.link = link;
        this.cores = cores;
        this.random = random;
    }

    public AccessLink link() {
        return link;
    }

    /** The processor time that all of its threads have used. */
    public long busyMicros() {
        return busyMicros;
    }

    /** With the packets' headers. */
    public long sentBytes() {
        return sentBytes;
    }

    public ProcessThreads newThreads(int workers) {
        return new ProcessThreads(resources.meter(), workers, count -> threads(count, this::account));
    }

    /** Spends the time that a JVM needs before its node listens. The node is then slow until its code is compiled. */
    public void launch(Runnable listening) {
        WorkMeter meter = resources.meter();
        long usualNanos = meter.costs().startMillis() * 1_000_000;
        threads(1, nanos -> nanos / 1000).submit(() -> {
            long nanos = usualNanos * random.nextInt(75, 126) / 100;
            meter.charge(nanos);
            busyMicros += nanos / 1000;
            meter.afterJob(() -> {
                warmAtMicros = resources.timeline().nowMicros() + WARM_UP_MICROS;
                listening.run();
            });
        });
    }

    /** One direction of a new connection, whose frames the other process reads on the given thread, in that turn. */
    public TcpStream connectTo(SimHost other, SimThreads reader, SimThreads.Turn turn) {
        Hardware hardware = resources.hardware();
        boolean apart = hardware.areApart(link.number(), other.link.number());
        var path = new TcpStream.Path(
                link,
                other.link,
                hardware.oneWayMicros(apart),
                apart ? hardware.lostPerMillion() : 0,
                hardware.agedAtMillis());
        return new TcpStream(
                resources.timeline(), resources.meter(), random, path, reader, turn, bytes -> sentBytes += bytes);
    }

    private SimThreads threads(int count, LongUnaryOperator microsOfNanos) {
        return new SimThreads(count, resources.timeline(), cores, resources.meter(), microsOfNanos);
    }

    private long account(long nanos) {
        long coldMicros = Math.max(0, warmAtMicros - resources.timeline().nowMicros());
        long micros = nanos / 1000;
        micros += micros * (COLD_SLOWDOWN - 1) * coldMicros / WARM_UP_MICROS;
        busyMicros += micros;
        return micros;
    }
}

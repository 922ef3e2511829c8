package granary.testbed.sim.cost;

import granary.protocol.codec.Bytes;
import granary.protocol.port.Writes;
import java.util.List;
import java.util.function.IntFunction;

/** The threads of one incarnation of a process, as the runtime gives them. */
public final class ProcessThreads {
    private static final int BACKGROUND_THREADS = 2;

    private final WorkMeter meter;
    private final SimThreads main;
    private final SimThreads workers;
    private final SimThreads background;
    private final SimThreads disk;
    private final SimThreads upkeep;

    ProcessThreads(WorkMeter meter, int workerThreads, IntFunction<SimThreads> pool) {
        this.meter = meter;
        main = pool.apply(1);
        workers = pool.apply(workerThreads);
        background = pool.apply(BACKGROUND_THREADS);
        disk = pool.apply(1);
        upkeep = pool.apply(1);
    }

    public SimThreads main() {
        return main;
    }

    public SimThreads workers() {
        return workers;
    }

    public SimThreads background() {
        return background;
    }

    /** Has the disk's thread do its part of a write, after which the device does its own. */
    public void write(Writes writes, Runnable handedToDevice) {
        meter.afterJob(() -> disk.submit(() -> {
            Costs costs = meter.costs();
            meter.charge(costs.writeNanos() + bytesOf(writes) * costs.diskPicosPerByte() / 1000);
            meter.afterJob(handedToDevice);
        }));
    }

    /** Uses up a node's standing share of a core for that long a period. It holds others up only through the cores. */
    public void keepUp(long periodMillis) {
        upkeep.submit(() -> meter.charge(periodMillis * meter.costs().upkeepNanosPerMilli()));
    }

    public void setPaused(boolean paused) {
        all().forEach(threads -> threads.setPaused(paused));
    }

    public void end() {
        all().forEach(SimThreads::end);
    }

    private List<SimThreads> all() {
        return List.of(main, workers, background, disk, upkeep);
    }

    private static long bytesOf(Writes writes) {
        long bytes = 0;
        for (Writes.Change change : writes.changes()) {
            if (change instanceof Writes.Put(Bytes key, Bytes value)) {
                bytes += key.length() + value.length();
            }
        }
        return bytes;
    }
}

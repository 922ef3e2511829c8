package granary.protocol.volume;

import granary.protocol.port.Host;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The one pace of a node's scrubbing, filing and filling of gaps. It holds nothing back on a machine with room to spare. On a crowded
 * one each slice of work earns a rest, which all of that work shares. A slice waits only for the rests that were earned before it
 * asked, so none starves. Work that restores a promise, such as the repair of an owed piece, does not use it.
 */
public final class BackgroundPace {
    /** On a crowded machine the work goes at most this fast. */
    private static final long CROWDED_BYTES_PER_SECOND = 16 << 20;

    /** What a row counts beyond its bytes. */
    private static final int ROW_COST_BYTES = 256;

    /** The rest after a slice is at least this many times as long as the slice took. */
    private static final long REST_FACTOR = 9;

    /** The longest rest that one slice earns. */
    private static final long MOST_REST_MILLIS = 5000;

    /** Counts what one slice reads. */
    public static final class Tally {
        private long bytes;

        public void addBytes(long count) {
            bytes += count;
        }

        public void addRows(long rows, long theirBytes) {
            bytes += rows * ROW_COST_BYTES + theirBytes;
        }

        /** Includes what the rows count. */
        public long bytes() {
            return bytes;
        }
    }

    private final Host host;
    private long restUntilMillis = Long.MIN_VALUE;

    public BackgroundPace(Host host) {
        this.host = host;
    }

    /** Runs a slice as a task, after its own pause and in its turn. It comes to nothing if the scope has been closed. */
    public <T> void run(Host scope, long pauseMillis, Function<Tally, T> slice, Consumer<T> done) {
        Runnable begin = () -> {
            long beganMillis = host.clock().steadyMillis();
            var tally = new Tally();
            scope.workers().runInBackground(() -> slice.apply(tally), result -> {
                charge(tally, host.clock().steadyMillis() - beganMillis);
                done.accept(result);
            });
        };
        long waitMillis = Math.max(pauseMillis, waitMillis());
        if (waitMillis == 0) {
            begin.run();
        } else {
            scope.clock().after(waitMillis, begin);
        }
    }

    /** Returns how long work that asks now must wait. */
    public long waitMillis() {
        long nowMillis = host.clock().steadyMillis();
        return yields() ? Math.max(restUntilMillis, nowMillis) - nowMillis : 0;
    }

    /** Charges work that was not {@linkplain #run run} here. */
    public void charge(Tally tally, long tookMillis) {
        if (yields()) {
            long restMillis = Math.max(1000 * tally.bytes / CROWDED_BYTES_PER_SECOND, REST_FACTOR * tookMillis);
            restUntilMillis =
                    Math.max(restUntilMillis, host.clock().steadyMillis()) + Math.min(restMillis, MOST_REST_MILLIS);
        }
    }

    /** A pending charter waits for the node to have read and fetched everything. */
    private boolean yields() {
        return host.workers().isCrowded() && host.membership().pending().isEmpty();
    }
}

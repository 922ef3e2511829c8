package granary.runtime.link;
import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
final class Nap implements SelectStrategy {
    private final long nap = Long.getLong("nap", 0) * 1000;
    private final boolean grid = Boolean.getBoolean("grid");
    private boolean idle;
    @Override public int calculateStrategy(IntSupplier poll, boolean hasTasks) throws Exception {
        if (hasTasks) { idle = false; return poll.get(); }
        if (nap == 0 || idle) { idle = false; return SELECT; }
        java.util.concurrent.locks.LockSupport.parkNanos(nap);
        int n = poll.get();
        if (n > 0) return n;
        return SELECT;
    }
}

package granary.testbed.bench.drive;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * One member's rows that are due. It sends them in order, with no more than a window of them under way. The window
 * widens by as many as ended in the last second, up to its widest, as a client's does. */
final class MemberBacklog {
    private static final int NONE = -1;

    /** After this many the thread is given back, so that one member's dump does not hold up the others. */
    private static final int ROWS_PER_TURN = 128;

    private static final long SECOND_NANOS = 1_000_000_000;

    private final LoadDriver.Window window;
    private final long lingerNanos;
    private final Executor threads;
    private final IntConsumer send;
    private final RowQueue waiting = new RowQueue();
    private long turnNanos;
    private int underWay;
    private long second = System.nanoTime() / SECOND_NANOS;
    private int endedInSecond;
    private int endedBefore;
    private boolean sending;
    private boolean open = true;

    /** Turns that are not full are at least {@code lingerMillis} apart. */
    MemberBacklog(LoadDriver.Window window, long lingerMillis, Executor threads, IntConsumer send) {
        this.window = window;
        lingerNanos = TimeUnit.MILLISECONDS.toNanos(lingerMillis);
        turnNanos = System.nanoTime() - lingerNanos;
        this.threads = threads;
        this.send = send;
    }

    synchronized void add(int row) {
        waiting.add(row);
        startSending();
    }

    /** Whether the caller may send a row itself, as nothing is ahead of it. If so, the row counts as under way. */
    synchronized boolean admitAtOnce() {
        boolean admitted = open && !sending && waiting.isEmpty() && hasRoom();
        underWay += admitted ? 1 : 0;
        return admitted;
    }

    synchronized void oneEnded() {
        underWay--;
        long now = System.nanoTime() / SECOND_NANOS;
        if (now != second) {
            endedBefore = now == second + 1 ? endedInSecond : 0;
            endedInSecond = 0;
            second = now;
        }
        endedInSecond++;
        startSending();
    }

    /** Whatever still waits will never be sent. */
    synchronized void close() {
        open = false;
    }

    synchronized boolean isIdle() {
        return underWay == 0 && (!open || waiting.isEmpty());
    }

    private void startSending() {
        if (!sending && canSend()) {
            sending = true;
            long nowNanos = System.nanoTime();
            long waitNanos = waiting.size() < ROWS_PER_TURN ? Math.max(0, turnNanos + lingerNanos - nowNanos) : 0;
            turnNanos = nowNanos + waitNanos;
            Executor later = waitNanos == 0
                    ? threads
                    : CompletableFuture.delayedExecutor(waitNanos, TimeUnit.NANOSECONDS, threads);
            later.execute(this::takeTurn);
        }
    }

    private void takeTurn() {
        for (int turn = 0; turn < ROWS_PER_TURN; turn++) {
            int row = next();
            if (row == NONE) {
                break;
            }
            send.accept(row);
        }
        synchronized (this) {
            sending = false;
            startSending();
        }
    }

    private synchronized int next() {
        if (!canSend()) {
            return NONE;
        }
        underWay++;
        return waiting.remove();
    }

    private boolean hasRoom() {
        return underWay < Math.min(window.widest(), window.narrowest() + Math.max(endedBefore, endedInSecond));
    }

    private boolean canSend() {
        return open && hasRoom() && !waiting.isEmpty();
    }
}

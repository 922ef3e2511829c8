package granary.execution.catchup;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Works through a list of downloads a few at a time. Each holds its place until it is on disk, which bounds memory. */
final class DownloadQueue {
    /** The chunks that may be on their way to the disk at once. */
    private static final int AT_ONCE = 16;

    /** Starts a download, and calls back once it is stored. */
    interface Download {
        void start(Runnable stored);
    }

    private final Deque<Download> unstarted = new ArrayDeque<>();
    private final Runnable allStored;
    private int running;

    private DownloadQueue(Runnable allStored) {
        this.allStored = allStored;
    }

    static void run(List<Download> downloads, Runnable allStored) {
        new DownloadQueue(allStored).start(downloads);
    }

    private void start(List<Download> downloads) {
        unstarted.addAll(downloads);
        startMore();
    }

    private void startMore() {
        while (running < AT_ONCE && !unstarted.isEmpty()) {
            running++;
            unstarted.remove().start(() -> {
                running--;
                startMore();
            });
        }
        if (running == 0) {
            allStored.run();
        }
    }
}

package granary.execution.catchup;

import java.util.Iterator;
import java.util.List;

/** Works through a list of downloads a few at a time. Each holds its place until it is on disk, which bounds memory. */
final class Downloads {
    private static final int AT_ONCE = 16;

    /** Starts a download, and calls back once it is stored. */
    interface Download {
        void start(Runnable stored);
    }

    private final Iterator<Download> unstarted;
    private final Runnable allStored;
    private int running;

    private Downloads(List<Download> downloads, Runnable allStored) {
        this.unstarted = downloads.iterator();
        this.allStored = allStored;
    }

    static void run(List<Download> downloads, Runnable allStored) {
        new Downloads(downloads, allStored).startMore();
    }

    private void startMore() {
        while (running < AT_ONCE && unstarted.hasNext()) {
            running++;
            unstarted.next().start(() -> {
                running--;
                startMore();
            });
        }
        if (running == 0) {
            allStored.run();
        }
    }
}

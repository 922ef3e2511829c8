package granary.cli.pay;

import granary.files.csv.RowErrors;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Collects every mistake in a payment file, so that the user can correct them all at once. It is thread-safe. */
final class FileProblems implements RowErrors {
    /** Line 0 stands for the file as a whole. */
    record Problem(long line, String problem) {
        @Override
        public String toString() {
            return line == 0 ? problem : "line " + line + ": " + problem;
        }
    }

    private final List<Problem> found = new ArrayList<>();

    @Override
    public synchronized void add(long line, String problem) {
        found.add(new Problem(line, problem));
    }

    synchronized boolean isEmpty() {
        return found.isEmpty();
    }

    synchronized List<Problem> byLine() {
        return found.stream().sorted(Comparator.comparingLong(Problem::line)).toList();
    }
}

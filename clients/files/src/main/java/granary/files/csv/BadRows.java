package granary.files.csv;

import granary.runtime.SetupException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;

/** Collects the errors in a CSV file's rows. A file with any bad row is refused whole. */
public final class BadRows implements RowErrors {
    private static final int MOST_SHOWN = 20;

    private final Path file;
    private final SortedMap<Long, String> earliest = new TreeMap<>();
    private final BitSet lines = new BitSet();

    public BadRows(Path file) {
        this.file = file;
    }

    @Override
    public void add(long line, String problem) {
        lines.set(Math.toIntExact(line));
        earliest.put(line, problem);
        if (earliest.size() > MOST_SHOWN) {
            earliest.pollLastEntry();
        }
    }

    public void refuseIfAny() {
        int count = lines.cardinality();
        if (count > 0) {
            var words = new StringBuilder("%s has %,d bad row%s:".formatted(file, count, count == 1 ? "" : "s"));
            earliest.forEach((line, problem) -> words.append("%n  line %d: %s".formatted(line, problem)));
            if (count > earliest.size()) {
                words.append("%n  and %,d more".formatted(count - earliest.size()));
            }
            throw new SetupException(words.toString());
        }
    }
}

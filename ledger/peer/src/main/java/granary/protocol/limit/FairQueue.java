package granary.protocol.limit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * A round-robin queue with one line for each owner, so that an owner with a long backlog delays another by one turn at
 * most. A turn is measured in weight and not in items, or an owner of heavy items would starve one of light ones.
 */
public final class FairQueue<T> {
    private final ToIntFunction<T> weight;
    private final int turnWeight;
    /** Only owners with items waiting are here, and the next to be served is first. */
    private final LinkedHashMap<Integer, Line<T>> lines = new LinkedHashMap<>();

    private long totalWeight;

    private static final class Line<T> {
        private final Deque<T> items = new ArrayDeque<>();
        private long weight;
        private long takenInTurn;
    }

    /** Creates a queue for items that all cost the same. */
    public FairQueue() {
        this(_ -> 1, 1);
    }

    public FairQueue(ToIntFunction<T> weight, int turnWeight) {
        this.weight = weight;
        this.turnWeight = turnWeight;
    }

    public boolean isEmpty() {
        return lines.isEmpty();
    }

    public long totalWeight() {
        return totalWeight;
    }

    public long weightOf(int owner) {
        Line<T> line = lines.get(owner);
        return line == null ? 0 : line.weight;
    }

    public void add(int owner, T item) {
        Line<T> line = lines.computeIfAbsent(owner, _ -> new Line<>());
        line.items.add(item);
        weigh(line, weight.applyAsInt(item));
    }

    /** The queue must not be empty. */
    public T remove() {
        Map.Entry<Integer, Line<T>> turn = lines.firstEntry();
        Line<T> line = turn.getValue();
        T item = removeFirst(line);
        line.takenInTurn += weight.applyAsInt(item);
        if (line.items.isEmpty()) {
            lines.remove(turn.getKey());
        } else if (line.takenInTurn >= turnWeight) {
            line.takenInTurn = 0;
            lines.putLast(turn.getKey(), line);
        }
        return item;
    }

    /** Removes items from the front of each owner's queue, for as long as they match. */
    public List<T> removeWhile(Predicate<T> matches) {
        var removed = new ArrayList<T>();
        for (Line<T> line : lines.values()) {
            while (!line.items.isEmpty() && matches.test(line.items.getFirst())) {
                removed.add(removeFirst(line));
            }
        }
        lines.values().removeIf(line -> line.items.isEmpty());
        return removed;
    }

    /** Removes every item that matches, which takes a look at all of them. */
    public void removeIf(Predicate<T> matches) {
        for (Line<T> line : lines.values()) {
            line.items.removeIf(matches);
            weigh(line, line.items.stream().mapToLong(weight::applyAsInt).sum() - line.weight);
        }
        lines.values().removeIf(line -> line.items.isEmpty());
    }

    private T removeFirst(Line<T> line) {
        T item = line.items.remove();
        weigh(line, -weight.applyAsInt(item));
        return item;
    }

    private void weigh(Line<T> line, long change) {
        line.weight += change;
        totalWeight += change;
    }
}

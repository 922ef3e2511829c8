package granary.testbed.history.input;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** The saved transfers in the order that their receipts claim. */
final class ReceiptOrder {
    private ReceiptOrder() {}

    /** One row for each placed transfer, by height and then by position. */
    static int[] of(Sends sends, Transfers transfers) {
        NavigableMap<Long, LongStream.Builder> blocks = new TreeMap<>();
        transfers
                .placed()
                .forEach(row -> blocks.computeIfAbsent(sends.height[row], _ -> LongStream.builder())
                        .add((long) sends.position[row] << Integer.SIZE | row));
        return blocks.values().stream()
                .flatMapToLong(block -> Arrays.stream(block.build().sorted().toArray()))
                .mapToInt(positionAndRow -> (int) positionAndRow)
                .toArray();
    }
}

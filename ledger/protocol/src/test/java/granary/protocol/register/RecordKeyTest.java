package granary.protocol.register;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordKeyTest {
    @Test
    void keysSortAsTheirBytesDo() {
        var keys = new ArrayList<RecordKey>();
        long[] numbers = {0, 1, 127, 128, 255, 256, 1L << 32, Long.MAX_VALUE, Long.MIN_VALUE, -1};
        for (long number : numbers) {
            keys.add(new RecordKey.OfAccount(number));
            for (long other : numbers) {
                // The masks leave an id with the version and the variant that it must have.
                var id = new TransactionId((number & ~0xf000L) | 0x7000, (other >>> 2) | Long.MIN_VALUE);
                keys.add(new RecordKey.OfHold(new HoldId(0, id, 0)));
                keys.add(new RecordKey.OfHold(new HoldId(0, id, 9)));
                keys.add(new RecordKey.OfHold(new HoldId(other & Long.MAX_VALUE, id, 1)));
            }
        }
        for (int member : new int[] {0, 1, 128, 256, 0x8000, 0xffff}) {
            keys.add(new RecordKey.OfBook(member));
            keys.add(new RecordKey.OfCatalogue(member));
            List.of("A", "Z", "AA", "A-", "9", "USD", "UNIT")
                    .forEach(code -> keys.add(new RecordKey.OfAsset(new AssetId(member, code))));
        }

        for (RecordKey one : keys) {
            assertThat(keys)
                    .allMatch(
                            other -> Integer.signum(one.compareTo(other))
                                    == Integer.signum(Arrays.compareUnsigned(one.encode(), other.encode())),
                            "compares with " + one + " as its bytes do");
        }
    }
}

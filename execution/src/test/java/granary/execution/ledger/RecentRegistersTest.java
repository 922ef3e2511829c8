package granary.execution.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecentRegistersTest {
    private static final long MIB = 1 << 20;

    private final RecentRegisters registers = new RecentRegisters(32, 0, Register.EMPTY);

    @Test
    void lightBlocksAreKeptByTheirNumber() {
        assertThat(keptAfterBlocksOf(MIB)).hasSize(32).endsWith(100);
    }

    @Test
    void blocksThatReplaceAllOfAMembersRecordsPushOutTheirElders() {
        assertThat(keptAfterBlocksOf(45 * MIB)).containsExactly(99, 100);
    }

    @Test
    void theLatestIsKeptWhateverItReplaced() {
        assertThat(keptAfterBlocksOf(1000 * MIB)).containsExactly(100);
    }

    private long[] keptAfterBlocksOf(long replacedBytes) {
        LongStream.rangeClosed(1, 100).forEach(height -> registers.ran(height, Register.EMPTY, replacedBytes));
        return LongStream.rangeClosed(0, 100)
                .filter(height -> registers.at(height) != null)
                .toArray();
    }
}

package granary.execution.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.Register;
import granary.protocol.genesis.NodeId;
import granary.protocol.register.MemberBook;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EarlierRegistersTest {
    private static final long MIB = 1 << 20;
    private static final NodeId LEARNER = NodeId.execution(1);
    private static final NodeId LATECOMER = NodeId.execution(2);

    private final Register first = Register.EMPTY.with(MemberBook.empty(0));
    private final EarlierRegisters registers = new EarlierRegisters(10, first);

    @Test
    void heightThatALearnerIsTakingOutlastsTheOthersUntilItStopsAsking() {
        assertThat(registers.at(10, LEARNER, 0)).isSameAs(first);
        LongStream.rangeClosed(11, 100).forEach(height -> registers.ran(height, Register.EMPTY, 5 * MIB, 1000));

        assertThat(registers.at(10, LEARNER, 1000)).isSameAs(first);
        assertThat(registers.at(10, LATECOMER, 1000)).isNull();
        assertThat(registers.at(80, LATECOMER, 1000)).isNull();
        assertThat(registers.at(90, LATECOMER, 1000)).isSameAs(Register.EMPTY);
        assertThat(registers.at(101, LATECOMER, 1000)).isNull();

        registers.ran(101, Register.EMPTY, 0, 60_000);
        assertThat(registers.at(10, LEARNER, 60_000)).isNull();
    }

    @Test
    void blockThatReplacesMoreThanMayBeKeptLeavesOnlyItsOwnRegister() {
        registers.ran(11, Register.EMPTY, 1000 * MIB, 0);

        assertThat(registers.at(10, LEARNER, 0)).isNull();
        assertThat(registers.at(11, LEARNER, 0)).isSameAs(Register.EMPTY);
    }
}

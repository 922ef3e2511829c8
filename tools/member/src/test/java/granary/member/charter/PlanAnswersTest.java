package granary.member.charter;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.recovery.LogReport;
import org.junit.jupiter.api.Test;

class PlanAnswersTest {
    @Test
    void everyRefusalIsNamedAndMoreThanFEndThePlan() {
        var answers = new PlanAnswers(1, 7);
        LogReport refusal = LogReport.refusal(new BlockHeader(0, 0, 0, Hash.ZERO, 0, Hash.ZERO));

        answers.add(NodeId.execution(3), refusal);
        answers.add(NodeId.execution(3), refusal);
        assertThat(answers.isRefused()).isFalse();
        assertThat(answers.lack(3)).contains("[execution:3] refused");

        answers.add(NodeId.execution(1), refusal);
        assertThat(answers.isRefused()).isTrue();
        assertThat(answers.refusal().orElseThrow()).contains("[execution:1, execution:3] refused");
    }
}

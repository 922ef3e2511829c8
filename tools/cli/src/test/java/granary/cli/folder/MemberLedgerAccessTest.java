package granary.cli.folder;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.NodeId;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage.Status;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class MemberLedgerAccessTest {
    @Test
    void anotherMembersNodeCanNeitherRedrawNorFloodTheTerminal() {
        var status = new NodeStatus(NodeStatus.State.READY, 1, "\033[2J\nordering:1 halted" + "!".repeat(5000));

        String detail = MemberLedgerAccess.report(
                        NodeId.ordering(0), Optional.empty(), new Status(1, status, new TreeMap<>()))
                .detail();

        assertThat(detail).matches("[ -~]{1,400}");
    }
}

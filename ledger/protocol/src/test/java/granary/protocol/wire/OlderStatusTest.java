package granary.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage.OwnState;
import granary.protocol.message.OperatorMessage.Status;
import granary.protocol.wire.generated.OperatorProto.Operator;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** In release 0.4 a ready node had read all its data, and that release destroys copies on hearing so. */
class OlderStatusTest {
    @Test
    void aNodeThatIsOnlyReadyIsRefillingToAnOlderReader() {
        var status = new Status(1, NodeStatus.ready(7), new TreeMap<>());
        Operator sent = OperatorWire.encode(status).build();

        assertThat(sent.getStatus().getState()).isEqualTo("REFILLING");
        assertThat(OperatorWire.decode(sent)).isEqualTo(status);
        assertThat(OperatorWire.encode(new OwnState(NodeStatus.State.READY, false))
                        .getOwnState())
                .isEqualTo("REFILLING");
    }

    @Test
    void anOlderNodeThatIsReadyIsVerified() {
        Operator sent = Operator.newBuilder()
                .setStatus(Operator.Status.newBuilder().setState("READY").setHeight(7))
                .build();

        assertThat(((Status) OperatorWire.decode(sent)).status()).isEqualTo(NodeStatus.verifiedAt(7));
    }
}

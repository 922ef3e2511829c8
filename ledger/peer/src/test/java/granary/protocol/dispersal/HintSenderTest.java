package granary.protocol.dispersal;

import static granary.protocol.crypto.SignatureScheme.HINT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.Samples;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage.SignatureHints;
import granary.protocol.port.Network;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HintSenderTest implements Network {
    private static final Epoch THIRD = Samples.GENESIS.atVersion(3);
    private static final NodeId FULL = NodeId.execution(1);

    private final List<Peer> receivers = new ArrayList<>();
    private final List<Integer> lengths = new ArrayList<>();

    @Test
    void executorsWithRoomGetEachHintOnce() {
        var sender = new HintSender(NodeId.storage(0), THIRD, this);
        sender.add(new byte[40 * HINT_BYTES]);
        sender.add(new byte[60 * HINT_BYTES]);
        sender.send();
        sender.add(new byte[10 * HINT_BYTES]);
        sender.send();

        assertThat(receivers).containsExactly(NodeId.execution(0), NodeId.execution(2), NodeId.execution(3));
        assertThat(lengths).containsOnly(100 * HINT_BYTES);
    }

    @Test
    void hintsDoNotPileUpWhileNoBatchIsCut() {
        var sender = new HintSender(NodeId.storage(0), THIRD, this);
        for (int check = 0; check < 1000; check++) {
            sender.add(new byte[100 * HINT_BYTES]);
        }
        sender.send();

        assertThat(lengths).isNotEmpty().allMatch(length -> length <= SignatureHints.MAX_BYTES);
    }

    @Test
    void membersAndEarlierVersionsSendNone() {
        for (HintSender sender : List.of(
                new HintSender(new MemberId(0), THIRD, this),
                new HintSender(NodeId.storage(0), Samples.GENESIS.atVersion(2), this))) {
            sender.add(new byte[100 * HINT_BYTES]);
            sender.send();
        }

        assertThat(receivers).isEmpty();
    }

    @Override
    public void send(Peer to, Message message) {
        receivers.add(to);
        lengths.add(((SignatureHints) message).hints().length());
    }

    @Override
    public boolean isConnected(Peer peer) {
        return true;
    }

    @Override
    public boolean hasRoom(Peer peer) {
        return !peer.equals(FULL);
    }
}

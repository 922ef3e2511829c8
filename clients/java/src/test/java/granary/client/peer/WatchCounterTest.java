package granary.client.peer;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.Message;
import granary.protocol.port.Network;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.Collections;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WatchCounterTest {
    private static final NodeId EXECUTOR = NodeId.execution(0);

    @ParameterizedTest
    @CsvSource({"70000, 65536", "700000, 655360"})
    void anExecutorMayAnswerTwiceAMembersQuotaOfWatchesAtAnyCapacity(int perSecond, int answers) {
        var counter = new WatchCounter(new Nowhere(), Capacity.sharedEqually(perSecond, 4, 1, 4));
        var key = new TransactionKey(0, TransactionId.at(1, new SplittableRandom(1)), Hash.ZERO);

        counter.send(EXECUTOR, new ClientMessage.Watch(Collections.nCopies(answers + 1, key)));

        assertThat(counter.takeAnswers(EXECUTOR, answers)).isTrue();
        assertThat(counter.takeAnswers(EXECUTOR, 1)).isFalse();
    }

    private static final class Nowhere implements Network {
        @Override
        public void send(Peer to, Message message) {}

        @Override
        public boolean isConnected(Peer peer) {
            return true;
        }

        @Override
        public boolean hasRoom(Peer peer) {
            return true;
        }
    }
}

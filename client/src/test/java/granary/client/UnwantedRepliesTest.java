package granary.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.AccountReading;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.protocol.register.Catalogue;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.state.StateSummary;
import java.util.Collections;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Which messages a client reports to its links as decoded for nothing. */
class UnwantedRepliesTest {
    private static final NodeId FIRST = NodeId.execution(0);
    private static final NodeId OTHER = NodeId.execution(1);

    private final ScriptedExecutors executors = new ScriptedExecutors(SampleGenesis.VERIFIER);

    @Test
    void repliesToNothingAreUnwanted() {
        executors.say(OTHER, found(77, 1));
        executors.say(OTHER, new ClientMessage.NotIndexed(77));

        readInVain(100);

        assertThat(executors.unwanted).containsExactly(OTHER, OTHER);
    }

    @Test
    void soIsAllThatABannedNodeSends() {
        executors.say(OTHER, new Progress(1));
        executors.say(OTHER, new Progress(2));

        readInVain(100);

        assertThat(executors.unwanted).containsExactly(OTHER);
    }

    @Test
    void aLateReplyIsUnwantedOnlyIfItIsLargerThanWhatWasAskedOrARepeat() {
        readInVain(100);
        readInVain(100);

        executors.say(FIRST, found(0, 1));
        readInVain(10);
        assertThat(executors.unwanted).isEmpty();

        executors.say(FIRST, found(0, 1));
        executors.say(FIRST, found(1, 2));
        readInVain(10);
        assertThat(executors.unwanted).containsExactly(FIRST, FIRST);
    }

    private void readInVain(long timeoutMillis) {
        Optional<AccountReading> _ =
                executors.answerTo((client, answer) -> client.account(1, timeoutMillis, answer), (_, _) -> {});
    }

    private static ClientMessage.Found found(long request, int leaves) {
        var leaf = new RegisterLeaf(new RecordKey.OfBook(0), Catalogue.empty(0));
        return new ClientMessage.Found(
                request,
                SampleGenesis.unsignedSeal(1, new StateSummary(1, Hash.ZERO, Hash.ZERO)),
                new ProvenRecords(LeafRange.of(0), Collections.nCopies(leaves, leaf), MerklePath.EMPTY));
    }
}

package granary.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.AccountReading;
import granary.client.answer.Answer;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.protocol.message.StorageMessage.LaneShared;
import granary.protocol.message.StorageMessage.PiecesWanted;
import granary.protocol.register.Catalogue;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.state.Absence;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Outcome;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.Result;
import granary.protocol.state.StateSummary;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which messages a client reports to its links as decoded for nothing. */
class UnwantedRepliesTest {
    private static final NodeId FIRST = NodeId.execution(0);
    private static final NodeId OTHER = NodeId.execution(1);
    private static final NodeId THIRD = NodeId.execution(2);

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

    @Test
    void soAreOutcomesThatAnswerNothingOpen() {
        TransactionKey open = key(1);
        Answer _ = executors.answerTo(
                (client, answer) -> {
                    client.outcome(open, 100, answer);
                    executors.say(OTHER, outcomes());
                    executors.say(OTHER, outcomes(key(2), key(3)));
                    executors.say(OTHER, absent(key(2)));
                    executors.say(FIRST, outcomes(key(2), open));
                    executors.say(THIRD, absent(open));
                },
                (_, _) -> {});

        assertThat(executors.unwanted).containsExactly(OTHER, OTHER, OTHER);
    }

    @Test
    void butEachExecutorThatWasAskedMaySendOneCopyOfWhatIsNoLongerOpen() {
        TransactionKey asked = key(1);
        var watchers = new ArrayList<NodeId>();
        Answer _ = executors.answerTo(
                (client, answer) -> client.outcome(asked, 1000, answer), (executor, _) -> watchers.add(executor));
        assertThat(watchers).contains(FIRST).containsOnlyOnce(THIRD);

        executors.say(FIRST, outcomes(asked));
        executors.say(THIRD, outcomes(asked));
        readInVain(10);
        assertThat(executors.unwanted).isEmpty();

        executors.say(THIRD, outcomes(asked));
        readInVain(10);
        assertThat(executors.unwanted).containsExactly(THIRD);
    }

    @Test
    void allThatAHolderSendsCountsToo() {
        NodeId holder = NodeId.storage(0);
        executors.say(holder, new PiecesWanted(List.of(Hash.ZERO)));
        executors.say(holder, new LaneShared(3));

        readInVain(100);

        assertThat(executors.unwanted).containsExactly(holder, holder);
    }

    private TransactionKey key(int seed) {
        return new TransactionKey(0, TransactionId.at(executors.wallMillis(), new SplittableRandom(seed)), Hash.ZERO);
    }

    private static ClientMessage.Absent absent(TransactionKey key) {
        return new ClientMessage.Absent(
                new Signed<>(new Absence(key), THIRD.index(), Signature.of(new byte[Signature.BYTES])));
    }

    private static ClientMessage.Outcomes outcomes(TransactionKey... keys) {
        var block = new ProvenBlock(new BlockRecord(1, Hash.ZERO, 0, 1, Hash.ZERO, 0, Hash.ZERO), MerklePath.EMPTY);
        return new ClientMessage.Outcomes(
                SampleGenesis.unsignedSeal(1, new StateSummary(1, Hash.ZERO, Hash.ZERO)),
                Stream.of(keys)
                        .map(key -> new ProvenResult(new Result(key, Outcome.SETTLED), 0, MerklePath.EMPTY))
                        .map(result -> new ClientMessage.BlockResults(block, List.of(result)))
                        .toList());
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

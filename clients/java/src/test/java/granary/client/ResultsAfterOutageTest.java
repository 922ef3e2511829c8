package granary.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ClientMessage.BlockResults;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Outcome;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.Result;
import granary.protocol.state.StateSummary;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** After an outage every executor sends a backlog's results, and a client that is short of processor falls behind. */
class ResultsAfterOutageTest {
    private static final Signer FARMER = SampleGenesis.signer("farmer");
    private static final int TRANSFERS = 500;
    private static final int REPLIES_EACH = 100;

    /** Every result shares this path, so that the test is small. A full block's are as long. */
    private static final MerklePath PATH = new MerklePath(Collections.nCopies(14, Hash.ZERO));

    /** What a heap histogram showed for a decoded result with such a path. */
    private static final long RESULT_BYTES = 14 * 52 + 160;

    private final ScriptedExecutors executors = new ScriptedExecutors(SampleGenesis.VERIFIER);
    private final List<WeakReference<ProvenResult>> firstResults = new ArrayList<>();
    private long heldReplies;

    @Test
    void theResultsThatWaitFromAllExecutorsTogetherAreBounded() {
        List<Transaction> backlog =
                IntStream.rangeClosed(1, TRANSFERS).mapToObj(this::transfer).toList();

        Answer _ = executors.answerTo(
                (client, answer) -> {
                    backlog.forEach(transfer -> client.submit(transfer, ScriptedExecutors.TIMEOUT_MILLIS, answer));
                    executors.after(100, () -> answerAll(backlog));
                },
                (_, _) -> {});

        assertThat(heldReplies * TRANSFERS * RESULT_BYTES)
                .as("the bytes of the %d replies that the client held", heldReplies)
                .isBetween(1L << 20, 128L << 20);
    }

    /** The replies come while one check runs. They are counted before that check ends. */
    private void answerAll(List<Transaction> backlog) {
        List<TransactionKey> keys = backlog.stream().map(Transaction::key).toList();
        for (int round = 0; round < REPLIES_EACH; round++) {
            for (NodeId executor : SampleGenesis.GENESIS.execution().nodes()) {
                executors.say(executor, outcomes(keys));
            }
        }
        executors.after(1, () -> {
            System.gc();
            heldReplies = firstResults.stream()
                    .filter(result -> !result.refersTo(null))
                    .count();
        });
    }

    private ClientMessage.Outcomes outcomes(List<TransactionKey> keys) {
        List<ProvenResult> results = keys.stream()
                .map(key -> new ProvenResult(new Result(key, Outcome.SETTLED), 0, PATH))
                .toList();
        firstResults.add(new WeakReference<>(results.getFirst()));
        var block = new ProvenBlock(new BlockRecord(1, Hash.ZERO, 0, TRANSFERS, Hash.ZERO, 0, Hash.ZERO), PATH);
        return new ClientMessage.Outcomes(
                SampleGenesis.unsignedSeal(1, new StateSummary(1, Hash.ZERO, Hash.ZERO)),
                List.of(new BlockResults(block, results)));
    }

    private Transaction transfer(int amount) {
        TransactionBody sample = SampleGenesis.transfer(amount, List.of(FARMER));
        var body = new TransactionBody(
                sample.networkTag(),
                TransactionId.at(executors.wallMillis(), new SplittableRandom(amount)),
                0,
                List.of(FARMER.publicKey()),
                sample.operations(),
                sample.memo());
        return Transaction.signAlone(SampleGenesis.GENESIS, body, FARMER);
    }
}

package granary.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage.Refusals;
import granary.protocol.message.ClientMessage.RefusalsRequest;
import granary.protocol.state.Outcome;
import granary.protocol.state.RefusalPage;
import granary.protocol.state.RefusalQuery;
import granary.protocol.state.Result;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** As many executors as may lie hide a refusal, and answer first and twice. */
class RefusalReaderTest {
    private static final int LIARS =
            SampleGenesis.VERIFIER.genesis().execution().quorum() - 1;
    private static final TransactionKey KEY =
            new TransactionKey(1, TransactionId.at(1, new SplittableRandom(1)), Hash.ZERO);
    private static final RefusalPage TRUE = new RefusalPage(List.of(new Result(KEY, Outcome.INSUFFICIENT_FUNDS)), 6, 0);
    private static final RefusalPage FALSE = new RefusalPage(List.of(), 6, 0);

    private final ScriptedExecutors executors = new ScriptedExecutors(SampleGenesis.VERIFIER);

    @Test
    void theHonestAreAskedAgainAndBelieved() {
        assertThat(read((executor, request) -> {
                    if (executors.steadyMillis() > 0) {
                        executors.say(executor, new Refusals(request.request(), TRUE));
                    }
                }))
                .contains(TRUE);
    }

    @Test
    void theLiarsAloneAreNotBelieved() {
        assertThat(read((_, _) -> {})).isEmpty();
        assertThat(executors.unwanted).hasSize(LIARS);
    }

    private Optional<RefusalPage> read(BiConsumer<NodeId, RefusalsRequest> honest) {
        return executors.answerTo(
                (client, answer) ->
                        client.refusals(new RefusalQuery(1, 0, 5), ScriptedExecutors.TIMEOUT_MILLIS, answer),
                (executor, message) -> {
                    var request = (RefusalsRequest) message;
                    if (executor.index() < LIARS) {
                        executors.say(executor, new Refusals(request.request(), FALSE));
                        executors.say(executor, new Refusals(request.request(), FALSE));
                    } else {
                        honest.accept(executor, request);
                    }
                });
    }
}

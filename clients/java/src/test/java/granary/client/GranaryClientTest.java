package granary.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.client.answer.Answer;
import granary.client.answer.RangeReading;
import granary.protocol.crypto.Signer;
import granary.protocol.register.LeafRange;
import granary.protocol.transaction.Transaction;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** With no node to reach. */
@Timeout(120)
class GranaryClientTest {
    private static final Signer FARMER = SampleGenesis.signer("farmer");

    private final ClientRuntime runtime = new ClientRuntime(1);
    private final GranaryClient client = GranaryClient.connect(
            runtime, DirectorySource.unstored(SampleGenesis.VERIFIER), 0, SampleGenesis.signer("client"), _ -> false);
    private final Transaction transfer =
            Transaction.signAlone(SampleGenesis.GENESIS, SampleGenesis.transfer(5, List.of(FARMER)), FARMER);

    @AfterEach
    void close() {
        runtime.close();
    }

    @Test
    void callbackMayWaitForAnotherAnswerOfTheSameClient() {
        Answer second = client.submit(transfer, Duration.ofMillis(200))
                .thenApply(_ -> client.submit(transfer, Duration.ZERO).join())
                .join();

        assertThat(second).isEqualTo(new Answer.Unknown(transfer.key()));
    }

    @Test
    void closingEndsWhatIsOpenAndWhatComesLater() {
        CompletableFuture<Answer> open = client.submit(transfer, Duration.ofDays(1));
        CompletableFuture<RangeReading> read = client.read(LeafRange.of(0), Duration.ofDays(1));

        client.close();

        assertThat(open.join()).isInstanceOf(Answer.Unknown.class);
        assertThatThrownBy(read::join).hasCauseInstanceOf(TimeoutException.class);
        assertThat(client.submit(transfer, Duration.ofDays(1)).join()).isInstanceOf(Answer.Unknown.class);
    }

    @Test
    void aClientOnAClosedRuntimeEndsItsCalls() {
        runtime.close();

        var late = GranaryClient.connect(
                runtime,
                DirectorySource.unstored(SampleGenesis.VERIFIER),
                0,
                SampleGenesis.signer("client"),
                _ -> false);

        assertThat(late.submit(transfer, Duration.ofDays(1)))
                .succeedsWithin(Duration.ofSeconds(60))
                .isInstanceOf(Answer.Unknown.class);
    }
}

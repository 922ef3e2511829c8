package granary.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.client.sign.SigningMode;
import granary.client.sign.SigningQueue;
import granary.protocol.crypto.Signer;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.verify.Verdict;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SigningQueueTest {
    private static final Signer FARMER = SampleGenesis.signer("farmer");
    private static final Signer BANK = SampleGenesis.signer("bank");

    /** Holds the signing back until a test has queued all that it means to. */
    private final CompletableFuture<Void> gate = new CompletableFuture<>();

    @Test
    void eachGivesEveryTransactionItsOwnSignature() {
        SigningQueue queue = queue(SigningMode.EACH, 500);

        assertThat(sign(queue, 300, _ -> List.of(FARMER)))
                .allMatch(signed -> signed.bytes().length() == 500);
        assertThat(queue.signaturesMade()).isEqualTo(300);
    }

    @ParameterizedTest
    @EnumSource
    void aRejectedTaskFailsItsRequestAndNoLaterOne(SigningMode mode) {
        var isFull = new AtomicBoolean(true);
        var queue = new SigningQueue(SampleGenesis.GENESIS, mode, 0, task -> {
            if (isFull.getAndSet(false)) {
                throw new RejectedExecutionException();
            }
            task.run();
        });
        TransactionBody body = SampleGenesis.transfer(1, List.of(FARMER));

        assertThat(queue.sign(body, FARMER))
                .failsWithin(Duration.ofSeconds(30))
                .withThrowableThat()
                .withCauseInstanceOf(RejectedExecutionException.class);
        assertThat(queue.sign(body, FARMER)).succeedsWithin(Duration.ofSeconds(30));
    }

    @Test
    void sharedCoversUpTo128AndStillPadsExactlyAfterTheMemo() {
        SigningQueue queue = queue(SigningMode.SHARED, 500);

        assertThat(sign(queue, 301, _ -> List.of(FARMER))).allSatisfy(signed -> {
            assertThat(signed.bytes().length()).isEqualTo(500);
            assertThat(signed.body().memo().array()).startsWith("wheat".getBytes(StandardCharsets.UTF_8));
        });
        assertThat(queue.signaturesMade()).isEqualTo(3);
    }

    @Test
    void smallSizeSharesAmongFewerSoThatThePathsFit() {
        SigningQueue queue = queue(SigningMode.SHARED, 230);

        assertThat(sign(queue, 16, _ -> List.of(FARMER)))
                .allMatch(signed -> signed.bytes().length() == 230);
        assertThat(queue.signaturesMade()).isEqualTo(4);
    }

    @Test
    void bodiesShareSignaturesOnlyWithThoseOfTheSameSigners() {
        SigningQueue queue = queue(SigningMode.SHARED, 0);

        sign(queue, 20, index -> index % 2 == 0 ? List.of(FARMER) : List.of(BANK, FARMER));

        assertThat(queue.signaturesMade()).isEqualTo(3);
    }

    @Test
    void bodyThatCannotFitOrNamesOtherSignersIsTurnedDown() {
        TransactionBody body = SampleGenesis.transfer(1, List.of(FARMER));

        assertThat(queue(SigningMode.EACH, 100).sign(body, FARMER)).isCompletedExceptionally();
        assertThatThrownBy(() -> queue(SigningMode.EACH, 0).sign(body, BANK))
                .isInstanceOf(IllegalArgumentException.class);
    }

    private SigningQueue queue(SigningMode signing, int paddedBytes) {
        return new SigningQueue(SampleGenesis.GENESIS, signing, paddedBytes, gate::thenRunAsync);
    }

    private List<Transaction> sign(SigningQueue queue, int count, IntFunction<List<Signer>> signers) {
        List<CompletableFuture<Transaction>> futures = IntStream.range(0, count)
                .mapToObj(
                        index -> queue.sign(SampleGenesis.transfer(index, signers.apply(index)), signers.apply(index)))
                .toList();
        gate.complete(null);
        List<Transaction> signed = futures.stream().map(CompletableFuture::join).toList();
        assertThat(SampleGenesis.VERIFIER
                        .batches()
                        .transactions(signed.stream().map(Transaction::bytes).toList()))
                .allMatch(Verdict::holds);
        return signed;
    }
}

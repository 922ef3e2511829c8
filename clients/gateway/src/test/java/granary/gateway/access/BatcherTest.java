package granary.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BatcherTest {
    private final Semaphore begun = new Semaphore(0);
    private final Semaphore mayEnd = new Semaphore(0);
    private final Batcher<String, List<String>> batcher = new Batcher<>(batch -> {
        begun.release();
        mayEnd.acquireUninterruptibly();
        if (batch.contains("bad")) {
            throw new IllegalStateException("the disk is full");
        }
        return batch;
    });

    @Test
    void whatComesDuringABatchSharesTheNextUnlessItsCallerHasGivenUp() {
        CompletableFuture<List<String>> first = batcher.submit("first");
        begun.acquireUninterruptibly();
        CompletableFuture<List<String>> second = batcher.submit("second");
        batcher.submit("impatient").cancel(false);
        CompletableFuture<List<String>> third = batcher.submit("third");

        mayEnd.release();
        assertThat(first.join()).containsExactly("first");
        assertThat(second).isNotDone();

        mayEnd.release();
        assertThat(second.join()).containsExactly("second", "third").isEqualTo(third.join());
    }

    @Test
    void aFailureReachesAllOfItsBatchAndNoOther() {
        var _ = batcher.submit("first");
        begun.acquireUninterruptibly();
        List<CompletableFuture<List<String>>> failing = List.of(batcher.submit("bad"), batcher.submit("good"));
        mayEnd.release(3);

        failing.forEach(each -> assertThatThrownBy(each::join).hasRootCauseMessage("the disk is full"));
        assertThat(batcher.submit("later").join()).containsExactly("later");
    }
}

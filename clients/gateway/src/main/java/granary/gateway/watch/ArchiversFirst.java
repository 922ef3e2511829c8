package granary.gateway.watch;

import granary.protocol.message.Message;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Asks for blocks of any age in a ledger that prunes. An orderer says nothing of a block that it has pruned, so every turn goes to an
 * archiver. A request that is repeated goes to an orderer too, which may have the block if no archiver works. It serves one caller at a time.
 */
final class ArchiversFirst implements PacedRequests.Sender {
    private final PacedRequests.Sender archivers;
    private final PacedRequests.Sender orderers;
    private @Nullable Message last;

    ArchiversFirst(PacedRequests.Sender archivers, PacedRequests.Sender orderers) {
        this.archivers = archivers;
        this.orderers = orderers;
    }

    @Override
    public void sendToNext(Message request, Predicate<Message> isAnswer, CompletableFuture<Message> answer) {
        archivers.sendToNext(request, isAnswer, answer);
        if (request.equals(last)) {
            orderers.sendToNext(request, isAnswer, answer);
        }
        last = request;
    }
}

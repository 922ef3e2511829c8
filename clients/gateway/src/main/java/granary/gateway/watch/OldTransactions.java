package granary.gateway.watch;

import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.membership.Directory;
import granary.protocol.message.ClientMessage.Transactions;
import granary.protocol.message.ClientMessage.TransactionsRequest;
import granary.protocol.message.Message;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Verified;
import granary.runtime.ClientRuntime;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Asks one archiver after another for transactions whose blocks the other nodes may have pruned. It is thread-safe. */
final class OldTransactions {
    /** The wait before the next archiver is asked as well. A late answer still counts. */
    private static final long TURN_MILLIS = 700;

    private final Supplier<Directory> newest;
    private final BlockSource archivers;

    OldTransactions(ClientRuntime runtime, Supplier<Directory> newest, Signer clientKey) {
        this.newest = newest;
        archivers = new BlockSource(
                runtime,
                newest.get(),
                clientKey,
                node -> node.layer() == Layer.EXECUTION,
                new RoundRobin(() -> archiversOf(newest.get().epoch()), _ -> true));
    }

    /** The executors that keep every block. */
    static List<NodeId> archiversOf(Epoch epoch) {
        return epoch.execution().seated().stream()
                .filter(epoch.terms().pruning()::keepsAll)
                .toList();
    }

    /** A key has its body's hash, and a body names its signers. So a transaction with that key and true signatures is the one that ran. */
    List<Transaction> fetch(TransactionsRequest request, Supplier<Duration> timeLeft)
            throws InterruptedException, TimeoutException {
        var answer = new CompletableFuture<Message>();
        try {
            while (timeLeft.get().isPositive()) {
                archivers.sendToNext(
                        request, message -> verified(request, message).isPresent(), answer);
                Optional<List<Transaction>> found = OptionalReplies.await(
                                answer.copy().orTimeout(TURN_MILLIS, TimeUnit.MILLISECONDS))
                        .flatMap(message -> verified(request, message));
                if (found.isPresent()) {
                    return found.get();
                }
            }
            throw new TimeoutException("no archiver supplied the transactions of block " + request.height());
        } finally {
            answer.cancel(false);
        }
    }

    private Optional<List<Transaction>> verified(TransactionsRequest request, Message message) {
        return message instanceof Transactions(var offered)
                        && newest.get().verifier().batches().transactionsWith(request.keys(), offered)
                                instanceof Verified<List<Transaction>> verified
                ? Optional.of(verified.value())
                : Optional.empty();
    }
}

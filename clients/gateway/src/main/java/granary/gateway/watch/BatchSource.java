package granary.gateway.watch;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Signer;
import granary.protocol.follow.PieceFetcher;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.membership.Directory;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Machine;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import granary.runtime.HostedClient;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Fetches a batch's pieces from the storage nodes, and rebuilds and verifies the batch. It connects on first use. */
final class BatchSource {
    private final ClientRuntime runtime;
    private final Supplier<Directory> directory;
    private final Signer clientKey;
    private final ReentrantLock turn = new ReentrantLock(true);
    private @Nullable HostedClient<FetchMachine> fetcher;
    private boolean closed;

    /** @param block orders the batch that is being fetched, and so finds it in the packs if its paths have been pruned */
    private record FetchMachine(Verifier first, PieceFetcher pieces, AtomicReference<@Nullable BlockHeader> block)
            implements Machine {
        FetchMachine {
            pieces.readPacks(_ -> block.get());
        }

        @Override
        public void start() {}

        @Override
        public void enter(Epoch epoch) {
            pieces.enter(first.in(epoch));
        }

        @Override
        public void connected(Peer peer) {
            if (peer instanceof NodeId node) {
                pieces.connected(node);
            }
        }

        @Override
        public void receive(Peer sender, Message message) {
            if (message instanceof StorageMessage.PiecesAnswer answer) {
                pieces.receive(sender, answer);
            }
        }
    }

    BatchSource(ClientRuntime runtime, Supplier<Directory> directory, Signer clientKey) {
        this.runtime = runtime;
        this.directory = directory;
        this.clientKey = clientKey;
    }

    /**
     * Returns an empty list if the batch is void, and no list if its pieces did not come in time. The caller has
     * checked the availability certificate.
     */
    Optional<List<Transaction>> transactions(BlockHeader block, CertifiedBatch batch, Duration timeout)
            throws InterruptedException {
        return pieces(block, batch, timeout)
                .map(pieces -> directory.get().verifier().batches().batch(batch.header(), pieces)
                                instanceof Verified<List<Transaction>> sound
                        ? sound.value()
                        : List.of());
    }

    synchronized void close() {
        closed = true;
        if (fetcher != null) {
            fetcher.close();
        }
    }

    /** Fetches run one at a time, because a second fetch of the same batch would replace the first. */
    private Optional<List<Verified<Piece>>> pieces(BlockHeader block, CertifiedBatch batch, Duration timeout)
            throws InterruptedException {
        HostedClient<FetchMachine> hosted = dialed();
        var gathered =
                new CompletableFuture<List<Verified<Piece>>>().orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
        if (!turn.tryLock(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
            return Optional.empty();
        }
        try {
            hosted.post(machine -> {
                machine.block.set(block);
                machine.pieces.fetch(batch, gathered::complete);
            });
            return OptionalReplies.await(gathered);
        } finally {
            hosted.post(machine -> machine.pieces.cancel(batch.id()));
            turn.unlock();
        }
    }

    private synchronized HostedClient<FetchMachine> dialed() throws InterruptedException {
        if (closed) {
            throw new InterruptedException("the watching has ended");
        }
        if (fetcher == null) {
            Directory known = directory.get();
            fetcher = runtime.host(
                    DirectorySource.of(known),
                    clientKey,
                    node -> node.layer() == Layer.STORAGE,
                    host -> new FetchMachine(
                            known.verifier(), new PieceFetcher(known.verifier(), host), new AtomicReference<>()));
        }
        return fetcher;
    }
}

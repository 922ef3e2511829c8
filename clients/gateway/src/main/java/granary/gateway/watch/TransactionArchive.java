package granary.gateway.watch;

import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.chain.Block;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Layer;
import granary.protocol.membership.Directory;
import granary.protocol.message.ClientMessage.TransactionsRequest;
import granary.protocol.stripe.StripeReader;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import granary.runtime.ClientRuntime;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Fetches transactions that have run from the storage layer, or from the archivers once their block may have been pruned. It connects on first use, and is thread-safe. */
public final class TransactionArchive {
    /** A transaction counts as old this much before it may be pruned, since its id's time and this machine's clock may both be wrong. */
    private static final long SLACK_MILLIS = 60_000;

    private final ClientRuntime runtime;
    private final Supplier<Directory> newest;
    private final Signer clientKey;
    private final BatchSource batches;
    private @Nullable BlockSource blocks;
    private @Nullable OldTransactions old;

    public TransactionArchive(ClientRuntime runtime, Supplier<Directory> newest, Signer clientKey) {
        this.runtime = runtime;
        this.newest = newest;
        this.clientKey = clientKey;
        batches = new BatchSource(runtime, newest, clientKey);
    }

    /**
     * Returns these transactions, which have results at that height.
     *
     * @param others is given every transaction of the batches that had to be rebuilt
     */
    public Map<TransactionKey, Transaction> fetch(
            long height, Set<TransactionKey> wanted, Supplier<Duration> timeLeft, Consumer<Transaction> others)
            throws InterruptedException, TimeoutException {
        var found = new HashMap<TransactionKey, Transaction>();
        if (wanted.stream().anyMatch(this::isOld)) {
            for (List<TransactionKey> keys : wanted.stream()
                    .gather(Gatherers.windowFixed(TransactionsRequest.MAX_KEYS))
                    .toList()) {
                old().fetch(new TransactionsRequest(height, keys), timeLeft)
                        .forEach(transaction -> found.put(transaction.key(), transaction));
            }
            return found;
        }
        Block block = new SegmentSearch(newest.get().verifier(), new PacedRequests(blocks()))
                .from(height, timeLeft.get())
                .orElseThrow(() -> new TimeoutException("no orderer supplied block " + height))
                .blocks()
                .getFirst();
        for (CertifiedBatch batch : block.certificate().certified()) {
            for (Transaction transaction : batches.transactions(block.header(), batch, timeLeft.get())
                    .orElseThrow(() -> new TimeoutException("too few storage nodes supplied a piece of a batch"))) {
                others.accept(transaction);
                if (wanted.contains(transaction.key())) {
                    // One request may want a transaction from each of 10,000 batches, and must not keep those alive.
                    found.computeIfAbsent(transaction.key(), _ -> Transaction.parse(transaction.bytes()));
                }
            }
            if (found.size() == wanted.size()) {
                return found;
            }
        }
        throw new IllegalStateException("a sealed result is in none of the batches of block " + height);
    }

    private boolean isOld(TransactionKey key) {
        long ageMillis = System.currentTimeMillis() - key.id().timeMillis();
        return StripeReader.prunableAfterMillis(newest.get().epoch()).stream()
                .anyMatch(keepMillis -> ageMillis + SLACK_MILLIS > keepMillis);
    }

    private synchronized OldTransactions old() {
        if (old == null) {
            old = new OldTransactions(runtime, newest, clientKey);
        }
        return old;
    }

    private synchronized BlockSource blocks() {
        if (blocks == null) {
            blocks = new BlockSource(
                    runtime,
                    newest.get(),
                    clientKey,
                    node -> node.layer() == Layer.ORDERING,
                    new RoundRobin(
                            () -> newest.get().epoch().ordering().nodes(),
                            node -> !newest.get().epoch().terms().seat(node).isVacant()));
        }
        return blocks;
    }
}

package granary.execution.supply;

import static java.util.Objects.requireNonNull;

import granary.execution.ledger.PackedTransactions;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.evidence.Evidence;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage.Notarized;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.request.Priority;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.StorageVerifier;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Queues the finalized blocks that have not run yet, and fetches the batches of the first few. */
public final class ExecutionQueue {
    private static final Logger LOG = LoggerFactory.getLogger(ExecutionQueue.class);

    /** No further block is started while this much weight is being fetched or waiting to run. It is at most 24 MiB, and grows with the capacity. */
    private static final int MAX_STARTED_WEIGHT = 3 * Block.STANDARD_WEIGHT;

    /**
     * No further block is started while this many batches are being fetched or are waiting to run. Each started batch
     * may have a request in flight at every storage node.
     */
    private static final int MAX_STARTED_BATCHES = 256;

    /** No further block is started while this many are being fetched or are waiting to run. */
    private static final int MAX_STARTED_BLOCKS = 128;
    /** The ledger stops reading the block log while this many further blocks are waiting. */
    private static final int MAX_WAITING_BLOCKS = 128;

    /** The listener is called only from events of its own, never from inside a call to the queue. */
    public interface Listener {
        /** A {@link #poll} is worth trying again. */
        void batchChecked();

        void foundVoidBatch(Evidence.VoidBatch evidence);
    }

    private record Waiting(Block block, @Nullable VoteCertificate finalization, long arrivedMillis) {}

    private static final class Started {
        final Waiting source;

        /** The deliveries are null while the block's certificate is being checked. */
        @Nullable
        List<BatchDelivery> deliveries;

        Started(Waiting source) {
            this.source = source;
        }
    }

    private final Host host;
    private final Listener listener;
    private final BatchFetcher batches;
    private final NotarizedBlocks notarizedBlocks;
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private final Deque<Started> started = new ArrayDeque<>();
    private Verifier verifier;
    private int startedWeight;
    private int startedBatches;

    public ExecutionQueue(
            NodeIdentity identity, Host host, Priority priority, EvidenceStore evidenceStore, Listener listener) {
        verifier = identity.verifier();
        this.host = host;
        this.listener = listener;
        batches = new BatchFetcher(identity, host, priority, evidenceStore, listener);
        notarizedBlocks = new NotarizedBlocks(host, batches::onNotarized);
    }

    /** The blocks that are queued stay. Each is judged by the committees of its own epoch. */
    public void enter(Verifier next) {
        verifier = next;
        batches.enter(next);
    }

    /** The finalization is that of this very block, if there is one. */
    public void add(Block block, @Nullable VoteCertificate finalization) {
        notarizedBlocks.onFinal(block.header());
        waiting.add(new Waiting(block, finalization, host.clock().steadyMillis()));
        startMore();
    }

    /**
     * While the executor is loading or catching up, or ordered batches are waiting for room, forwarded pieces are only kept. To fetch
     * them later would add to the work of an executor that is already behind.
     */
    public void receive(NodeId holder, StorageMessage.Forwarded forwarded, boolean isAtTip) {
        batches.receive(holder, forwarded, isBehind(isAtTip));
    }

    public void connected(Peer peer) {
        batches.connected(peer);
    }

    public void tick(boolean isAtTip) {
        batches.reviewForwarders(isBehind(isAtTip));
    }

    public void receive(NodeId orderer, Notarized notarized) {
        notarizedBlocks.receive(verifier, orderer, notarized);
    }

    public void receive(Peer holder, StorageMessage.PiecesAnswer pieces) {
        batches.receive(holder, pieces);
    }

    /** The header of the block that is to run next, or null if there is none. */
    public @Nullable BlockHeader nextHeader() {
        Started next = started.peek();
        return next == null ? null : next.source.block.header();
    }

    /** Takes the next block, or returns null until all its batches have a verdict. An opening block waits for its handover. */
    public @Nullable ReadyBlock poll() {
        Started next = started.peek();
        List<BatchDelivery> deliveries = next == null ? null : next.deliveries;
        if (deliveries == null || deliveries.stream().anyMatch(delivery -> delivery.transactions == null)) {
            return null;
        }
        BlockHeader header = started.element().source.block.header();
        if (!verifier.epoch().knows(header.epoch())) {
            return null;
        }
        if (header.isOpening()) {
            batches.onOpening(header);
        }
        Waiting source = started.remove().source;
        startedWeight -= source.block.weight();
        startedBatches -= source.block.certificate().batches().size();
        startMore();
        List<PackedTransactions> transactions = deliveries.stream()
                .map(delivery -> requireNonNull(delivery.transactions))
                .toList();
        return new ReadyBlock(header, source.finalization, transactions, source.block.weight(), source.arrivedMillis);
    }

    /** Whether the caller should stop adding blocks for now. */
    public boolean isFull() {
        return waiting.size() >= MAX_WAITING_BLOCKS;
    }

    public void clear() {
        batches.abandonAll();
        started.clear();
        waiting.clear();
        startedWeight = 0;
        startedBatches = 0;
    }

    private boolean isBehind(boolean isAtTip) {
        return !isAtTip || !waiting.isEmpty();
    }

    private void startMore() {
        while (!waiting.isEmpty()
                && startedWeight < verifier.epoch().capacity().scaled(MAX_STARTED_WEIGHT)
                && startedBatches < MAX_STARTED_BATCHES
                && started.size() < MAX_STARTED_BLOCKS) {
            start(new Started(waiting.remove()));
        }
    }

    private void start(Started next) {
        Block block = next.source.block;
        started.add(next);
        startedWeight += block.weight();
        startedBatches += block.certificate().batches().size();
        batches.advanceTo(block.header().timeMillis());
        if (block.isEmpty()) {
            next.deliveries = List.of();
            return;
        }
        StorageVerifier ofBlock = verifier.at(block.header().epoch()).storage();
        host.workers().run(() -> ofBlock.certificate(block.certificate()), verdict -> {
            if (started.contains(next)) {
                next.deliveries = batches.deliver(block.header(), certifiedIn(block, verdict));
                listener.batchChecked();
            }
        });
    }

    private List<CertifiedBatch> certifiedIn(Block block, Verdict<AvailabilityCertificate> verdict) {
        if (verdict instanceof Rejected<AvailabilityCertificate>(Fault fault)) {
            block.batches().forEach(_ -> alarm(block, fault.explanation()));
            return List.of();
        }
        var timely = new ArrayList<CertifiedBatch>();
        for (CertifiedBatch batch : block.certificate().certified()) {
            if (batch.header().mayBeOrderedAt(block.header().timeMillis())) {
                timely.add(batch);
            } else {
                alarm(block, "the block's time is outside the batch's lifetime");
            }
        }
        return timely;
    }

    /** Nobody promised to store an uncertified batch, so a wait could last for ever. Every executor skips it alike. */
    private void alarm(Block block, String problem) {
        host.monitor().count("alarm.uncertified_batch", 1);
        LOG.error(
                "Block {} is final but names a batch that is not certified ({}). The batch is skipped. Too many orderers are faulty: tell all members.",
                block.height(),
                problem);
    }
}

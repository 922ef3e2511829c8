package granary.execution.supply;

import static java.util.Objects.requireNonNull;

import granary.execution.ledger.Instructions;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.Segment;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.NodeId;
import granary.protocol.locker.EvidenceLocker;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The finalized blocks that have not run yet, of which the first few are having their batches fetched. */
public final class BlockSupply {
    private static final Logger LOG = LoggerFactory.getLogger(BlockSupply.class);

    /** No further block is started while this much is being fetched or waiting to run. */
    private static final long MAX_STARTED_BYTES = 32 << 20;

    private static final int MAX_STARTED_BATCHES = 128;
    private static final int MAX_STARTED_BLOCKS = 128;
    private static final int MAX_WAITING_BLOCKS = 128;

    /** It is called only from events of their own, never from inside a call to the supply. */
    public interface Listener {
        /** A {@link #poll} is worth trying again. */
        void batchChecked();

        void foundVoidBatch(NodeId disperser);
    }

    private record Waiting(Block block, @Nullable VoteCertificate finalization, long arrivedMillis) {}

    private record Started(Waiting source, List<Delivery> deliveries) {
        long bytes() {
            return deliveries.stream()
                    .mapToLong(delivery -> delivery.certificate.header().length())
                    .sum();
        }
    }

    private final Host host;
    private final Listener listener;
    private final Courier courier;
    private final Announcements announcements;
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private final Deque<Started> started = new ArrayDeque<>();
    private long startedBytes;
    private int startedBatches;
    private long latestMillis;

    public BlockSupply(Verifier verifier, Host host, EvidenceLocker locker, Listener listener) {
        this.host = host;
        this.listener = listener;
        courier = new Courier(verifier, host, locker, this::onDelivered, listener::foundVoidBatch);
        announcements = new Announcements(verifier.genesis(), courier);
    }

    public void add(Verified<Segment> verified) {
        Segment segment = verified.value();
        for (Block block : segment.blocks()) {
            VoteCertificate own = segment.finalization().finalizes(block.digest()) ? segment.finalization() : null;
            waiting.add(new Waiting(block, own, host.clock().steadyMillis()));
        }
        startMore();
    }

    /** Ignored while ordered batches are waiting for room. */
    public void announce(NodeId disperser, AvailabilityCertificate certificate) {
        if (waiting.isEmpty()) {
            announcements.add(disperser, certificate, latestMillis);
        }
    }

    public void receive(NodeId sender, StorageMessage.Pieces pieces) {
        courier.receive(sender, pieces);
    }

    /** The next block, once all its batches have a verdict and it has been here for that long. */
    public @Nullable ReadyBlock poll(long holdMillis) {
        Started next = started.peek();
        if (next == null
                || host.clock().steadyMillis() - next.source.arrivedMillis < holdMillis
                || next.deliveries.stream().anyMatch(delivery -> delivery.transactions == null)) {
            return null;
        }
        started.remove();
        startedBytes -= next.bytes();
        startedBatches -= next.deliveries.size();
        startMore();
        Waiting source = next.source;
        var batches = new ArrayList<Instructions>();
        for (Delivery delivery : next.deliveries) {
            if (delivery.fault != null) {
                alarm(source.block, delivery.fault.explanation());
            }
            batches.add(requireNonNull(delivery.transactions));
        }
        return new ReadyBlock(source.block.header(), source.finalization, batches, source.arrivedMillis);
    }

    /** Whether the caller should stop adding blocks for now. */
    public boolean isFull() {
        return waiting.size() >= MAX_WAITING_BLOCKS;
    }

    public void clear() {
        started.forEach(block -> block.deliveries.forEach(courier::abandon));
        started.clear();
        waiting.clear();
        startedBytes = 0;
        startedBatches = 0;
        announcements.forgetExpiredAt(Long.MAX_VALUE);
    }

    private void startMore() {
        while (!waiting.isEmpty()
                && startedBytes < MAX_STARTED_BYTES
                && startedBatches < MAX_STARTED_BATCHES
                && started.size() < MAX_STARTED_BLOCKS) {
            Started next = start(waiting.remove());
            started.add(next);
            startedBytes += next.bytes();
            startedBatches += next.deliveries.size();
        }
    }

    private Started start(Waiting next) {
        latestMillis = next.block.header().timeMillis();
        var deliveries = new ArrayList<Delivery>();
        for (AvailabilityCertificate certificate : next.block.certificates()) {
            if (certificate.header().mayBeOrderedAt(latestMillis)) {
                deliveries.add(announcements.claim(certificate));
            } else {
                alarm(next.block, "the block's time is outside the batch's life");
            }
        }
        announcements.forgetExpiredAt(latestMillis);
        return new Started(next, deliveries);
    }

    private void onDelivered(Delivery delivery) {
        Fault fault = delivery.fault;
        NodeId announcer = fault == null ? null : announcements.senderOf(delivery);
        if (fault != null && announcer != null) {
            host.monitor().blame(announcer, fault);
        }
        listener.batchChecked();
    }

    /** Nobody promised to keep such a batch, so waiting for it could be for ever. Every executor skips it alike. */
    private void alarm(Block block, String problem) {
        host.monitor().count("alarm.uncertified_batch", 1);
        LOG.error(
                "Block {} is final but names a batch that is not certified ({}). The batch is skipped. Too many orderers are faulty: tell all members.",
                block.height(),
                problem);
    }
}

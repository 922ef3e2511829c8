package granary.testbed.audit;

import granary.execution.ledger.Ledger;
import granary.execution.ledger.RanBlock;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Segment;
import granary.protocol.crypto.Hash;
import granary.protocol.follow.ChainFollower;
import granary.protocol.follow.PieceFetcher;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.state.Attestation;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the finalized chain from genesis. Batches are fetched and checked in parallel, a bounded way ahead of the blocks,
 * which run one at a time and only as far as the caller has asked.
 */
public final class Replay implements Machine {
    private static final int MAX_BATCHES_AHEAD = 2 * Block.MAX_CERTIFICATES;
    private static final int MAX_BYTES_AHEAD = 3 * Block.MAX_NAMED_BYTES;
    private static final int BYTES_PER_RUN = 8 << 20;
    private static final int MAX_BLOCKS_AHEAD = 512;

    /** One block that has run, with the attestation that an honest executor signs for it. */
    public record Replayed(Attestation attestation, int batches, int voidBatches, int results) {}

    /** One certificate of a block, on its way to becoming transactions. A void batch has none. */
    private static final class Slot {
        final AvailabilityCertificate certificate;
        final long blockMillis;
        List<Transaction> transactions = List.of();
        boolean done;

        Slot(AvailabilityCertificate certificate, long blockMillis) {
            this.certificate = certificate;
            this.blockMillis = blockMillis;
        }
    }

    private record Waiting(BlockHeader header, List<Slot> slots) {}

    private final Verifier verifier;
    private final Host host;
    private final Ledger ledger;
    private final Consumer<Replayed> replayed;
    private final ChainFollower chain;
    private final PieceFetcher pieces;
    private final Deque<Waiting> blocks = new ArrayDeque<>();
    private final Deque<Slot> unopened = new ArrayDeque<>();
    private final Set<Hash> fetching = new HashSet<>();
    private int batchesAhead;
    private long bytesAhead;
    private long lastWantedHeight;
    private boolean running;

    /** Takes over a ledger at height 0. */
    public Replay(Verifier verifier, Host host, Ledger ledger, Consumer<Replayed> replayed) {
        this.verifier = verifier;
        this.host = host;
        this.ledger = ledger;
        this.replayed = replayed;
        chain = new ChainFollower(
                verifier, host, ChainFollower.Pace.LIVE, ledger.head().header(), this::follow);
        pieces = new PieceFetcher(verifier, host);
    }

    public void runTo(long height) {
        lastWantedHeight = height;
        advance();
    }

    /** The height of the chain, once a quorum of orderers has been heard and the replay has fetched that far. */
    public OptionalLong tipHeight() {
        return chain.hasReachedTip() ? OptionalLong.of(chain.head().height()) : OptionalLong.empty();
    }

    /** For the message of an audit that cannot go on. */
    public String waitingFor() {
        return blocks.isEmpty()
                ? "block " + (chain.head().height() + 1) + " from the ordering layer"
                : "the batches of block " + blocks.getFirst().header().height() + " from the storage layer";
    }

    @Override
    public void start() {
        chain.start();
    }

    @Override
    public void receive(Peer sender, Message message) {
        if (sender instanceof NodeId node && message instanceof ChainMessage answer) {
            chain.receive(node, answer);
        } else if (sender instanceof NodeId node && message instanceof StorageMessage.Pieces answer) {
            pieces.receive(node, answer);
        }
    }

    private void follow(Verified<Segment> segment) {
        for (Block block : segment.value().blocks()) {
            List<Slot> slots = block.certificates().stream()
                    .map(certificate -> new Slot(certificate, block.header().timeMillis()))
                    .toList();
            blocks.add(new Waiting(block.header(), slots));
            unopened.addAll(slots);
        }
        advance();
    }

    private void advance() {
        runReadyBlocks();
        while (!unopened.isEmpty()
                && batchesAhead < MAX_BATCHES_AHEAD
                && bytesAhead < MAX_BYTES_AHEAD
                && fetching.add(unopened.getFirst().certificate.batch())) {
            open(unopened.removeFirst());
        }
        if (blocks.size() < MAX_BLOCKS_AHEAD) {
            chain.resume();
        } else {
            chain.hold();
        }
    }

    private void open(Slot slot) {
        BatchHeader header = slot.certificate.header();
        batchesAhead++;
        bytesAhead += header.length();
        host.workers()
                .run(
                        () -> header.mayBeOrderedAt(slot.blockMillis)
                                && verifier.storage()
                                        .certificate(slot.certificate)
                                        .holds(),
                        certified -> {
                            if (certified) {
                                pieces.fetch(slot.certificate, fetched -> decode(slot, fetched));
                            } else {
                                close(slot);
                            }
                        });
    }

    private void decode(Slot slot, List<Verified<Piece>> fetched) {
        host.workers().run(() -> verifier.batches().batch(slot.certificate.header(), fetched), verdict -> {
            if (verdict instanceof Verified<List<Transaction>> batch) {
                slot.transactions = batch.value();
            }
            close(slot);
        });
    }

    private void close(Slot slot) {
        slot.done = true;
        fetching.remove(slot.certificate.batch());
        advance();
    }

    /**
     * The ledger is the one stage that cannot be spread over processors, so it must never wait: it has a thread that no
     * batch queues for, and takes several blocks at a time.
     */
    private void runReadyBlocks() {
        if (running) {
            return;
        }
        var ready = new ArrayList<Waiting>();
        long bytesBefore = bytesAhead;
        while (bytesBefore - bytesAhead < BYTES_PER_RUN && isReady(blocks.peekFirst())) {
            Waiting block = blocks.removeFirst();
            batchesAhead -= block.slots().size();
            block.slots()
                    .forEach(slot -> bytesAhead -= slot.certificate.header().length());
            ready.add(block);
        }
        if (!ready.isEmpty()) {
            running = true;
            host.workers().runInBackground(() -> ready.stream().map(this::run).toList(), results -> {
                running = false;
                results.forEach(replayed);
                advance();
            });
        }
    }

    private boolean isReady(@Nullable Waiting block) {
        return block != null
                && block.header().height() <= lastWantedHeight
                && block.slots().stream().allMatch(slot -> slot.done);
    }

    private Replayed run(Waiting block) {
        List<Slot> slots = block.slots();
        RanBlock ran = ledger.apply(
                block.header(),
                slots.stream().flatMap(slot -> slot.transactions.stream()).toList());
        int voidBatches =
                (int) slots.stream().filter(slot -> slot.transactions.isEmpty()).count();
        return new Replayed(
                ran.attestation(), slots.size(), voidBatches, ran.record().results());
    }
}

package granary.member.audit;

import static java.util.Objects.requireNonNull;

import granary.execution.ledger.ExecutedBlock;
import granary.execution.ledger.Ledger;
import granary.execution.ledger.PackedTransactions;
import granary.execution.ledger.keys.KeyLogGrowth;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.crypto.Hash;
import granary.protocol.follow.BlockDescent;
import granary.protocol.follow.ChainFollower;
import granary.protocol.follow.PieceFetcher;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.state.Attestation;
import granary.protocol.stripe.StripeReader;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The auditor's state machine, which fetches the finalized chain and its batches, and re-executes them.
 * Batches are fetched and checked in parallel, a bounded way ahead of the blocks, which run one at a time and only as
 * far as the caller has asked.
 */
public final class AuditReplay implements Machine {
    private static final int BATCHES_PER_WAVE = 64;
    private static final int MAX_BATCHES_AHEAD = 8 * BATCHES_PER_WAVE;
    private static final int MAX_BYTES_AHEAD = 6 * Block.STANDARD_WEIGHT * BatchHeader.BYTES_PER_UNIT;
    private static final int BYTES_PER_RUN = 8 << 20;
    private static final int MAX_BLOCKS_AHEAD = 512;

    /** One block that has run, with the attestation that an honest executor signs for it. */
    public record Replayed(
            Attestation attestation, int batches, int voidBatches, int results, List<KeyLogGrowth> keyLogs) {}

    /** One batch of a block, while it is fetched and decoded into transactions. A void batch has none. */
    private static final class Slot {
        final CertifiedBatch batch;
        final Block block;
        PackedTransactions transactions = PackedTransactions.NONE;
        boolean done;

        Slot(CertifiedBatch batch, Block block) {
            this.batch = batch;
            this.block = block;
        }
    }

    private record Waiting(BlockHeader header, List<Slot> slots) {}

    private final Host host;
    private final Ledger ledger;
    private final Consumer<ExecutedBlock> observer;
    private final Consumer<Replayed> replayed;
    private final ChainFollower chain;
    private final BlockDescent prunedBlocks;
    private final PieceFetcher pieces;
    private final Deque<Waiting> blocks = new ArrayDeque<>();
    private final Deque<Slot> unopened = new ArrayDeque<>();
    private final Map<Hash, BlockHeader> fetching = new HashMap<>();
    private Verifier verifier;
    private int batchesAhead;
    private long bytesAhead;
    private long lastWantedHeight;
    private long progressMillis;
    private long walkHeight;
    private boolean running;

    /** Takes over a ledger, and goes on from its head. */
    public AuditReplay(Verifier verifier, Host host, Ledger ledger, Consumer<Replayed> replayed) {
        this(verifier, host, ledger, _ -> {}, replayed);
    }

    /** The observer is shown each block in the task that has run it. */
    AuditReplay(
            Verifier verifier,
            Host host,
            Ledger ledger,
            Consumer<ExecutedBlock> observer,
            Consumer<Replayed> replayed) {
        this.observer = observer;
        this.verifier = verifier;
        this.host = host;
        this.ledger = ledger;
        this.replayed = replayed;
        chain = new ChainFollower(
                verifier, host, ChainFollower.Pace.PATIENT, ledger.head().header(), this::follow);
        chain.whileWalking(height -> {
            walkHeight = height;
            progressMillis = host.clock().steadyMillis();
        });
        prunedBlocks = chain.readPacks(verifier);
        pieces = PieceFetcher.patient(verifier, host);
        pieces.readPacks(fetching::get);
    }

    public void runTo(long height) {
        lastWantedHeight = height;
        advance();
    }

    /** Returns the chain's height, once a quorum of orderers has been heard and the replay has fetched that far. */
    public OptionalLong tipHeight() {
        return chain.hasReachedTip() ? OptionalLong.of(chain.head().height()) : OptionalLong.empty();
    }

    /** Returns the height to which the proof of the next blocks has come down, while the replay waits for it. */
    public OptionalLong walkHeight() {
        return blocks.isEmpty() && walkHeight > chain.head().height() + 1
                ? OptionalLong.of(walkHeight)
                : OptionalLong.empty();
    }

    /**
     * Returns the time since a batch came, or a walk down to the next block took a step. On a slow link a block's pieces may come after
     * those of later ones. Only so many are asked for ahead.
     */
    public long millisSinceProgress() {
        return host.clock().steadyMillis() - progressMillis;
    }

    /** Says what the replay waits for, for the error message of an audit that has stalled. */
    public String waitingFor() {
        boolean prunes = StripeReader.prunableAfterMillis(verifier.epoch()).isPresent();
        return blocks.isEmpty()
                ? "block " + (chain.head().height() + 1) + " from the ordering layer"
                        + (prunes ? " or the storage layer" : "")
                : "the batches of block " + blocks.getFirst().header().height() + " from the storage layer";
    }

    @Override
    public void start() {
        progressMillis = host.clock().steadyMillis();
        chain.start();
    }

    @Override
    public void enter(Epoch epoch) {
        verifier = verifier.in(epoch);
        chain.enter(verifier);
        pieces.enter(verifier);
        advance();
    }

    @Override
    public void connected(Peer peer) {
        if (peer instanceof NodeId node) {
            chain.connected(node);
            prunedBlocks.connected(node);
            pieces.connected(node);
        }
    }

    @Override
    public void receive(Peer sender, Message message) {
        if (message instanceof ChainMessage.Ancestors answer) {
            prunedBlocks.receive(sender, answer);
        } else if (message instanceof StorageMessage.ShardPart part) {
            prunedBlocks.receive(sender, part);
            pieces.receive(sender, part);
        } else if (sender instanceof NodeId node && message instanceof ChainMessage answer) {
            chain.receive(node, answer);
        } else if (message instanceof StorageMessage.Pieces answer) {
            pieces.receive(sender, answer);
        }
    }

    private void follow(Verified<ChainSegment> segment) {
        for (Block block : segment.value().blocks()) {
            List<Slot> slots = block.certificate().certified().stream()
                    .map(batch -> new Slot(batch, block))
                    .toList();
            blocks.add(new Waiting(block.header(), slots));
            unopened.addAll(slots);
        }
        advance();
    }

    private void advance() {
        runReadyBlocks();
        for (List<Slot> wave = nextWave(); !wave.isEmpty(); wave = nextWave()) {
            open(wave);
        }
        if (blocks.size() < MAX_BLOCKS_AHEAD) {
            chain.resume();
        } else {
            chain.hold();
        }
    }

    /** Batches are fetched in waves, so that requests to one storage node share a write, and so do its answers. */
    private List<Slot> nextWave() {
        var wave = new ArrayList<Slot>();
        while (!unopened.isEmpty()
                && wave.size() < BATCHES_PER_WAVE
                && batchesAhead + BATCHES_PER_WAVE <= MAX_BATCHES_AHEAD
                && bytesAhead < MAX_BYTES_AHEAD
                && fetching.putIfAbsent(
                                unopened.getFirst().batch.id(),
                                unopened.getFirst().block.header())
                        == null) {
            wave.add(unopened.removeFirst());
            bytesAhead += wave.getLast().batch.header().length();
        }
        batchesAhead += wave.size();
        return wave;
    }

    private void open(List<Slot> wave) {
        Verifier known = verifier;
        host.workers().run(() -> byWhetherCertified(wave, known), sorted -> {
            requireNonNull(sorted.get(true))
                    .forEach(slot -> pieces.fetch(slot.batch, fetched -> decode(slot, fetched)));
            requireNonNull(sorted.get(false)).forEach(this::close);
        });
    }

    /** A block's batches share one certificate, which is checked once for the wave. */
    private static Map<Boolean, List<Slot>> byWhetherCertified(List<Slot> wave, Verifier known) {
        var holds = new HashMap<Long, Boolean>();
        return wave.stream()
                .collect(Collectors.partitioningBy(slot ->
                        slot.batch.header().mayBeOrderedAt(slot.block.header().timeMillis())
                                && holds.computeIfAbsent(
                                        slot.block.height(),
                                        _ -> known.at(slot.block.header().epoch())
                                                .storage()
                                                .certificate(slot.block.certificate())
                                                .holds())));
    }

    private void decode(Slot slot, List<Verified<Piece>> fetched) {
        progressMillis = host.clock().steadyMillis();
        Verifier known = verifier;
        host.workers().run(() -> check(known, slot.batch.header(), fetched), transactions -> {
            slot.transactions = transactions;
            close(slot);
        });
    }

    private static PackedTransactions check(Verifier verifier, BatchHeader header, List<Verified<Piece>> fetched) {
        return verifier.batches().batch(header, fetched, PackedTransactions.packing(header.length()))
                        instanceof Verified<PackedTransactions> batch
                ? batch.value()
                : PackedTransactions.NONE;
    }

    private void close(Slot slot) {
        slot.done = true;
        fetching.remove(slot.batch.id());
        advance();
    }

    /**
     * Execution is the one stage that cannot run in parallel, so it must never wait: it has a thread that no batch
     * queues for, and takes several blocks at a time.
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
            block.slots().forEach(slot -> bytesAhead -= slot.batch.header().length());
            ready.add(block);
        }
        if (!ready.isEmpty()) {
            running = true;
            ledger.enter(verifier.epoch());
            host.workers().runInBackground(() -> ready.stream().map(this::run).toList(), results -> {
                running = false;
                results.forEach(replayed);
                advance();
            });
        }
    }

    private boolean isReady(@Nullable Waiting block) {
        return block != null
                && verifier.epoch().knows(block.header().epoch())
                && block.header().height() <= lastWantedHeight
                && block.slots().stream().allMatch(slot -> slot.done);
    }

    private Replayed run(Waiting block) {
        List<Slot> slots = block.slots();
        ExecutedBlock ran = ledger.applyPacked(
                block.header(), slots.stream().map(slot -> slot.transactions).toList());
        observer.accept(ran);
        int voidBatches = (int)
                slots.stream().filter(slot -> slot.transactions.count() == 0).count();
        return new Replayed(
                ran.attestation(), slots.size(), voidBatches, ran.record().results(), ran.keyLogs());
    }
}

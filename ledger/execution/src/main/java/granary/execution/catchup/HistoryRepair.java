package granary.execution.catchup;

import granary.execution.archive.Archive;
import granary.execution.chain.EchoedChain;
import granary.execution.index.EntryIndex;
import granary.execution.ledger.Ledger;
import granary.execution.ledger.LedgerSize;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.genesis.Peer;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.state.BlockRecord;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when peers are not going to supply the older results, entries or keys that this executor lacks, and then has a
 * {@link BackgroundReplay} make them. The executor keeps its ledger and goes on signing meanwhile.
 *
 * <p>The decision rests on nothing that a peer says, only on how long the blocks have been asked for. Each stretch that
 * peers complete earns them the time that its replay would take, and no more. So a Byzantine peer can neither start a
 * replay while an honest one serves at that pace, nor put one off by serving more slowly. Executors wait for different
 * times, so that the first replay usually ends, and supplies the others, before a second begins.
 */
public final class HistoryRepair {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryRepair.class);

    /**
     * An executor waits this long, per block of history, for each lower-numbered executor to replay first. Peers earn
     * this much time by serving one block.
     */
    private static final long TURN_MILLIS_PER_BLOCK = 10;

    /**
     * Peers earn one more millisecond for this many results in the blocks that they serve. A replay in the background
     * runs about this many transactions in a millisecond.
     */
    private static final long REPLAYED_RESULTS_PER_MILLI = 50;

    /** The wait for one such executor is at most this long, because it may be dead or not be an indexer. */
    private static final long LONGEST_TURN_MILLIS = 20 * 60_000;

    /** Peers earn this much time by serving a lost page of a key log. */
    private static final long MILLIS_PER_KEY_PAGE = 1000;

    private final Host host;
    private final EvidenceStore evidenceStore;
    private final EchoedChain chain;
    private final Archive archive;
    private final EntryIndex index;
    private final CheckpointKeeper checkpoints;
    private final LostKeyPages keyPages;
    private final long stallMillis;
    private final LongFunction<Ledger> genesisLedger;
    private @Nullable BackgroundReplay replay;
    private NodeIdentity identity;
    private long waitedMillis;
    private long tickMillis;
    private boolean lacksRoom;

    /** The function makes the ledger at height 0 from a layout seed. It runs as a task. */
    public HistoryRepair(
            NodeIdentity identity,
            Host host,
            EvidenceStore evidenceStore,
            EchoedChain chain,
            Archive archive,
            EntryIndex index,
            FileRepair files,
            long stallMillis,
            LongFunction<Ledger> genesisLedger) {
        this.identity = identity;
        this.host = host;
        this.evidenceStore = evidenceStore;
        this.chain = chain;
        this.archive = archive;
        this.index = index;
        checkpoints = files.checkpoints();
        keyPages = files.keyPages();
        this.stallMillis = stallMillis;
        this.genesisLedger = genesisLedger;
        tickMillis = host.clock().steadyMillis();
    }

    public void enter(NodeIdentity next) {
        identity = next;
        if (replay != null) {
            replay.enter(next.verifier());
        }
    }

    public void receive(Peer holder, StorageMessage.PiecesAnswer pieces) {
        if (replay != null) {
            replay.receive(holder, pieces);
        }
    }

    /** Returns the height that the replay has reached, if one is running. */
    public OptionalLong replayHeight() {
        return replay == null ? OptionalLong.empty() : OptionalLong.of(replay.height());
    }

    /** Gives up a replay whose ledger the heap has no room for. What it has stored stays, and the peers are still asked. */
    public void stopUnless(Predicate<Optional<LedgerSize>> hasRoom) {
        lacksRoom = !hasRoom.test(Optional.ofNullable(replay).flatMap(BackgroundReplay::size));
        if (lacksRoom) {
            if (replay != null) {
                LOG.warn(
                        "The heap has no room to replay history beyond block {}. Restart this node with more memory.",
                        replay.height());
            }
            stop();
        }
    }

    public boolean lacksRoom() {
        return lacksRoom;
    }

    public void stop() {
        waitedMillis = 0;
        if (replay != null) {
            replay.close();
            replay = null;
        }
    }

    boolean lacksKeys() {
        return keyPages.lastHeight() > 0;
    }

    void onStretchFilled(List<BlockRecord> stretch) {
        long results = stretch.stream().mapToLong(BlockRecord::results).sum();
        long earnedMillis = stretch.size() * TURN_MILLIS_PER_BLOCK + results / REPLAYED_RESULTS_PER_MILLI;
        waitedMillis = Math.max(0, waitedMillis - earnedMillis);
    }

    /** Time counts, and a replay runs, only while the node has no more urgent work than asking its peers for old blocks. */
    void tick(boolean asking) {
        long nowMillis = host.clock().steadyMillis();
        waitedMillis += asking ? nowMillis - tickMillis : 0;
        tickMillis = nowMillis;
        waitedMillis = Math.max(0, waitedMillis - keyPages.review() * MILLIS_PER_KEY_PAGE);
        long lastInGaps = Math.max(
                archive.lacksResults() ? archive.gap().heldFrom() - 1 : 0,
                index.held().highestMissing(index.held().top()));
        long lastMissing = Math.max(lastInGaps, keyPages.lastHeight());
        // A node that has pruned cannot replay, so it waits for an archiver to do that.
        if (lastMissing == 0 || archive.excusedHeight() > 0) {
            stop();
        } else if (replay != null && replay.hasPassed(lastMissing)) {
            // What is still missing lies below the replay's checkpoint, or is a page of keys that has yet to be filed.
            waitedMillis = lastInGaps == lastMissing ? waitedMillis : 0;
            replay.close();
            replay = null;
        } else if (replay != null) {
            replay.allowThrough(asking ? lastMissing : 0);
        } else if (waitedMillis > timeoutMillis(lastMissing)) {
            host.monitor().count(archive.gap().isClosed() ? "index.replays" : "replays_from_genesis", 1);
            long layoutSeed = host.random().nextLong();
            Supplier<Optional<Ledger>> nearest = checkpoints.loaderBelow(lastMissing, this::isHeld, layoutSeed);
            replay = new BackgroundReplay(
                    identity,
                    host,
                    evidenceStore,
                    chain,
                    archive,
                    index,
                    keyPages,
                    () -> nearest.get().orElseGet(() -> genesisLedger.apply(layoutSeed)));
        }
    }

    private boolean isHeld(long height) {
        return !archive.gaps().touches(height, height)
                && !keyPages.mayTouch(height)
                && (!index.isKept() || index.held().has(height));
    }

    private long timeoutMillis(long blocks) {
        long turnMillis = Math.min(LONGEST_TURN_MILLIS, stallMillis + blocks * TURN_MILLIS_PER_BLOCK);
        return 3 * stallMillis + identity.self().index() * turnMillis;
    }
}

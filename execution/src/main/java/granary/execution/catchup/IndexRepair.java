package granary.execution.catchup;

import granary.execution.archive.Archive;
import granary.execution.index.EntryIndex;
import granary.execution.ledger.Ledger;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a hole in the index is not going to be filled by peers, and then has an {@link IndexReplay} fill it.
 *
 * <p>The decision rests on nothing that a peer says, only on how long the hole has been asked for. Each stretch that
 * peers complete earns them the time that its replay would take, and no more. So a Byzantine peer can neither start a
 * replay while an honest indexer serves at that pace, nor put one off by serving more slowly.
 * Executors wait for different times, so that the first replay usually ends, and fills the others' holes, before
 * a second begins.
 */
public final class IndexRepair {
    private static final Logger LOG = LoggerFactory.getLogger(IndexRepair.class);

    /** An executor waits this long, per block of history, for each lower-numbered executor to replay first. */
    private static final long TURN_MILLIS_PER_BLOCK = 10;

    /** The wait for one such executor is at most this long, because it may be dead or not be an indexer. */
    private static final long LONGEST_TURN_MILLIS = 20 * 60_000;

    private final NodeIdentity identity;
    private final Host host;
    private final EvidenceStore evidenceStore;
    private final Archive archive;
    private final EntryIndex index;
    private final long stallMillis;
    private final LongFunction<Ledger> genesisLedger;
    private @Nullable IndexReplay replay;
    private long waitedMillis;
    private long tickMillis;

    /** The function makes the ledger at height 0 from a layout seed. It runs as a task. */
    public IndexRepair(
            NodeIdentity identity,
            Host host,
            EvidenceStore evidenceStore,
            Archive archive,
            EntryIndex index,
            long stallMillis,
            LongFunction<Ledger> genesisLedger) {
        this.identity = identity;
        this.host = host;
        this.evidenceStore = evidenceStore;
        this.archive = archive;
        this.index = index;
        this.stallMillis = stallMillis;
        this.genesisLedger = genesisLedger;
        tickMillis = host.clock().steadyMillis();
    }

    public void receive(NodeId orderer, ChainMessage message) {
        if (replay != null) {
            replay.receive(orderer, message);
        }
    }

    public void receive(NodeId holder, StorageMessage.Pieces pieces) {
        if (replay != null) {
            replay.receive(holder, pieces);
        }
    }

    /** Returns the height that the replay has reached, if one is running. */
    public OptionalLong replayHeight() {
        return replay == null ? OptionalLong.empty() : OptionalLong.of(replay.height());
    }

    public void stop() {
        waitedMillis = 0;
        if (replay != null) {
            replay.close();
            replay = null;
        }
    }

    void onStretchFilled(long blocks) {
        waitedMillis = Math.max(0, waitedMillis - blocks * TURN_MILLIS_PER_BLOCK);
    }

    /**
     * Time counts, and a replay runs, only while the node is free to ask its peers for the hole.
     *
     * @param askingThrough the height up to which the node is asking, or 0 while it has more urgent work
     */
    void tick(long askingThrough) {
        long nowMillis = host.clock().steadyMillis();
        waitedMillis += askingThrough > 0 ? nowMillis - tickMillis : 0;
        tickMillis = nowMillis;
        long lastMissing = index.held().highestMissing(index.held().top());
        if (lastMissing == 0) {
            stop();
        } else if (replay != null) {
            replay.allowThrough(askingThrough);
        } else if (waitedMillis > timeoutMillis(lastMissing)) {
            LOG.info(
                    "No indexer serves the entries that this one lacks. Replaying blocks 1 to {} for them.",
                    lastMissing);
            host.monitor().count("index.replays", 1);
            long layoutSeed = host.random().nextLong();
            replay = new IndexReplay(
                    identity.verifier(), host, evidenceStore, archive, index, () -> genesisLedger.apply(layoutSeed));
        }
    }

    private long timeoutMillis(long blocks) {
        long turnMillis = Math.min(LONGEST_TURN_MILLIS, stallMillis + blocks * TURN_MILLIS_PER_BLOCK);
        return 3 * stallMillis + identity.self().index() * turnMillis;
    }
}

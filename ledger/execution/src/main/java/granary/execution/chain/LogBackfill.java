package granary.execution.chain;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.crypto.Hash;
import granary.protocol.follow.serve.FinalBlocks;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage.AncestorsRequest;
import granary.protocol.port.Clock;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.verify.Fault;
import granary.protocol.verify.OrderingVerifier;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Fills the log's gap from the top down, where each block's hash proves the next. It first looks on its own disk, and
 * then asks executors and orderers alternately, and their leavers, since any of them may lack the chain. Each
 * source has a turn of fixed length, so one that is silent or slow wastes only its share of the time.
 */
final class LogBackfill {
    /** How long one source is asked for older blocks. */
    private static final long TURN_MILLIS = 2000;

    /** A source gets twice as long as the last useful answer took, within these limits. A later answer still counts. */
    private static final long LEAST_WAIT_MILLIS = 400;

    /** The longest wait for a source's answer. */
    private static final long MOST_WAIT_MILLIS = 8000;

    private final Host host;
    private final Disk disk;
    private final BlockLog log;

    /** When each source was asked for the gap's present top. Each may answer once. */
    private final Map<Peer, Long> askedMillis = new HashMap<>();

    private LogGap wanted = LogGap.NONE;
    private Verifier verifier;
    private List<List<Peer>> layers;
    private Peer source;
    private int turn;
    private long turnEndsMillis;
    private long waitMillis = LEAST_WAIT_MILLIS;
    private Clock.Timer timeout = Clock.Timer.NONE;
    private boolean checking;

    LogBackfill(NodeIdentity identity, Host host, Disk disk, BlockLog log) {
        verifier = identity.verifier();
        this.host = host;
        this.disk = disk;
        this.log = log;
        layers = sourcesOf(identity);
        turn = host.random().nextInt(Committee.MAX_SIZE);
        source = NodeId.ordering(0);
    }

    void enter(NodeIdentity next) {
        verifier = next.verifier();
        layers = sourcesOf(next);
        source = NodeId.ordering(0);
    }

    private static List<List<Peer>> sourcesOf(NodeIdentity identity) {
        Epoch epoch = identity.epoch();
        List<NodeId> left = epoch.terms()
                .leaversSince(epoch.at(Math.max(0, epoch.number() - 1)).terms());
        return Stream.of(Layer.EXECUTION, Layer.ORDERING)
                .map(layer -> Stream.<Peer>concat(
                                identity.others(layer).stream(),
                                left.stream()
                                        .filter(seat -> seat.layer() == layer)
                                        .map(Guest::leaver))
                        .toList())
                .toList();
    }

    /** Begins on the gap's next stretch, once the last one is on disk. */
    void onSynced() {
        LogGap gap = log.gap();
        if (gap.equals(wanted)
                || log.synced().filter(state -> state.gap().equals(gap)).isEmpty()) {
            return;
        }
        wanted = gap;
        askedMillis.clear();
        timeout.cancel();
        if (gap.blocks() > 0) {
            host.workers().runInBackground(() -> lowestOnDisk(gap), found -> {
                if (gap.equals(log.gap())) {
                    found.ifPresentOrElse(this::link, this::ask);
                }
            });
        }
    }

    void receive(Peer sender, ChainSegment segment) {
        LogGap gap = log.gap();
        if (checking || !gap.equals(wanted) || !segment.last().digest().equals(gap.digest())) {
            return;
        }
        Long sinceMillis = askedMillis.remove(sender);
        if (sinceMillis == null) {
            return;
        }
        long tookMillis = host.clock().steadyMillis() - sinceMillis;
        checking = true;
        OrderingVerifier ordering = verifier.ordering();
        host.workers().runInBackground(() -> ordering.segmentEndingOn(gap.digest(), segment), verdict -> {
            checking = false;
            switch (verdict) {
                case Rejected<ChainSegment>(Fault fault) -> host.monitor().blame(sender, fault);
                case Verified<ChainSegment> verified -> {
                    if (gap.equals(log.gap())) {
                        waitMillis = Math.clamp(2 * tookMillis, LEAST_WAIT_MILLIS, MOST_WAIT_MILLIS);
                        timeout.cancel();
                        log.fill(verified);
                        log.sync();
                    }
                }
            }
        });
    }

    /** Runs as a task, and returns the lowest block of a stretch that leads up to the gap's top. */
    private Optional<BlockHeader> lowestOnDisk(LogGap gap) {
        BlockHeader lowest = null;
        Hash digest = gap.digest();
        int bytes = 0;
        for (long height = gap.throughHeight();
                gap.contains(height) && bytes < FinalBlocks.MAX_SEGMENT_BYTES;
                height--) {
            Block block = LogTable.BLOCKS.get(disk, height, Block::read);
            if (block == null || !block.digest().equals(digest)) {
                break;
            }
            lowest = block.header();
            digest = lowest.parent();
            bytes += block.bytes();
        }
        return Optional.ofNullable(lowest);
    }

    private void link(BlockHeader lowest) {
        log.linkDownTo(lowest);
        log.sync();
    }

    private void ask() {
        long nowMillis = host.clock().steadyMillis();
        if (nowMillis >= turnEndsMillis) {
            source = nextSource();
            turnEndsMillis = nowMillis + TURN_MILLIS;
        }
        askedMillis.put(source, nowMillis);
        host.network().send(source, new AncestorsRequest(wanted.fromHeight(), wanted.throughHeight()));
        timeout.cancel();
        timeout = host.clock().after(waitMillis, () -> {
            turnEndsMillis = host.clock().steadyMillis();
            ask();
        });
    }

    /** Passes over nodes whose link is down. */
    private Peer nextSource() {
        for (int tries = 0; tries < 2 * Committee.MAX_SIZE; tries++) {
            turn = (turn + 1) & Integer.MAX_VALUE;
            List<Peer> layer = layers.get(turn % 2);
            Peer next = layer.get(turn / 2 % layer.size());
            if (host.network().isConnected(next)) {
                return next;
            }
        }
        return source;
    }
}

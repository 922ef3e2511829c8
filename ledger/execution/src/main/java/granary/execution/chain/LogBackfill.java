package granary.execution.chain;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.crypto.Hash;
import granary.protocol.follow.serve.FinalBlocks;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage.AncestorsRequest;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.Writes;
import granary.protocol.request.PageRequester;
import granary.protocol.request.Request;
import granary.protocol.salvage.SalvagedBlocks;
import granary.protocol.stripe.DecodedStripe;
import granary.protocol.stripe.StripeReader;
import granary.protocol.verify.Fault;
import granary.protocol.verify.OrderingVerifier;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Fills the log's gap from the top down, where each block's hash proves the next. It first looks on its own disk, and
 * then asks executors and orderers in turn, and their leavers, since any of them may lack the chain. Each
 * source has a turn of fixed length, so one that is silent or slow wastes only its share of the time.
 * In a ledger that prunes, what no source sends within a turn is read from the holders' packs, without finalizations.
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

    private final PageRequester pages;
    private final StripeReader stripes;
    private final boolean hasSalvage;
    private Runnable stopPacks = () -> {};
    private boolean isInPacks;
    private LogGap wanted = LogGap.NONE;
    private Verifier verifier;
    private boolean checking;

    LogBackfill(NodeIdentity identity, Host host, Disk disk, BlockLog log) {
        verifier = identity.verifier();
        this.host = host;
        this.disk = disk;
        this.log = log;
        hasSalvage = SalvagedBlocks.areOn(disk);
        stripes = new StripeReader(verifier, host);
        pages = new PageRequester(
                host,
                Request.inTurn(sourcesOf(identity), host.random().nextInt(Committee.MAX_SIZE)),
                LEAST_WAIT_MILLIS,
                MOST_WAIT_MILLIS,
                TURN_MILLIS);
    }

    void enter(NodeIdentity next) {
        verifier = next.verifier();
        pages.enterEpoch(sourcesOf(next));
        stripes.enter(next.epoch());
    }

    /** Spreads the executors evenly among the orderers. */
    static List<Peer> sourcesOf(NodeIdentity identity) {
        List<Peer> executors = withLeavers(identity, Layer.EXECUTION);
        var sources = new ArrayList<>(withLeavers(identity, Layer.ORDERING));
        int all = sources.size() + executors.size();
        for (int i = 0; i < executors.size(); i++) {
            sources.add(i * all / executors.size(), executors.get(i));
        }
        return sources;
    }

    private static List<Peer> withLeavers(NodeIdentity identity, Layer layer) {
        return Stream.<Peer>concat(identity.others(layer).stream(), Guest.leavers(identity.epoch(), layer).stream())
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
        pages.stop();
        stopPacks.run();
        if (gap.blocks() > 0) {
            host.workers().runInBackground(() -> lowestOnDisk(gap), found -> {
                if (gap.equals(log.gap())) {
                    found.ifPresentOrElse(this::link, hasSalvage ? () -> trySalvage(gap) : this::ask);
                }
            });
        }
    }

    void receive(Peer sender, ChainSegment segment) {
        LogGap gap = log.gap();
        if (checking
                || !gap.equals(wanted)
                || !segment.last().digest().equals(gap.digest())
                || !pages.answered(sender)) {
            return;
        }
        checking = true;
        OrderingVerifier ordering = verifier.ordering();
        host.workers().runInBackground(() -> ordering.segmentEndingOn(gap.digest(), segment), verdict -> {
            checking = false;
            switch (verdict) {
                case Rejected<ChainSegment>(Fault fault) -> host.monitor().blame(sender, fault);
                case Verified<ChainSegment> verified -> {
                    if (gap.equals(log.gap())) {
                        pages.stop();
                        isInPacks = false;
                        log.fill(verified);
                        log.sync();
                    }
                }
            }
        });
    }

    void receive(Peer holder, StorageMessage.ShardPart part) {
        stripes.receive(holder, part);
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

    private void trySalvage(LogGap gap) {
        host.workers()
                .runInBackground(
                        () -> SalvagedBlocks.downFrom(disk, gap.throughHeight(), gap.digest(), gap.fromHeight()),
                        run -> {
                            if (gap.equals(log.gap()) && run.blocks().isEmpty()) {
                                ask();
                            } else if (gap.equals(log.gap())) {
                                log.fill(run);
                                log.sync();
                            }
                        });
    }

    private void link(BlockHeader lowest) {
        log.linkDownTo(lowest);
        log.sync();
    }

    private void ask() {
        pages.ask(new AncestorsRequest(wanted.fromHeight(), wanted.throughHeight()));
        LogGap gap = wanted;
        stopPacks.run();
        stopPacks = host.clock().after(isInPacks ? 0 : TURN_MILLIS, () -> readPacks(gap))::cancel;
    }

    /** A charter that prunes may yet come. */
    private void readPacks(LogGap gap) {
        stopPacks = StripeReader.prunableAfterMillis(verifier.epoch()).isEmpty()
                ? host.clock().after(MOST_WAIT_MILLIS, () -> readPacks(gap))::cancel
                : stripes.read(gap.throughHeight(), gap.digest(), true, new FromPacks(gap));
    }

    private final class FromPacks implements StripeReader.Listener<List<Block>> {
        private final LogGap gap;

        FromPacks(LogGap gap) {
            this.gap = gap;
        }

        @Override
        public Optional<List<Block>> check(DecodedStripe stripe) {
            return Optional.of(stripe.blocks().stream()
                    .filter(block -> gap.contains(block.height()))
                    .toList());
        }

        @Override
        public void found(List<Block> blocks) {
            stopPacks.run();
            if (gap.equals(log.gap())) {
                pages.stop();
                isInPacks = true;
                log.fill(new SalvagedBlocks.Run(blocks, Collections.emptySortedMap(), new Writes()));
                log.sync();
            }
        }
    }
}

package granary.execution.chain;

import granary.execution.chain.LogState.Standing;
import granary.execution.supply.ExecutionQueue;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.crypto.Hash;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.follow.BlockDescent;
import granary.protocol.follow.ChainFollower;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.HostScope;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.Workers;
import granary.protocol.state.Attestation;
import granary.protocol.verify.Verified;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the chain into the block log, echoes it, and decides which blocks are confirmed. It does not depend on the
 * ledger, so it goes on while that loads, lags, takes a snapshot or has halted.
 */
public final class EchoedChain {
    private static final long NEVER = EchoTally.NEVER;

    /** A log that has stood below the opening block for this many ticks restarts from it, since only leavers may have the rest. */
    private static final int MAX_TICKS_BELOW_OPENING = 8;

    /** A stopped node's tip moves over at most this many stored blocks in a tick. */
    private static final int MAX_READS_A_TICK = 1024;

    public interface Listener {
        /** The height of the last block that the ledger has run. */
        long height();

        /** The log holds further blocks, or further ones are confirmed. */
        void logGrew();

        /** Blocks that had been read from the log, and were not confirmed, may have left it. */
        void logRestarted();

        /** Two confirmed blocks conflict, so more than f executors have lied or lost their logs. */
        void contradicted();
    }

    private final Host host;

    /** The scope of all but the server, which ends when the node leaves. */
    private final HostScope following;

    private final long delayMillis;
    private final int farBlocks;
    private final Listener listener;
    private final BlockLog log;
    private final ChainFollower follower;
    private final BlockDescent prunedBlocks;
    private final EchoTally tally;
    private final OwnLag lag;
    private final TimeCheck timeCheck;

    private final LogBackfill backfill;
    private final TipFinalization tipFinalization;
    private final ForkDetector forks;
    private final LogServer server;
    private final LogStatus status;
    private final RecoveryRounds recovery;
    private Committee executors;
    private BlockHeader opening;
    private PeerRelay relay;
    private EchoSender echoes;
    private int ticksWithoutBlock;
    private boolean hasLeft;

    /** The highest block that is known to be confirmed, until the log has been compared with it. */
    private @Nullable BlockHeader confirmedElsewhere;

    /** The highest block that has been there. The log may lack it, as when it began at a checkpoint. */
    private BlockHeader highestNoted;

    /** Whether a final block has been seen that continues another branch than the log's. */
    private boolean outgrown;

    /** The log's top when it first held every block that can have been final before this start. */
    private long startHeight = NEVER;

    /**
     * Opens the log on that disk.
     *
     * @param checkpoint gives the block of the ledger's checkpoint, at which a missing log begins
     * @param farBlocks a log that is further behind than this restarts from the tip, and fills in the rest afterwards
     */
    public EchoedChain(
            NodeIdentity identity,
            Host lasting,
            Disk disk,
            EvidenceStore evidenceStore,
            Supplier<BlockHeader> checkpoint,
            int farBlocks,
            Listener listener) {
        following = new HostScope(lasting);
        host = following.host();
        this.farBlocks = farBlocks;
        this.listener = listener;
        Epoch epoch = identity.epoch();
        executors = epoch.execution();
        opening = identity.verifier().opening();
        highestNoted = opening;
        List<NodeId> peers = identity.others(Layer.EXECUTION);
        delayMillis = epoch.timing().delayMillis();
        log = new BlockLog(epoch, host, disk, checkpoint, this::onSynced);
        follower = new ChainFollower(identity.verifier(), host, ChainFollower.Pace.LIVE, log.top(), this::onFinalized);
        follower.ifForked(this::onRival);
        prunedBlocks = follower.readPacks(identity.verifier());
        tally = new EchoTally(peers);
        lag = new OwnLag(log, tally);
        follower.paceWhile(() -> lag.isFar(executors, listener.height()));
        timeCheck = new TimeCheck(host.clock());
        relay = new PeerRelay(peers, executors.faults(), tally, follower);
        backfill = new LogBackfill(identity, host, disk, log);
        tipFinalization = new TipFinalization(identity, host, log);
        forks = new ForkDetector(identity.verifier(), host, evidenceStore, log);
        recovery = new RecoveryRounds(identity, host, disk, log, this::highestConfirmed, () -> highestNoted);
        echoes = new EchoSender(identity, host, log, recovery);
        server = new LogServer(lasting, disk, log, recovery);
        status = new LogStatus(host, executors.liveQuorum(), log, tally, timeCheck, forks, recovery);
    }

    public void start() {
        noteConfirmed(opening);
        follower.start();
        log.sync();
        recovery.start();
    }

    /** The handover confirms the opening block, whether the log has it yet or not. */
    public void enter(NodeIdentity next) {
        executors = next.epoch().execution();
        opening = next.verifier().opening();
        ticksWithoutBlock = 0;
        tally.changeTo(next.others(Layer.EXECUTION));
        relay = new PeerRelay(tally.peers(), executors.faults(), tally, follower);
        recovery.enter(next);
        echoes = new EchoSender(next, host, log, recovery);
        status.require(executors.liveQuorum());
        backfill.enter(next);
        tipFinalization.enter(next);
        forks.enter(next.verifier());
        follower.enter(next.verifier());
        if (confirmedElsewhere != null && isOfEndedEpoch(confirmedElsewhere)) {
            confirmedElsewhere = null;
        }
        onSealed(opening);
        startHeight = Math.min(startHeight, log.top().height());
        echoes.onSynced();
    }

    /** From now on the log is only served. */
    public void leave() {
        following.close();
        hasLeft = true;
    }

    /** Whether every block is synced, from the first through the opening block at least. */
    public boolean isComplete() {
        return log.gap().isClosed()
                && log.synced()
                        .filter(state -> state.gap().isClosed() && state.tip().epoch() >= opening.epoch())
                        .isPresent();
    }

    /** Knows what the orderers call the tip, which need not be confirmed. */
    public ChainFollower follower() {
        return follower;
    }

    public LogServer server() {
        return server;
    }

    public RecoveryRounds recovery() {
        return recovery;
    }

    public ClosedLog closedLog() {
        return new ClosedLog(log);
    }

    public LogStatus status() {
        return status;
    }

    /** Returns a reader that runs ahead of the echoes. Its caller must wait for {@link #isConfirmed} before it acts. */
    public LogReader reader(ExecutionQueue queue, Runnable fed) {
        return new LogReader(log, host.workers(), queue, _ -> true, fed);
    }

    public LogReader confirmedReader(Workers workers, ExecutionQueue queue, Runnable fed) {
        return new LogReader(log, workers, queue, log::isConfirmed, fed);
    }

    /** Whether the log's block of that height is confirmed. */
    public boolean isConfirmed(long height) {
        return log.isConfirmed(height);
    }

    /** Returns the digest of the log's block of that height, if it is at hand. This may read the disk. */
    public Optional<Hash> digest(long height) {
        return Optional.ofNullable(log.digest(height));
    }

    /** Takes note of a block that the ledger has finished or has taken from a snapshot, or that a handover holds. */
    public void onSealed(BlockHeader block) {
        noteConfirmed(block);
        step();
    }

    public void onEchoed(NodeId peer, BlockHeader block) {
        recovery.doubtStopOf(peer);
        if (block.height() < 0
                || block.epoch() < opening.epoch()
                || block.votingEpoch() > opening.epoch()
                || !tally.hears(peer)
                || recovery.isStopped()) {
            return;
        }
        int alike = tally.addEcho(peer, block);
        tally.match(peer, log::recentDigest);
        tally.conflictOfLatest(peer, log::recentDigest).ifPresent(height -> forks.onConflictingEcho(peer, height));
        if (alike >= executors.liveQuorum()) {
            noteConfirmed(block);
        } else if (alike >= executors.quorum()) {
            skipAheadIfLost(block);
        }
        expect(block.height());
        step();
    }

    /** An honest executor attests only a confirmed block. */
    public void onAttested(NodeId peer, Attestation attestation) {
        long height = attestation.height();
        expect(height);
        if (height > log.confirmedHeight()
                && tally.hears(peer)
                && tally.addAttestation(peer, attestation.block()) >= executors.quorum()) {
            if (attestation.block().equals(log.recentDigest(height))) {
                log.confirm(height);
            } else {
                tally.echoedHeader(attestation.block()).ifPresent(this::noteConfirmed);
            }
            step();
        }
    }

    public void receive(Peer sender, ChainMessage message) {
        if (server.answers(sender, message)) {
            return;
        }
        if (sender instanceof Guest && message instanceof ChainMessage.Ancestors(ChainSegment segment)) {
            backfill.receive(sender, segment);
            tipFinalization.receive(sender, segment.finalization());
        } else if (!(sender instanceof NodeId node) || node.layer() == Layer.STORAGE) {
            host.monitor().unexpected(sender);
        } else if (message instanceof ChainMessage.Ancestors answer) {
            backfill.receive(node, answer.segment());
            tipFinalization.receive(node, answer.segment().finalization());
            forks.receive(node, answer.segment());
            prunedBlocks.receive(node, answer);
        } else {
            if (message instanceof ChainMessage.Tip tip) {
                forks.onTip(node, tip);
            }
            follower.receive(node, message);
        }
    }

    public void receive(Peer holder, StorageMessage.ShardPart part) {
        prunedBlocks.receive(holder, part);
        backfill.receive(holder, part);
    }

    public void connected(Peer peer) {
        if (peer instanceof NodeId node && node.layer() == Layer.ORDERING) {
            follower.connected(node);
        } else if (peer instanceof NodeId node ? tally.hears(node) : Guest.isNewcomer(peer, Layer.EXECUTION)) {
            echoes.repeatTo(peer);
        }
        if (peer instanceof NodeId node && tally.hears(node)) {
            recovery.passStopTo(List.of(node));
        }
    }

    public void tick() {
        if (hasLeft) {
            server.serveParked();
            return;
        }
        echoes.repeatIfQuiet();
        recovery.repeatStop();
        outgrown |= log.top().epoch() < opening.epoch() && ++ticksWithoutBlock > MAX_TICKS_BELOW_OPENING;
        tipFinalization.tick();
        forks.tick();
        for (NodeId peer : tally.peers()) {
            tally.conflictOfLatest(peer, log::digest).ifPresent(height -> forks.onConflictingEcho(peer, height));
        }
        if (timeCheck.isDue(follower.tip())) {
            skipAheadIfLost(follower.tip());
        }
        relay.tick(recovery.isStopped());
        if (recovery.isStopped()) {
            standByAllThatIsDue();
        }
        server.serveParked();
        step();
        status.update();
    }

    /** A stopped node echoes nothing, and must report on whatever its peers have echoed, under whichever proof it got that. */
    private void standByAllThatIsDue() {
        LongStream.rangeClosed(log.head().height() + 1, log.writtenHeight())
                .limit(MAX_READS_A_TICK)
                .mapToObj(log.stored()::block)
                .takeWhile(block -> block != null && timeCheck.isDue(block.header()))
                .forEach(block -> log.standBy(block.header()));
    }

    /** A peer's word that a block exists makes the follower ask more orderers for it soon. */
    private void expect(long height) {
        if (height > log.top().height()) {
            follower.expectBlockWithin(delayMillis);
        }
    }

    private void onFinalized(Verified<ChainSegment> segment) {
        log.append(segment);
        // Peers must be able to fetch what is echoed from this log, so that needs a finalization of its own.
        if (segment.value().bridge().isEmpty()) {
            timeCheck.add(log.top());
        }
        outgrown = false;
        ticksWithoutBlock = 0;
        tally.matchAll(log::recentDigest);
        step();
        if (log.isBackedUp()) {
            follower.hold();
        }
    }

    private void onRival(ChainSegment rival) {
        forks.compare(rival);
        outgrown = true;
        if (log.top().height() > Math.max(log.head().height(), log.confirmedHeight())) {
            log.dropAboveTip();
            afterRestart();
        }
        step();
    }

    private void onSynced() {
        echoes.onSynced();
        if (!log.isBackedUp()) {
            follower.resume();
        }
        backfill.onSynced();
        server.serveParked();
        step();
        status.update();
    }

    /** Applies every rule whose conditions may have changed. */
    private void step() {
        joinConfirmedBlock();
        long ownHeight = echoes.height();
        long echoedHeight = recovery.isStopped() ? NEVER : tally.heightEchoedBy(executors.liveQuorum(), ownHeight);
        log.confirm(echoedHeight);
        timeCheck
                .takeDue(Math.max(log.confirmedHeight(), tally.heightEchoedBy(executors.quorum(), NEVER)))
                .filter(due -> due.height() > log.head().height())
                .ifPresent(log::standBy);
        endLossIfCovered(echoedHeight);
        log.sync();
        relay.askNearPeers();
        if (log.gap().isSevered() && log.confirmedHeight() >= log.gap().fromHeight()) {
            listener.contradicted();
        } else {
            listener.logGrew();
        }
    }

    private long highestConfirmed() {
        return Math.max(log.confirmedHeight(), confirmedElsewhere == null ? 0 : confirmedElsewhere.height());
    }

    private void noteConfirmed(BlockHeader block) {
        if (confirmedElsewhere == null || block.height() > confirmedElsewhere.height()) {
            confirmedElsewhere = block;
        }
        if (block.height() > highestNoted.height() || highestNoted.epoch() < opening.epoch()) {
            highestNoted = block;
        }
    }

    /** Leaving for a confirmed block breaks no promise, since no block that conflicts with it can be confirmed. */
    private void joinConfirmedBlock() {
        BlockHeader block = confirmedElsewhere;
        if (block == null
                || (log.isPruned(block.height()) && block.epoch() <= log.top().epoch())) {
            return;
        }
        Hash own = log.digest(block.height());
        if (own == null
                && !follower.isAstray()
                && !isFarAhead(block)
                && !(outgrown && block.height() > log.top().height())) {
            return;
        }
        confirmedElsewhere = null;
        if (block.digest().equals(own)) {
            log.confirm(block.height());
        } else if (block.height() <= log.confirmedHeight() && !overrulesJump(block)) {
            listener.contradicted();
        } else {
            restartFrom(block);
            log.confirm(block.height());
        }
    }

    /** Whether the log has jumped over the opening block on the word of keys which may since have retired. */
    private boolean overrulesJump(BlockHeader block) {
        return block.equals(opening) && isOfEndedEpoch(log.top()) && log.gap().contains(block.height());
    }

    private boolean isOfEndedEpoch(BlockHeader block) {
        return block.votingEpoch() < opening.epoch();
    }

    /** A node that has lost its log counts as faulty anyway. It waits for no seal, since all may have lost theirs. */
    private void skipAheadIfLost(BlockHeader finalized) {
        if (log.standing() == Standing.LOST && isFarAhead(finalized)) {
            restartFrom(finalized);
        }
    }

    private boolean isFarAhead(BlockHeader block) {
        return block.height() - log.top().height() > farBlocks;
    }

    private void restartFrom(BlockHeader block) {
        forks.beforeRestart();
        log.restartFrom(block);
        afterRestart();
    }

    private void afterRestart() {
        outgrown = false;
        timeCheck.clear();
        tally.forgetMatches();
        tally.matchAll(log::recentDigest);
        follower.jumpTo(log.top());
        listener.logRestarted();
    }

    /**
     * The n − f executors that have echoed since this start include an honest one that echoed whatever was confirmed before.
     * So the log then holds all that the forgotten echoes helped to confirm, whatever the orderers have shown it.
     */
    private void endLossIfCovered(long echoedHeight) {
        if (log.standing() == Standing.INTACT) {
            return;
        }
        if (startHeight == NEVER && follower.hasReachedTip() && follower.hasCoveredStart()) {
            startHeight = log.top().height();
        }
        if (startHeight != NEVER && echoedHeight >= startHeight) {
            log.markCovered();
        }
    }
}

package granary.execution.chain;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.OperatorMessage.AdoptRequest;
import granary.protocol.message.OperatorMessage.Reported;
import granary.protocol.message.OperatorMessage.StopRequest;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.recovery.Adoption;
import granary.protocol.recovery.LogReport;
import granary.protocol.recovery.Stop;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An executor's part in a recovery: it stops, reports on its log, and echoes the block that members adopt. The membership machine
 * has verified each request. Nothing is signed until the promise behind it is synced.
 */
public final class RecoveryRounds {
    private final Host host;
    private final BlockLog log;
    private final LongSupplier confirmedHeight;
    private final Supplier<BlockHeader> highestNoted;
    /** The peers that have passed a stop on, which they do only once they have synced it. */
    private final Set<NodeId> stoppedPeers = new HashSet<>();

    private NodeIdentity identity;
    private @Nullable RecoveryPromise promise;
    private @Nullable RecoveryPromise synced;

    /**
     * @param confirmedHeight gives the height of the highest block that the node knows to be confirmed, in its log or not
     * @param highestNoted gives the highest confirmed header that the node has learnt other than from its log
     */
    RecoveryRounds(
            NodeIdentity identity,
            Host host,
            Disk disk,
            BlockLog log,
            LongSupplier confirmedHeight,
            Supplier<BlockHeader> highestNoted) {
        this.identity = identity;
        this.host = host;
        this.log = log;
        this.confirmedHeight = confirmedHeight;
        this.highestNoted = highestNoted;
        promise = RecoveryPromise.storedOn(disk)
                .filter(stored -> stored.epoch() == identity.epoch().number())
                .orElse(null);
    }

    public void onStop(Peer member, StopRequest request) {
        if (identity.isSeated()) {
            keep(
                    raisedTo(request.stop().round()).under(request.stop()),
                    () -> report(member, request.request(), request.height()));
        }
    }

    /** A peer's copy of the stop also reaches a node that members left out, or that has lost its disk since. */
    public void onPeerStopped(NodeId peer, Stop passed) {
        if (identity.isSeated()) {
            stoppedPeers.add(peer);
            RecoveryPromise next = (promise == null ? raisedTo(passed.round()) : promise).under(passed);
            if (!next.equals(promise)) {
                keep(next, () -> {});
            }
        }
    }

    public void onAdopt(Peer member, AdoptRequest request) {
        if (!identity.isSeated()) {
            return;
        }
        Adoption offered = request.plan().adoption();
        if (givesUpConfirmed(offered)) {
            host.monitor()
                    .warn(
                            "this executor refuses the members' plan of a recovery, which gives up a confirmed block. Draft a new stop");
            LogReport refusal = LogReport.refusal(identity.verifier().opening());
            host.network()
                    .send(
                            member,
                            new Reported(request.request(), identity.signed(refusal), null, CommitteeSignatures.NONE));
            return;
        }
        RecoveryPromise raised = raisedTo(offered.round());
        Adoption last = raised.adopted();
        boolean isFree = offered.round() == raised.round() && (last == null || last.round() < offered.round());
        keep(isFree ? raised.adopting(offered) : raised, () -> report(member, request.request(), Long.MAX_VALUE));
    }

    /** A crash may have left a promise on disk that was never synced. */
    void start() {
        if (promise != null) {
            keep(promise, () -> {});
        }
    }

    void enter(NodeIdentity next) {
        identity = next;
        promise = null;
        synced = null;
        stoppedPeers.clear();
    }

    /** The peer has echoed again, or its link has ended, so it may have lost its disk. */
    public void doubtStopOf(NodeId peer) {
        stoppedPeers.remove(peer);
    }

    void repeatStop() {
        passStopTo(identity.others(Layer.EXECUTION));
    }

    void passStopTo(List<NodeId> peers) {
        Optional.ofNullable(synced)
                .map(RecoveryPromise::stop)
                .ifPresent(stop -> host.network().sendToAll(peers, new StopRequest(0, stop, 0)));
    }

    boolean isStopped() {
        return promise != null;
    }

    /** A plan's reports may be older than the loss of their signers' disks, after which the ledger went on. */
    private boolean givesUpConfirmed(Adoption offered) {
        long height = Math.min(
                confirmedHeight.getAsLong(), opensNothing(log.top()) ? log.top().height() - 1 : Long.MAX_VALUE);
        return offered.givesUp(height, log.digest(height));
    }

    private RecoveryPromise raisedTo(int round) {
        return promise == null
                ? new RecoveryPromise(
                        identity.epoch().number(), round, log.head().height(), null, null)
                : promise.raisedTo(round);
    }

    /** The action is dropped if a later promise overtakes this one. Members ask again. */
    private void keep(RecoveryPromise next, Runnable durable) {
        promise = next;
        if (next.equals(synced)) {
            durable.run();
            return;
        }
        log.syncWith(next.writes(), () -> {
            if (next.equals(promise)) {
                synced = next;
                repeatStop();
                durable.run();
                Optional.ofNullable(next.adopted())
                        .ifPresent(adopted -> host.membership().echo(adopted.block(), adopted.decision()));
            }
        });
    }

    private void report(Peer member, long request, long askedHeight) {
        RecoveryPromise kept = Objects.requireNonNull(promise);
        LogState state = log.synced().orElse(null);
        if (state == null || !state.tip().digest().equals(log.digest(state.tip().height()))) {
            return;
        }
        boolean endsInVain = opensNothing(state.tip());
        long highest = state.tip().height() - (endsInVain ? 1 : 0);
        long lowest = endsInVain ? Math.min(highest, confirmedHeight.getAsLong()) : confirmedHeight.getAsLong();
        long height = Math.max(lowest, Math.min(askedHeight, highest));
        Block block = height > highest ? null : log.stored().block(height);
        BlockHeader base = block == null ? confirmedHeader(height, state.tip()) : block.header();
        if (base == null) {
            return;
        }
        // A tip below the echoed one has left that for a confirmed block, and so the echoed one never can be.
        // Until n − f have stopped, this node could lose its disk, become intact again, and help to confirm more.
        boolean whole = state.standing() == LogState.Standing.INTACT
                && (block != null || height == 0)
                && height >= Math.min(kept.echoedHeight(), highest)
                && stoppedPeers.size() + 1 >= identity.epoch().execution().liveQuorum();
        Adoption adopted = kept.adopted();
        Hash opening = identity.verifier().opening().digest();
        host.network()
                .send(
                        member,
                        adopted == null
                                ? new Reported(
                                        request,
                                        identity.signed(
                                                new LogReport(opening, kept.round(), base, whole, 0, Hash.ZERO)),
                                        base.epoch() > kept.epoch() ? block : null,
                                        CommitteeSignatures.NONE)
                                : new Reported(
                                        request,
                                        identity.signed(new LogReport(
                                                opening,
                                                kept.round(),
                                                base,
                                                whole,
                                                adopted.round(),
                                                adopted.block().digest())),
                                        adopted.block(),
                                        adopted.members()));
    }

    /** A confirmed block is reported even if the log lacks it, since a forced plan would give it up if this node were silent. */
    private @Nullable BlockHeader confirmedHeader(long height, BlockHeader tip) {
        return Stream.of(BlockHeader.first(identity.epoch()), highestNoted.get(), tip)
                .filter(header -> header.height() == height && height <= confirmedHeight.getAsLong())
                .findFirst()
                .orElse(null);
    }

    /** Faulty orderers can finalize an opening block that members never agreed to. It can have no handover, and no child. */
    private boolean opensNothing(BlockHeader tip) {
        Block block = tip.epoch() > identity.epoch().number() ? log.stored().block(tip.height()) : null;
        return block != null && !identity.verifier().charters().mayOpenNext(block);
    }
}

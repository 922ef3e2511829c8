package granary.execution.supply;

import static java.util.Objects.requireNonNull;

import granary.execution.ledger.PackedTransactions;
import granary.execution.supply.BatchChecker.Checked;
import granary.execution.supply.BatchChecker.Misforwarded;
import granary.execution.supply.BatchChecker.Ordered;
import granary.execution.supply.BatchChecker.Sound;
import granary.execution.supply.BatchChecker.Unordered;
import granary.execution.supply.BatchChecker.Voided;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.dispersal.Suspension;
import granary.protocol.evidence.Evidence;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.follow.PieceFetcher;
import granary.protocol.follow.PieceFetcher.Haste;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.message.StorageMessage.Forwarded;
import granary.protocol.message.StorageMessage.PiecesAnswer;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.request.Priority;
import granary.protocol.verify.FetchedBatch;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * Fetches and verifies the transactions of certified batches, and trusts no storage node. Most batches are checked
 * before their block comes, from the pieces that holders forward. Whatever is lacking when the block comes is fetched.
 * Forwarded pieces are kept until their batch has a verdict, so that a forgery among them costs no round trip.
 */
final class BatchFetcher implements EarlyFetcher.Owner {
    /** A block this old has been missed, and is part of a backlog. */
    private static final long MISSED_MILLIS = 1000;

    /** An executor that is behind expects a forwarded piece's batch in a block of at most this long after the piece arrived. */
    private static final long ORDERED_WITHIN_MILLIS = 2000;

    private final Host host;
    private final EvidenceStore evidenceStore;
    private final ExecutionQueue.Listener listener;
    private final PieceFetcher fetcher;

    /** This fetches instead while a missed block still awaits a batch, since every answer then queues behind that block's. */
    private final PieceFetcher backlog;

    private final ForwardedPieces forwarded;
    private final LateForwarders lateForwarders;
    private final WithheldBatches withheld;
    private final ForwarderChoice forwarders;
    private final PrefetchBudget prefetch;
    private final BatchChecker checker;
    private final EarlyFetcher earlyFetcher;
    private Epoch epoch;

    /** The ordered batches that have no verdict yet. */
    private final Map<Hash, BatchDelivery> awaited = new LinkedHashMap<>();

    BatchFetcher(
            NodeIdentity identity,
            Host host,
            Priority priority,
            EvidenceStore evidenceStore,
            ExecutionQueue.Listener listener) {
        this.host = host;
        this.evidenceStore = evidenceStore;
        this.listener = listener;
        Verifier verifier = identity.verifier();
        epoch = verifier.epoch();
        fetcher = priority == Priority.LIVE ? new PieceFetcher(verifier, host) : PieceFetcher.forRepair(verifier, host);
        backlog = priority == Priority.LIVE ? PieceFetcher.forBacklog(verifier, host) : fetcher;
        fetchers()
                .forEach(each -> each.readPacks(batch -> awaited.containsKey(batch) ? awaited.get(batch).block : null));
        forwarded =
                new ForwardedPieces(verifier.batches().code(), epoch.storage().faults(), epoch.capacity());
        lateForwarders = new LateForwarders(host.clock());
        withheld = new WithheldBatches(host);
        forwarders = new ForwarderChoice(
                epoch, host, identity.self().index(), verifier.batches().code().piecesForwarded());
        prefetch = new PrefetchBudget(verifier.epoch(), host.clock());
        checker = new BatchChecker(verifier, host.workers(), host.clock(), this::onChecked);
        fetchers().forEach(each -> each.afterUnpacking(checker::dispatch));
        earlyFetcher = new EarlyFetcher(verifier, host, forwarded, prefetch, withheld, this);
    }

    void enter(Verifier next) {
        epoch = next.epoch();
        fetchers().forEach(each -> each.enter(next));
        prefetch.enter(epoch);
        forwarders.enter(epoch);
        forwarded.sizeFor(epoch.capacity());
        checker.enter(next);
        earlyFetcher.enter(next);
    }

    void connected(Peer peer) {
        backlog.connected(peer);
        if (peer instanceof NodeId holder) {
            forwarders.connected(holder);
        }
    }

    void onNotarized(Block block) {
        earlyFetcher.onNotarized(block);
    }

    @Override
    public boolean isBusy() {
        return !awaited.isEmpty();
    }

    @Override
    public void onFetched(Unordered batch) {
        checker.add(batch);
        checker.dispatch();
    }

    /** Every block before this opening block has had its batches. */
    void onOpening(BlockHeader opening) {
        prefetch.giveUpBefore(opening.epoch(), this::giveUp);
    }

    /** The caller has checked the certificate that these batches come from. */
    List<BatchDelivery> deliver(BlockHeader block, List<CertifiedBatch> batches) {
        earlyFetcher.onOrdered();
        var incomplete = new ArrayList<CertifiedBatch>();
        List<BatchDelivery> deliveries =
                batches.stream().map(batch -> deliver(batch, block, incomplete)).toList();
        if (!hasBacklog()) {
            incomplete.forEach(
                    batch -> withheld.onNamed(forwarded.copyOf(batch.id()).size(), epoch.piecesNeeded()));
        }
        Haste haste = hasBacklog() ? Haste.HEDGE_LATE : withheld.haste();
        (hasBacklog() ? backlog : fetcher)
                .completeAll(incomplete, forwarded::take, haste, fetched -> fetched.forEach(this::onFetched));
        checker.dispatch();
        return deliveries;
    }

    void advanceTo(long blockMillis) {
        prefetch.advanceTo(blockMillis, this::giveUp);
        host.monitor().gauge("early_piece_bytes", forwarded.bytes());
        host.monitor().gauge("unordered_weight", prefetch.weight());
    }

    void abandonAll() {
        fetchers().forEach(PieceFetcher::cancelAll);
        awaited.clear();
        checker.forgetOrdered();
    }

    void receive(Peer holder, PiecesAnswer answer) {
        fetchers().forEach(each -> each.receive(holder, answer));
        earlyFetcher.receive(holder, answer);
        checker.dispatch();
    }

    void receive(NodeId holder, Forwarded message, boolean isBehind) {
        if (prefetch.listensTo(holder)) {
            protectPieces(isBehind);
            message.pieces().forEach(store -> keep(holder, store, !isBehind));
            checker.dispatch();
        }
    }

    /** A piece that finds no room, or comes too late, is fetched as well, so the link would carry it twice. */
    void reviewForwarders(boolean isBehind) {
        protectPieces(isBehind);
        List<NodeId> late = lateForwarders.holders();
        Set<NodeId> full = Set.copyOf(forwarded.fullHolders());
        forwarders.review(full, late);
        if (3 * (late.size() + full.size()) > epoch.piecesNeeded()) {
            withheld.onLinkFull();
        }
    }

    /** At the tip nothing is protected, since the piece that has waited longest is then the least likely to be ordered. */
    private void protectPieces(boolean isBehind) {
        forwarded.needThoseAfter(isBehind ? prefetch.ledgerMillis() - ORDERED_WITHIN_MILLIS : Long.MAX_VALUE);
    }

    @Override
    public void giveUp(Hash batch) {
        earlyFetcher.cancel(batch);
        var _ = checker.withdraw(batch);
    }

    private boolean hasBacklog() {
        return !awaited.isEmpty()
                && host.clock().wallMillis()
                                - requireNonNull(awaited.values().iterator().next().block)
                                        .timeMillis()
                        > MISSED_MILLIS;
    }

    private Stream<PieceFetcher> fetchers() {
        return Stream.of(fetcher, backlog).distinct();
    }

    private void keep(NodeId holder, Store store, boolean mayCheckAhead) {
        BatchHeader header = store.signedHeader().header();
        Hash batch = header.id();
        boolean isLate = prefetch.isOrdered(batch);
        lateForwarders.onPiece(holder, isLate);
        if (!isLate) {
            forwarders.onPiece(holder, batch);
        }
        if (awaited.containsKey(batch)) {
            fetchers().forEach(each -> each.offer(holder, batch, store.piece()));
        } else if (prefetch.isChecking(batch)) {
            forwarded.keep(holder, batch, store, host.clock().wallMillis());
        } else if (prefetch.wants(batch, header)) {
            if (mayCheckAhead) {
                earlyFetcher.onForwarded(holder, batch, store.signedHeader());
            }
            BatchDelivery delivery =
                    forwarded.keep(holder, batch, store, host.clock().wallMillis()) && mayCheckAhead
                            ? prefetch.admit(batch, header)
                            : null;
            if (delivery != null) {
                checker.add(new Unordered(delivery, store.signedHeader(), holder, forwarded.copyOf(batch)));
            }
        }
    }

    /** A batch with too few pieces at hand is only added to {@code incomplete}. Holders of version 2 serve no executor in bulk. */
    private BatchDelivery deliver(CertifiedBatch certified, BlockHeader block, List<CertifiedBatch> incomplete) {
        Hash batch = certified.id();
        BatchDelivery shared = awaited.get(batch);
        if (shared != null) {
            return shared;
        }
        forwarders.onOrdered(batch);
        BatchDelivery early = prefetch.claim(batch, certified.header());
        if (early != null || forwarded.has(batch)) {
            withheld.onOrdered(certified.header().weight(), epoch.capacity().perSecond());
        }
        BatchDelivery delivery = early == null ? new BatchDelivery(batch) : early;
        delivery.certified = certified;
        delivery.block = block;
        checker.onOrdered(delivery);
        if (delivery.transactions == null) {
            delivery.orderedMillis = host.clock().steadyMillis();
            awaited.put(batch, delivery);
            Unordered unbegun = checker.withdraw(batch);
            if (unbegun != null || early == null || early.lacksPieces) {
                host.monitor().count("batches_not_prefetched", 1);
                SortedMap<NodeId, Piece> atHand = unbegun == null ? forwarded.copyOf(batch) : unbegun.pieces();
                if (atHand.size() < epoch.piecesNeeded() && epoch.version() >= ProtocolVersions.THIRD) {
                    incomplete.add(certified);
                } else {
                    checkOrFetch(delivery, certified, atHand);
                }
            }
        }
        return delivery;
    }

    /** The fetcher would hash the pieces on the machine's thread, just when the executor is behind. */
    private void checkOrFetch(BatchDelivery delivery, CertifiedBatch certified, SortedMap<NodeId, Piece> atHand) {
        while (atHand.size() > epoch.piecesNeeded()) {
            atHand.remove(atHand.lastKey());
        }
        if (atHand.size() == epoch.piecesNeeded()) {
            checker.add(new BatchChecker.AtHand(delivery, certified.signedHeader(), atHand));
        } else {
            fetch(delivery, certified, atHand);
        }
    }

    private void fetch(BatchDelivery delivery, CertifiedBatch certified, SortedMap<NodeId, Piece> fromCheck) {
        SortedMap<NodeId, Piece> atHand = forwarded.take(delivery.batch);
        atHand.putAll(fromCheck);
        (hasBacklog() ? backlog : fetcher)
                .fetch(
                        certified,
                        atHand,
                        pieces -> checker.add(new Ordered(delivery, certified.signedHeader(), pieces)));
    }

    /** The fetch that began before the block was final runs beside the one that began after, and the first to end stops the other. */
    @Override
    public void onFetched(FetchedBatch batch) {
        BatchDelivery delivery = awaited.get(batch.signed().header().id());
        if (delivery != null) {
            earlyFetcher.cancel(delivery.batch);
            fetchers().forEach(each -> each.cancel(delivery.batch));
            checker.add(new Ordered(delivery, batch.signed(), batch.pieces()));
        }
    }

    private void onChecked(List<Checked> verdicts) {
        for (Checked checked : verdicts) {
            switch (checked) {
                case Sound sound -> complete(sound.delivery(), sound.transactions());
                case Voided voided -> onVoid(voided);
                case Misforwarded misforwarded -> onMisforwarded(misforwarded);
            }
        }
        listener.batchChecked();
    }

    private void onVoid(Voided voided) {

        host.monitor().count("void_batches", 1);

        evidenceStore.keep(voided.evidence());
        if (voided.evidence().value() instanceof Evidence.VoidBatch evidence) {
            BatchHeader header = evidence.signedHeader().header();
            if (Suspension.isOfPresentKey(header, epoch)) {
                host.monitor().blame(header.disperser().asPeer(), voided.fault());
                listener.foundVoidBatch(evidence);
            }
        }
        complete(voided.delivery(), PackedTransactions.NONE);
    }

    private void onMisforwarded(Misforwarded result) {
        BatchDelivery delivery = result.delivery();
        result.liars().forEach((holder, fault) -> {
            host.monitor().blame(holder, fault);
            prefetch.ignore(holder);
            forwarded.drop(holder, delivery.batch);
        });
        if (delivery.certified == null) {
            prefetch.release(delivery);
        } else if (delivery.equals(awaited.get(delivery.batch))) {
            host.monitor().count("batches_not_prefetched", 1);
            fetch(delivery, delivery.certified, result.pieces());
        }
    }

    private void complete(BatchDelivery delivery, PackedTransactions transactions) {
        delivery.transactions = transactions;
        forwarded.take(delivery.batch);
        earlyFetcher.cancel(delivery.batch);
        if (awaited.remove(delivery.batch, delivery)) {
            host.monitor().time("fetch_and_check", host.clock().steadyMillis() - delivery.orderedMillis);
        }
    }
}

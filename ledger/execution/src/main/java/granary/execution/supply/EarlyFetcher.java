package granary.execution.supply;

import granary.execution.supply.BatchChecker.Unordered;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.crypto.Hash;
import granary.protocol.follow.PieceFetcher;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.Timing;
import granary.protocol.message.StorageMessage.PiecesAnswer;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.protocol.verify.FetchedBatch;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Fetches batches while ordering is stalled, so that little is left to do when their blocks become final together. It takes
 * those of notarized blocks, and those that have waited long with too few forwarded pieces. Nobody has promised to store the
 * latter, so these fetches give up, and what they learn about holders does not affect the fetches for final blocks.
 */
final class EarlyFetcher {
    /** The most batches that are remembered for fetching before they are ordered. */
    private static final int MAX_WANTED = 4096;

    /** The most batches of one lane that are being fetched before they are ordered. */
    private static final int MAX_OPEN_PER_LANE = 4;

    interface Owner {
        /** Whether a final block is waiting for a batch, which must not have to share the link. */
        boolean isBusy();

        void onFetched(Unordered batch);

        /** The batch has become final meanwhile. */
        void onFetched(FetchedBatch batch);

        void giveUp(Hash batch);
    }

    /** The forwarder sent the header, and is null if a notarized block of that time names the batch. */
    private record Wanted(CertifiedBatch batch, @Nullable NodeId forwarder, long dueMillis, long blockMillis) {}

    private record Open(Principal lane, BatchDelivery delivery, long untilMillis) {}

    private final Host host;
    private final ForwardedPieces forwarded;
    private final PrefetchBudget budget;
    private final WithheldBatches withheld;
    private final Owner owner;
    private final PieceFetcher fetcher;
    private final Map<Hash, Wanted> wanted = new LinkedHashMap<>();
    private final Map<Hash, Open> open = new LinkedHashMap<>();

    /** For a batch's lifetime, forwarded pieces start no fetch if their lane's last one failed, or their holder forged a header. */
    private final Map<Principal, Long> barredUntilMillis = new HashMap<>();

    private Verifier verifier;
    private boolean ticking;
    private long stalledFromMillis = Long.MIN_VALUE;

    EarlyFetcher(
            Verifier verifier,
            Host host,
            ForwardedPieces forwarded,
            PrefetchBudget budget,
            WithheldBatches withheld,
            Owner owner) {
        this.withheld = withheld;
        this.verifier = verifier;
        this.host = host;
        this.forwarded = forwarded;
        this.budget = budget;
        this.owner = owner;
        fetcher = new PieceFetcher(verifier, host);
    }

    void enter(Verifier next) {
        verifier = next;
        fetcher.enter(next);
    }

    /** A batch is fetched once its block is later than two faulty leaders can make it. */
    void onForwarded(NodeId holder, Hash batch, SignedHeader signed) {
        if (wanted.size() < MAX_WANTED / 2 && !wanted.containsKey(batch)) {
            wanted.put(batch, new Wanted(new CertifiedBatch(signed, List.of()), holder, overdueMillis(), 0));
            keepTicking();
        }
    }

    /** While other batches are being ordered, one that waits is most likely junk or a hoard. */
    void onOrdered() {
        stalledFromMillis = overdueMillis();
    }

    private long overdueMillis() {
        return host.clock().steadyMillis() + timing().tickMillis() + 3 * timing().viewDeadlineMillis();
    }

    void onNotarized(Block block) {
        for (CertifiedBatch batch : block.certificate().certified()) {
            withheld.onNamed(
                    forwarded.copyOf(batch.id()).size(), verifier.epoch().piecesNeeded());
            if (wanted.size() < MAX_WANTED) {
                wanted.put(
                        batch.id(),
                        new Wanted(batch, null, Long.MIN_VALUE, block.header().timeMillis()));
            }
        }
        step();
    }

    void receive(Peer holder, PiecesAnswer answer) {
        fetcher.receive(holder, answer);
    }

    void cancel(Hash batch) {
        if (open.remove(batch) != null) {
            fetcher.cancel(batch);
        }
    }

    private void keepTicking() {
        if (!ticking && !(wanted.isEmpty() && open.isEmpty())) {
            ticking = true;
            host.clock().after(timing().tickMillis(), () -> {
                ticking = false;
                step();
            });
        }
    }

    private void step() {
        long nowMillis = host.clock().steadyMillis();
        new LinkedHashMap<>(open).forEach((batch, fetch) -> {
            if (fetch.untilMillis() <= nowMillis) {
                cancel(batch);
                bar(fetch.lane(), nowMillis);
            }
        });
        wanted.entrySet().removeIf(each -> !isStillWanted(each.getKey(), each.getValue(), nowMillis));
        if (!owner.isBusy()) {
            var started = new ArrayList<CertifiedBatch>();
            new LinkedHashMap<>(wanted).forEach((batch, next) -> {
                if (next.dueMillis() <= nowMillis
                        && (next.forwarder() == null || stalledFromMillis <= nowMillis)
                        && isStillWanted(batch, next, nowMillis)
                        && openOf(next.batch().header().disperser()) < MAX_OPEN_PER_LANE) {
                    wanted.remove(batch);
                    admit(batch, next, nowMillis, started);
                }
            });
            started.removeIf(batch -> !open.containsKey(batch.id()));
            fetch(started);
        }
        keepTicking();
    }

    private void bar(Principal culprit, long nowMillis) {
        barredUntilMillis.put(culprit, nowMillis + timing().batchLifetimeMillis());
    }

    private boolean isBarred(Principal principal, long nowMillis) {
        return barredUntilMillis.getOrDefault(principal, nowMillis) > nowMillis;
    }

    private long openOf(Principal lane) {
        return open.values().stream().filter(fetch -> fetch.lane().equals(lane)).count();
    }

    private boolean isStillWanted(Hash batch, Wanted next, long nowMillis) {
        BatchHeader header = next.batch().header();
        NodeId forwarder = next.forwarder();
        return budget.wants(batch, header)
                && (forwarder == null
                        || (!isBarred(forwarder, nowMillis)
                                && forwarded.has(batch)
                                && !isBarred(header.disperser(), nowMillis)));
    }

    /** The header is checked first, so that no holder can spend a lane's budget. */
    private void admit(Hash batch, Wanted next, long nowMillis, List<CertifiedBatch> started) {
        SignedHeader signed = next.batch().signedHeader();
        NodeId forwarder = next.forwarder();
        BatchDelivery delivery = forwarder == null
                ? budget.admitNotarized(batch, signed.header(), next.blockMillis(), owner::giveUp)
                : budget.admit(batch, signed.header());
        if (delivery == null) {
            return;
        }
        if (verifier.storage().header(signed) instanceof Rejected<SignedHeader>(Fault fault)) {
            budget.release(delivery);
            if (forwarder != null) {
                host.monitor().blame(forwarder, fault);
                bar(forwarder, nowMillis);
            }
            return;
        }
        delivery.lacksPieces = true;
        open.put(
                batch,
                new Open(signed.header().disperser(), delivery, nowMillis + 2 * timing().receiptDeadlineMillis()));
        started.add(next.batch());
    }

    /** Holders of version 2 serve no executor in bulk. */
    private void fetch(List<CertifiedBatch> batches) {
        var together = new ArrayList<CertifiedBatch>();
        for (CertifiedBatch batch : batches) {
            SortedMap<NodeId, Piece> atHand = forwarded.copyOf(batch.id());
            if (verifier.epoch().version() >= ProtocolVersions.THIRD
                    && atHand.size() < verifier.epoch().piecesNeeded()) {
                together.add(batch);
            } else {
                fetcher.fetch(batch, atHand, pieces -> onFetched(new FetchedBatch(batch.signedHeader(), pieces)));
            }
        }
        fetcher.completeAll(together, forwarded::copyOf, withheld.haste(), fetched -> fetched.forEach(this::onFetched));
    }

    private void onFetched(FetchedBatch fetched) {
        Hash batch = fetched.signed().header().id();
        Open ended = open.remove(batch);
        if (ended != null && ended.delivery.certified != null) {
            owner.onFetched(fetched);
        } else if (ended != null) {
            ended.delivery.lacksPieces = false;
            host.monitor().count("batches_fetched_early", 1);
            SortedMap<NodeId, Piece> byHolder = byHolder(batch, fetched.pieces());
            owner.onFetched(new Unordered(ended.delivery, fetched.signed(), byHolder.firstKey(), byHolder));
        }
    }

    private SortedMap<NodeId, Piece> byHolder(Hash batch, List<Verified<Piece>> pieces) {
        var byIndex = new HashMap<Integer, Piece>();
        pieces.forEach(piece -> byIndex.put(piece.value().index(), piece.value()));
        var byHolder = new TreeMap<NodeId, Piece>();
        for (NodeId holder : verifier.epoch().storage().nodes()) {
            Piece piece = byIndex.get(verifier.batches().code().pieceOf(holder.index(), batch));
            if (piece != null) {
                byHolder.put(holder, piece);
            }
        }
        return byHolder;
    }

    private Timing timing() {
        return verifier.epoch().timing();
    }
}

package granary.ordering.proposal;

import granary.ordering.chain.Ancestry;
import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.CertificateBuilder;
import granary.protocol.certificate.CertificateBuilder.Part;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.charter.ReadySignatures;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.Signed;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.protocol.verify.KnownForgers;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verifier;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Builds the block that a leader proposes, from a {@link BatchSelection} whose signatures it has checked. */
public final class BlockBuilder {
    /** While a view lasts, places are given out once in so many ticks. */
    private static final int PLACING_TICKS = 2;

    /** The same on a crowded machine, where pricing a backlog that often would take most of an orderer's share. */
    private static final int CROWDED_PLACING_TICKS = 8;

    private final Verifier verifier;
    private final Host host;
    private final AcknowledgementPool pool;
    private final BackPressure pressure;
    private final AcknowledgementDemand demand;
    private final KnownForgers forgers = new KnownForgers();
    private final LaneUsage usage = new LaneUsage();
    private final RoomReservations room;
    private final DearBatches dearBatches;
    private final CertificateLimit limit;
    private long placedView = -1;
    private long placedMillis;

    public record ReadyOpening(Block block, ReadySignatures ready) {}

    public BlockBuilder(
            Verifier verifier,
            Host host,
            AcknowledgementPool pool,
            BackPressure pressure,
            AcknowledgementDemand demand) {
        this.demand = demand;
        this.verifier = verifier;
        this.host = host;
        this.pool = pool;
        this.pressure = pressure;
        room = new RoomReservations(verifier.epoch(), host.workers());
        dearBatches = new DearBatches(verifier.epoch(), host);
        limit = new CertificateLimit(verifier.epoch());
    }

    /** The pool must still have the block's batches. */
    public void onFinal(Block block) {
        CertificatePrices prices = pool.prices(pool.certifiedOrJustOrdered());
        usage.onFinal(block, prices);
        for (SignedHeader signed : block.certificate().batches()) {
            if (!pool.hasPlace(signed)) {
                room.charge(
                        signed.header().disperser(),
                        prices.bytesFor(signed),
                        host.clock().steadyMillis());
            }
        }
        block.batches().forEach(batch -> host.monitor().count(metricOf(batch.disperser()), 1));
    }

    /**
     * Gives out places in each view, and again while a view lasts, so that a batch is priced with the others of its tick.
     * For those that prove dear, it asks for cheaper acknowledgements. Neither is needed while room is not scarce and
     * this node's turn is far off.
     */
    public void givePlaces(Ancestry.Known tip, long view) {
        long nowMillis = host.clock().steadyMillis();
        if (view != placedView
                || nowMillis - placedMillis
                        >= (host.workers().isCrowded() ? CROWDED_PLACING_TICKS : PLACING_TICKS)
                                * verifier.epoch().timing().tickMillis()) {
            placedView = view;
            placedMillis = nowMillis;
            limit.observe(tip, view);
            if (demand.isDeferred()) {
                return;
            }
            List<AcknowledgementPool.Entry> waiting = waitingAt(tip, timeAfter(tip));
            CertificatePrices prices = pricesAmong(waiting);
            room.givePlaces(waiting, prices, nowMillis);
            if (demand.leadsSoon()) {
                dearBatches.askForLoneSignatures(waiting, prices);
            }
        }
    }

    /** Most batches of a lane that floods are left out, so they make no other batch cheaper. */
    private CertificatePrices pricesAmong(List<AcknowledgementPool.Entry> waiting) {
        Set<Principal> flooding = room.floodingLanes(waiting);
        return pool.prices(waiting.stream()
                .filter(entry -> !flooding.contains(entry.header().disperser()))
                .toList());
    }

    /** A lane in a block that is not final yet has had its turn. Otherwise it would go first in every block until that one is final. */
    private LaneUsage usageAt(Ancestry.Known tip) {
        List<AcknowledgementPool.Entry> certified = pool.certifiedOrJustOrdered();
        List<SignedHeader> inTip = certified.stream()
                .filter(entry -> tip.batches().contains(entry.id))
                .map(entry -> entry.signed)
                .toList();
        return inTip.isEmpty() ? usage : usage.with(inTip, pool.prices(certified));
    }

    private long timeAfter(Ancestry.Known tip) {
        return Math.max(host.clock().wallMillis(), tip.parent().timeMillis() + 1);
    }

    private List<AcknowledgementPool.Entry> waitingAt(Ancestry.Known tip, long timeMillis) {
        return pool.certified(tip.batches()).stream()
                .filter(entry -> entry.header().mayBeOrderedAt(timeMillis))
                .toList();
    }

    /** A member that has a disperser uses its own lane only when it has left the shortcut. */
    private String metricOf(Principal lane) {
        if (lane instanceof MemberId(int member)) {
            return verifier.epoch().disperserOf(member).isPresent()
                    ? "batches_ordered.fallback"
                    : "batches_ordered.own";
        }
        return "batches_ordered.shared";
    }

    /**
     * Builds a block. Each failed try excludes a holder whose signature was invalid, so there are at most f + 1 tries.
     *
     * @param small whether to limit the certificate to a third of its maximum size, so that the block meets its
     *     deadline. {@link CertificateLimit} may limit it in any case.
     */
    public Block next(Ancestry.Known tip, long view, boolean small) {
        int maxBytes = limit.maxBytes(tip, view, small);
        long timeMillis = timeAfter(tip);
        while (true) {
            var budget = tip.budgetAt(timeMillis, verifier.epoch().capacity());
            List<AcknowledgementPool.Entry> certified = waitingAt(tip, timeMillis);
            CertificatePrices prices = pricesAmong(certified);
            room.givePlaces(certified, prices, host.clock().steadyMillis());
            CertificateBuilder certificate = new BatchSelection(
                            prices,
                            maxBytes,
                            budget,
                            certified,
                            room.floodingLanes(certified),
                            usageAt(tip),
                            pressure.queueForLeader(tip),
                            pressure.spareRoom(tip),
                            view)
                    .select();
            if (allSignaturesAreValid(certificate.parts())) {
                return Block.after(tip.parent(), view, timeMillis, certificate.build(), budget.closing());
            }
        }
    }

    /** Builds the block that opens the next epoch, if an amendment is pending and its nodes are ready. */
    public Optional<ReadyOpening> opening(Ancestry.Known tip) {
        long timeMillis = timeAfter(tip);
        return host.membership()
                .enactable(timeMillis)
                .map(enactment -> new ReadyOpening(
                        Block.openingAfter(
                                tip.parent(),
                                timeMillis,
                                enactment.amendment(),
                                tip.budgetAt(timeMillis, verifier.epoch().capacity())
                                        .closing()),
                        enactment.ready()))
                .filter(opening -> opening.block().bytes() <= ProposalValidator.MAX_OPENING_BYTES);
    }

    /** A quorum includes honest holders, who have checked the headers. So only the holders' own signatures are in doubt. */
    private boolean allSignaturesAreValid(List<Part> parts) {
        List<Verdict<Signed<Signable>>> verdicts = verifier.storage()
                .holders(
                        parts.stream()
                                .map(part ->
                                        new Signed<>(Acknowledgement.held(part.ids()), part.holder(), part.signature()))
                                .toList(),
                        forgers);
        var forged = new TreeSet<Integer>();
        for (int i = 0; i < parts.size(); i++) {
            if (!verdicts.get(i).holds()) {
                forged.add(parts.get(i).holder());
            }
        }
        for (int holder : forged) {
            host.monitor().blame(NodeId.storage(holder), Fault.BAD_SIGNATURE);
            pool.forget(holder);
        }
        return forged.isEmpty();
    }
}

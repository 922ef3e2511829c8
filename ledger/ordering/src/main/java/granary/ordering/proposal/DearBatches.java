package granary.ordering.proposal;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertificateBuilder.Part;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.limit.TokenBucket;
import granary.protocol.message.StorageMessage;
import granary.protocol.message.StorageMessage.SignAlone;
import granary.protocol.port.Host;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Makes dear batches cheap. Lying lanes can send each holder different junk, which a certificate must then carry for the
 * honest batches of that tick. When a waiting batch has a high price, this orderer asks its holders to acknowledge it
 * alone. The honest holders make a quorum, so a batch that was sent to all then needs only their signatures. A batch that
 * stays dear needs lying holders, which is its own lane's doing.
 *
 * <p>Each orderer asks for itself, shortly before its turn, so what liars show to the others makes no difference to its blocks. Liars can make any
 * number of batches dear, and each question brings an answer from every holder. So the questions have a fixed rate, which
 * the lanes share in turns. An answer also names the lane's earlier batches, so one turn serves a lane however often it cuts.
 *
 * <p>For that reason a member's lane also gets turns when its batches pile up without places. Each may need a quorum of
 * signatures for itself, which is more than the lane earns, and after one answer they all share one.
 */
final class DearBatches {
    /**
     * A batch is dear if its price, with nobody to share it, is over the certificate divided by this. Its holders are
     * then asked to acknowledge it alone. A lane that has been quiet can pay that price at once.
     */
    private static final int DEAR_DIVISOR = 8;

    /**
     * Only so many of each lane's oldest batches are priced, which bounds the work that a backlog of junk can cause.
     * One answer names as many batches as this, so one turn covers them all.
     */
    private static final int PRICED_PER_LANE = SignAlone.MAX_OF_LANE;

    /**
     * A member's batches pile up from when this many have no place. A lane whose batches
     * pile up gets turns to be signed alone, and they then share one quorum of signatures.
     */
    private static final int PILE = 2;

    /** A pile begins with a batch that has waited this many ticks, so none forms while blocks have room. */
    private static final int PILE_TICKS = 2;

    /** What is known of a batch's price, and who has been asked about it. It lasts for a receipt deadline. */
    private static final class Review {
        final AcknowledgementPool.Entry entry;
        final BitSet asked = new BitSet();
        long sinceMillis;
        int pricedParts;
        boolean isDear;
        boolean isPiledUp;
        boolean hasHadTurn;

        /** Whether a later batch of its lane has had a turn, whose answers should have named this one. */
        boolean wasPassed;

        Review(AcknowledgementPool.Entry entry, long sinceMillis) {
            this.entry = entry;
            this.sinceMillis = sinceMillis;
        }
    }

    private final Epoch epoch;
    private final Host host;
    private final TokenBucket rate;
    private final Map<AcknowledgementPool.Entry, Review> reviews = new HashMap<>();
    private final Map<Principal, Long> lastTurns = new HashMap<>();
    private long turns;

    DearBatches(Epoch epoch, Host host) {
        this.epoch = epoch;
        this.host = host;
        rate = new TokenBucket(
                SignAlone.perSecond(epoch.timing()),
                SignAlone.BURST,
                host.clock().steadyMillis());
    }

    /** Returns that one of a holder's answers which names more of the batches after this one. */
    static Part further(AcknowledgementPool.Entry entry, Part kept, Part next) {
        return namedAfter(entry, next) > namedAfter(entry, kept) ? next : kept;
    }

    /** Whether a quorum of answers for later batches of its lane name the batch, so that it needs no signatures of its own. */
    static boolean sharesLaterAnswers(AcknowledgementPool.Entry entry, int quorum) {
        return entry.loneParts.size() >= quorum
                && entry.loneParts.values().stream()
                                .filter(answer -> namedAfter(entry, answer) > 0)
                                .count()
                        >= quorum;
    }

    /** Whether the lane's reservation can pay for that weight at once. Batches that go into different blocks share no signatures. */
    static boolean fitsOneBlock(Epoch epoch, Principal lane, int weight) {
        return lane instanceof MemberId(int member)
                && weight <= BlockBudget.depthOf(epoch.capacity().reservations().get(member));
    }

    private static int namedAfter(AcknowledgementPool.Entry entry, Part answer) {
        return answer.ids().size() - 1 - answer.ids().indexOf(entry.id);
    }

    /** The batches come oldest first. A holder that has not answered is asked again after a receipt deadline. */
    void askForLoneSignatures(List<AcknowledgementPool.Entry> waiting, CertificatePrices prices) {
        long nowMillis = host.clock().steadyMillis();
        reviews.values()
                .removeIf(review ->
                        nowMillis - review.sinceMillis >= epoch.timing().receiptDeadlineMillis());
        List<Review> dear = dearAmong(withoutHoards(waiting), prices.unshared(), nowMillis);
        giveTurns(dear, nowMillis);
        var byHolder = new TreeMap<Integer, List<BatchHeader>>();
        for (Review review : dear) {
            for (int holder : review.hasHadTurn ? holdersToAsk(review) : List.<Integer>of()) {
                review.asked.set(holder);
                byHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).add(review.entry.header());
            }
        }
        byHolder.forEach((holder, batches) -> ask(NodeId.storage(holder), batches));
    }

    /** A member with more waiting than a client's whole send window waits for weight, which no answer would give it. */
    private List<AcknowledgementPool.Entry> withoutHoards(List<AcknowledgementPool.Entry> waiting) {
        var weights = new HashMap<Principal, Integer>();
        waiting.forEach(entry ->
                weights.merge(entry.header().disperser(), entry.header().weight(), Integer::sum));
        weights.entrySet()
                .removeIf(lane ->
                        lane.getKey() instanceof NodeId || lane.getValue() <= Block.maxWeight(epoch.capacity()));
        return waiting.stream()
                .filter(entry -> !weights.containsKey(entry.header().disperser()))
                .toList();
    }

    /** No other batch is counted on to share the price, because that one may be a liar's, or may be left out. */
    private List<Review> dearAmong(
            List<AcknowledgementPool.Entry> waiting, CertificatePrices unshared, long nowMillis) {
        int dearBytes = AvailabilityCertificate.maxBytes(epoch.storage()) / DEAR_DIVISOR;
        var seenOfLane = new HashMap<Principal, Integer>();
        var pileOfLane = new HashMap<Principal, Integer>();
        var weightOfLane = new HashMap<Principal, Integer>();
        var dear = new ArrayList<Review>();
        for (AcknowledgementPool.Entry entry : waiting) {
            Principal lane = entry.header().disperser();
            if (seenOfLane.merge(lane, 1, Integer::sum) <= PRICED_PER_LANE) {
                Review review = reviews.computeIfAbsent(entry, _ -> new Review(entry, nowMillis));
                int parts = entry.parts.size() + entry.loneParts.size();
                // Further acknowledgements can only lower a price.
                if (review.pricedParts == 0 || (review.isDear && review.pricedParts != parts)) {
                    review.pricedParts = parts;
                    review.isDear = unshared.bytesFor(entry.signed) > dearBytes;
                }
                review.isPiledUp = fitsOneBlock(
                                epoch,
                                lane,
                                weightOfLane.merge(lane, entry.header().weight(), Integer::sum))
                        && !entry.hasPlace()
                        && (pileOfLane.containsKey(lane)
                                || nowMillis - entry.vouchedMillis
                                        >= PILE_TICKS * epoch.timing().tickMillis())
                        && pileOfLane.merge(lane, 1, Integer::sum) >= PILE
                        && entry.loneParts.size() < epoch.storage().quorum();
                if (review.isDear || review.isPiledUp) {
                    dear.add(review);
                }
            }
        }
        return dear;
    }

    /** The lane whose last turn is longest ago goes next. One turn covers the holders that acknowledge the batch later. */
    private void giveTurns(List<Review> dear, long nowMillis) {
        var byLane = new LinkedHashMap<Principal, List<Review>>();
        dear.stream()
                .filter(review -> !review.hasHadTurn && (review.isPiledUp || mayGetCheaper(review.entry)))
                .forEach(review -> byLane.computeIfAbsent(review.entry.header().disperser(), _ -> new ArrayList<>())
                        .add(review));
        while (!byLane.isEmpty() && rate.waitMillis(nowMillis) == 0) {
            Principal lane =
                    Collections.min(byLane.keySet(), Comparator.comparing(each -> lastTurns.getOrDefault(each, 0L)));
            Review review = chooseAmong(Objects.requireNonNull(byLane.remove(lane)));
            review.hasHadTurn = true;
            review.sinceMillis = nowMillis;
            lastTurns.put(lane, ++turns);
            rate.spend(1, nowMillis);
        }
    }

    /** The newest batch stands for all. Those that are still dear after that go first, so newer ones cannot starve them. */
    private static Review chooseAmong(List<Review> ofLane) {
        List<Review> passed = ofLane.stream().filter(review -> review.wasPassed).toList();
        if (!passed.isEmpty()) {
            return passed.getLast();
        }
        ofLane.forEach(review -> review.wasPassed = true);
        return ofLane.getLast();
    }

    private static boolean mayGetCheaper(AcknowledgementPool.Entry entry) {
        return entry.parts.stream()
                .anyMatch(part -> part.ids().size() > 1 && !entry.loneParts.containsKey(part.holder()));
    }

    /** A holder that named this batch alone is asked too, since it may have named the earlier ones among junk. */
    private static List<Integer> holdersToAsk(Review review) {
        return review.entry.parts.stream()
                .map(Part::holder)
                .filter(holder -> !review.asked.get(holder))
                .toList();
    }

    private void ask(NodeId holder, List<BatchHeader> batches) {
        for (int from = 0;
                from < batches.size() && host.network().hasRoom(holder);
                from += StorageMessage.MAX_OFFERED) {
            int to = Math.min(batches.size(), from + StorageMessage.MAX_OFFERED);
            host.network().send(holder, new SignAlone(batches.subList(from, to)));
        }
    }
}

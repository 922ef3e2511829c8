package granary.ordering;

import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertificateBuilder;
import granary.protocol.certificate.CertificateBuilder.Part;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.Signed;
import granary.protocol.genesis.Statement;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Forgers;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verifier;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Chooses what a leader proposes. Batches within their members' reservations come first, and then those that draw on the
 * spare. In both passes the lane that has had least lately goes next, so a scarce spare is shared equally among those that
 * wait for it.
 *
 * <p>Room in the certificate is scarce too, since liars can make a batch need acknowledgements that are full of junk. So
 * both passes are made in rounds. In the first each lane may take only its share of that room, and each round doubles that.
 */
final class BlockBuilder {
    /** A lane's certified batches that are not in the block yet, oldest first. */
    private static final class Waiting {
        final Deque<AcknowledgementPool.Entry> batches = new ArrayDeque<>();
        long usage;
        int certificateBytes;
    }

    private final Verifier verifier;
    private final Host host;
    private final AcknowledgementPool pool;
    private final BackPressure pressure;
    private final Forgers forgers = new Forgers();

    /** The weight that each lane has had ordered, less an eighth for every block since. */
    private final Map<Principal, Long> usage = new LinkedHashMap<>();

    BlockBuilder(Verifier verifier, Host host, AcknowledgementPool pool, BackPressure pressure) {
        this.verifier = verifier;
        this.host = host;
        this.pool = pool;
        this.pressure = pressure;
    }

    void onFinal(Block block) {
        if (!block.isEmpty()) {
            usage.replaceAll((_, weight) -> weight * 7 / 8);
            block.batches().forEach(batch -> usage.merge(batch.disperser(), (long) batch.weight(), Long::sum));
            block.batches().forEach(batch -> host.monitor().count(figureOf(batch.disperser()), 1));
        }
    }

    /** A member that has a disperser uses its own lane only when it has left the shortcut. */
    private String figureOf(Principal lane) {
        if (lane instanceof MemberId(int member)) {
            return verifier.genesis().disperserOf(member).isPresent()
                    ? "batches_ordered.fallback"
                    : "batches_ordered.own";
        }
        return "batches_ordered.shared";
    }

    /** Each try that fails is rid of a forger, so there are at most f + 1. */
    Block next(Ancestry.Known tip, long view) {
        long timeMillis = Math.max(host.clock().wallMillis(), tip.parent().timeMillis() + 1);
        while (true) {
            var budget = tip.budgetAt(timeMillis, verifier.genesis().capacity());
            var certificate = new CertificateBuilder(verifier.genesis().storage());
            Collection<Waiting> lanes = waitingFor(tip, timeMillis);
            int reservedRoom = pressure.reservedRoom(tip);
            int spareRoom = pressure.spareRoom(tip);
            int maxBytes = AvailabilityCertificate.maxBytes(verifier.genesis().storage());
            for (int shareBytes = certificate.shareOf(lanes.size()); shareBytes < 2 * maxBytes; shareBytes *= 2) {
                fill(
                        lanes,
                        certificate,
                        shareBytes,
                        budget,
                        batch -> budget.reserves(batch) && budget.weight() + batch.weight() <= reservedRoom);
                fill(
                        lanes,
                        certificate,
                        shareBytes,
                        budget,
                        batch -> budget.allows(batch) && budget.weight() + batch.weight() <= spareRoom);
            }
            if (allAreTrue(certificate.parts())) {
                return Block.after(tip.parent(), view, timeMillis, certificate.build(), budget.closing());
            }
        }
    }

    private Collection<Waiting> waitingFor(Ancestry.Known tip, long timeMillis) {
        var byLane = new LinkedHashMap<Principal, Waiting>();
        for (AcknowledgementPool.Entry entry : pool.certified(tip.batches())) {
            if (entry.header().mayBeOrderedAt(timeMillis)) {
                byLane.computeIfAbsent(entry.header().disperser(), _ -> new Waiting())
                        .batches
                        .add(entry);
            }
        }
        byLane.forEach((lane, waiting) -> waiting.usage = usage.getOrDefault(lane, 0L));
        return byLane.values();
    }

    /** A lane's turns end with its first batch that does not fit. */
    private static void fill(
            Collection<Waiting> lanes,
            CertificateBuilder certificate,
            int shareBytes,
            BlockBudget budget,
            Predicate<BatchHeader> fits) {
        var turns = new PriorityQueue<Waiting>(Comparator.comparingLong(lane -> lane.usage));
        turns.addAll(lanes);
        while (!turns.isEmpty()) {
            Waiting lane = turns.remove();
            AcknowledgementPool.Entry next = lane.batches.peek();
            int bytesBefore = certificate.bytes();
            if (next != null
                    && fits.test(next.header())
                    && certificate.add(next.signed, next.parts, shareBytes - lane.certificateBytes)) {
                lane.certificateBytes += certificate.bytes() - bytesBefore;
                budget.charge(next.header());
                lane.usage += next.header().weight();
                lane.batches.remove();
                turns.add(lane);
            }
        }
    }

    /** A quorum includes honest holders, who have checked the headers. So only the holders' own signatures are in doubt. */
    private boolean allAreTrue(List<Part> parts) {
        List<Verdict<Signed<Statement>>> verdicts = verifier.storage()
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

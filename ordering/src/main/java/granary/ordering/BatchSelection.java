package granary.ordering;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertificateBuilder;
import granary.protocol.chain.BlockBudget;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Principal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Chooses the batches of one block. Those within their members' reservations come first, and then those that draw on the
 * spare. In both passes the lane that has had least lately goes next, so a scarce spare is shared equally among those that
 * wait for it.
 *
 * <p>Room in the certificate is scarce too, since liars can make a batch need acknowledgements that are full of junk. So
 * both passes are made in rounds. In the first each lane may take only its share of that room, and each round doubles that.
 */
final class BatchSelection {
    /** A batch that adds no more than this to the certificate is all but certified by the acknowledgements in it. */
    private static final int ALL_BUT_CERTIFIED_BYTES = 400;

    /** A lane's certified batches that are not in the block yet, oldest first. */
    private static final class Waiting {
        final Deque<AcknowledgementPool.Entry> batches = new ArrayDeque<>();
        long usage;
        int certificateBytes;
    }

    private final BlockBudget budget;
    private final CertificateBuilder certificate;
    private final int maxBytes;
    private final List<Waiting> lanes;
    private final int reservedRoom;
    private final int spareRoom;

    /**
     * @param usage the weight that each lane has had ordered lately
     * @param reservedRoom like {@code spareRoom}, what {@link BackPressure} leaves
     */
    BatchSelection(
            Committee storage,
            int maxBytes,
            BlockBudget budget,
            List<AcknowledgementPool.Entry> certified,
            Map<Principal, Long> usage,
            int reservedRoom,
            int spareRoom) {
        this.reservedRoom = reservedRoom;
        this.spareRoom = spareRoom;
        this.budget = budget;
        certificate = new CertificateBuilder(storage);
        this.maxBytes = maxBytes;
        var byLane = new LinkedHashMap<Principal, Waiting>();
        certified.forEach(entry -> byLane.computeIfAbsent(entry.header().disperser(), _ -> new Waiting())
                .batches
                .add(entry));
        byLane.forEach((lane, waiting) -> waiting.usage = usage.getOrDefault(lane, 0L));
        lanes = byLane.values().stream()
                .sorted(Comparator.comparingLong(lane -> lane.usage))
                .toList();
    }

    /** Charges the budget for what it takes. */
    CertificateBuilder select() {
        for (int shareBytes = Math.min(maxBytes, certificate.shareOf(lanes.size()));
                shareBytes < 2 * maxBytes;
                shareBytes *= 2) {
            pass(shareBytes, this::fitsReservation);
            pass(shareBytes, this::fitsSpare);
        }
        return certificate;
    }

    private boolean fitsReservation(BatchHeader batch) {
        return budget.reserves(batch) && budget.weight() + batch.weight() <= reservedRoom;
    }

    private boolean fitsSpare(BatchHeader batch) {
        return budget.allows(batch) && budget.weight() + batch.weight() <= spareRoom;
    }

    /** A lane's turns end with its first batch that does not fit. */
    private void pass(int shareBytes, Predicate<BatchHeader> fits) {
        var turns = new ArrayList<>(lanes);
        while (!turns.isEmpty()) {
            Waiting lane = Collections.min(turns, Comparator.comparingLong(waiting -> waiting.usage));
            AcknowledgementPool.Entry next = lane.batches.peek();
            int bytesBefore = certificate.bytes();
            if (next == null || !fits.test(next.header()) || !take(lane, next, shareBytes - lane.certificateBytes)) {
                turns.remove(lane);
            } else {
                lane.batches.remove();
                if (certificate.bytes() - bytesBefore > ALL_BUT_CERTIFIED_BYTES) {
                    takeWhatSharesTheSignatures(shareBytes);
                }
            }
        }
    }

    /**
     * In a backlog the lanes' oldest batches are of different ticks. If each were taken alone, the same acknowledgements
     * would have to go into block after block, and the backlog would never clear. A batch that lacks
     * a few of them is taken too, out of its lane's share, since it would later need a whole quorum for itself. Only reserved batches jump their
     * queues in this way, so that the spare is still shared in turns.
     */
    private void takeWhatSharesTheSignatures(int shareBytes) {
        for (Waiting lane : lanes) {
            lane.batches.removeIf(entry -> certificate.mentions(entry.id)
                    && fitsReservation(entry.header())
                    && take(lane, entry, Math.max(ALL_BUT_CERTIFIED_BYTES, shareBytes / 2 - lane.certificateBytes)));
        }
    }

    private boolean take(Waiting lane, AcknowledgementPool.Entry entry, int allowedBytes) {
        int bytesBefore = certificate.bytes();
        boolean added = certificate.add(entry.signed, entry.parts, Math.min(allowedBytes, maxBytes - bytesBefore));
        if (added) {
            budget.charge(entry.header());
            lane.certificateBytes += certificate.bytes() - bytesBefore;
            lane.usage += entry.header().weight();
        }
        return added;
    }
}

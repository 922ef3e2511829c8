package granary.ordering.proposal;

import granary.protocol.certificate.AvailabilityCertificate;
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
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Chooses the batches of one block. Those within their members' reservations come first, and then those that draw on
 * the spare. In both passes the lane with the least recent usage goes next, so a scarce spare is shared equally among
 * those that wait for it.
 *
 * <p>Room in the certificate is scarce too, since Byzantine nodes can make a batch need acknowledgements that are full
 * of junk. So the reserved pass counts the room that a lane has had as well as its weight. Both passes are made in
 * rounds. In the first a lane may take only what an honest batch can need, and each round doubles that.
 */
final class BatchSelection {
    /** A batch that adds at most this many bytes to the certificate has most of its acknowledgements in it already. */
    private static final int MOSTLY_CERTIFIED_BYTES = 1500;

    /**
     * In the first round a lane's share of the certificate is the whole divided by this. That fits a quorum of
     * acknowledgements that all differ and name every lane's batch of a tick.
     */
    private static final int FIRST_SHARE_DIVISOR = 3;

    /**
     * A price supposes that a batch shares its signatures with all that they name. In a backlog it takes about this many
     * times as much. Without the factor, thin junk would go before a heavy honest lane for as long as room is scarce.
     */
    private static final int ROOM_PER_PRICE = 4;

    /** A lane's certified batches that are not in the block yet, oldest first. */
    private static final class Waiting {
        final Deque<AcknowledgementPool.Entry> batches = new ArrayDeque<>();
        long weight;
        long pricedBytes;
        int certificateBytes;

        /** A block holds about two bytes of certificate for each unit of weight. */
        long weightAndRoom() {
            return weight + (ROOM_PER_PRICE * pricedBytes + certificateBytes) / 2;
        }
    }

    private final BlockBudget budget;
    private final CertificateBuilder certificate;
    private final int maxBytes;
    private final int firstShareBytes;
    private final List<Waiting> lanes;
    private final UnexecutedWeight queue;
    private final long spareRoom;

    /** The queue and the spare room come from {@link BackPressure}. */
    BatchSelection(
            Committee storage,
            int maxBytes,
            BlockBudget budget,
            List<AcknowledgementPool.Entry> certified,
            LaneUsage usage,
            UnexecutedWeight queue,
            long spareRoom) {
        this.queue = queue;
        this.spareRoom = spareRoom;
        this.budget = budget;
        certificate = new CertificateBuilder(storage);
        this.maxBytes = maxBytes;
        firstShareBytes = AvailabilityCertificate.maxBytes(storage) / FIRST_SHARE_DIVISOR;
        var byLane = new LinkedHashMap<Principal, Waiting>();
        certified.forEach(entry -> byLane.computeIfAbsent(entry.header().disperser(), _ -> new Waiting())
                .batches
                .add(entry));
        byLane.forEach((lane, waiting) -> {
            waiting.weight = usage.weightOf(lane);
            waiting.pricedBytes = usage.certificateBytesOf(lane);
        });
        lanes = byLane.values().stream()
                .sorted(Comparator.comparingLong(Waiting::weightAndRoom))
                .toList();
    }

    /** Selects the batches, and charges the budget for them. */
    CertificateBuilder select() {
        for (int shareBytes = firstShareBytes; shareBytes < 2 * maxBytes; shareBytes *= 2) {
            pass(shareBytes, this::fitsReservation, Waiting::weightAndRoom);
            pass(shareBytes, this::fitsSpare, lane -> lane.weight);
        }
        return certificate;
    }

    private boolean fitsReservation(BatchHeader batch) {
        return budget.reserves(batch) && queue.admits(batch);
    }

    private boolean fitsSpare(BatchHeader batch) {
        return budget.allows(batch) && budget.weight() + batch.weight() <= spareRoom;
    }

    /** A lane's turns end with its first batch that does not fit. */
    private void pass(int shareBytes, Predicate<BatchHeader> fits, ToLongFunction<Waiting> usage) {
        var turns = new ArrayList<>(lanes);
        while (!turns.isEmpty()) {
            Waiting lane = Collections.min(turns, Comparator.comparingLong(usage));
            AcknowledgementPool.Entry next = lane.batches.peek();
            int bytesBefore = certificate.bytes();
            if (next == null || !fits.test(next.header()) || !take(lane, next, shareBytes - lane.certificateBytes)) {
                turns.remove(lane);
            } else {
                lane.batches.remove();
                if (certificate.bytes() - bytesBefore > MOSTLY_CERTIFIED_BYTES) {
                    takeWhatSharesTheSignatures();
                }
            }
        }
    }

    /**
     * Takes the other batches that the certificate's acknowledgements already name. In a backlog the lanes' oldest
     * batches are of different ticks. If each were taken alone, the same acknowledgements would go into block after
     * block, and the backlog would never clear.
     *
     * <p>Only reserved batches jump their queues in this way, so that the spare is still shared in turns. None jumps
     * while its lane's oldest batch waits for the reservation to refill, or small batches would starve a large one.
     */
    private void takeWhatSharesTheSignatures() {
        for (Waiting lane : lanes) {
            AcknowledgementPool.Entry oldest = lane.batches.peek();
            if (oldest != null && fitsReservation(oldest.header())) {
                lane.batches.removeIf(entry -> certificate.mentions(entry.id)
                        && fitsReservation(entry.header())
                        && take(lane, entry, MOSTLY_CERTIFIED_BYTES));
            }
        }
    }

    private boolean take(Waiting lane, AcknowledgementPool.Entry entry, int allowedBytes) {
        int bytesBefore = certificate.bytes();
        boolean added =
                certificate.add(entry.signed, entry.id, entry.parts, Math.min(allowedBytes, maxBytes - bytesBefore));
        if (added) {
            budget.charge(entry.header());
            queue.add(entry.header().disperser(), entry.header().weight());
            lane.certificateBytes += certificate.bytes() - bytesBefore;
            lane.weight += entry.header().weight();
        }
        return added;
    }
}

package granary.ordering.proposal;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertificateBuilder;
import granary.protocol.chain.BlockBudget;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Principal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Chooses the batches of one block. Those that have places in the queue of {@link RoomReservations} come first. Next come any
 * others within their members' reservations, in own lanes or shared ones, and then those that draw on the spare. In the last two passes the lane with
 * the least recent usage goes next, so a scarce spare is shared equally among those that wait for it.
 *
 * <p>Room in the certificate is scarce too, since Byzantine nodes can make a batch need acknowledgements that are full
 * of junk. So the reserved pass counts the room that a lane has had as well as its weight. All passes are made in
 * rounds. In the first a lane may take only what an honest batch can need, and each round doubles that. A full block takes
 * several round trips to send, and may miss its deadline. So lanes that flood fill only a third of the certificate.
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
     * How many times its price a batch is taken to need in the certificate, when lanes are ranked. A price supposes
     * that a batch shares its signatures with all that they name. In a backlog it takes about this many times as much.
     * Without the factor, thin junk would go before a heavy honest lane for as long as room is scarce.
     */
    private static final int ROOM_PER_PRICE = 4;

    /**
     * While the spare's window has room, traffic beyond the reservations may always add what other lanes have within theirs, divided by this.
     * A busy ledger's queue is never short, and its busiest members would otherwise get no spare.
     */
    private static final int EXCESS_DIVISOR = 8;

    /** A lane's certified batches that are not in the block yet, oldest first. */
    private static final class Waiting {
        final Deque<AcknowledgementPool.Entry> batches = new ArrayDeque<>();
        long weight;
        long pricedBytes;
        int certificateBytes;
        boolean floods;

        boolean nextHasPlace() {
            return !batches.isEmpty() && batches.element().hasPlace();
        }

        /** A block holds about two bytes of certificate for each unit of weight. */
        long weightAndRoom() {
            return weight + (ROOM_PER_PRICE * pricedBytes + certificateBytes) / 2;
        }
    }

    /** Which batches may take turns, and by what their lanes are ranked. */
    private static final class Pass {
        final Predicate<BatchHeader> fits;
        final ToLongFunction<Waiting> usage;
        boolean hasGivenATurn;

        Pass(Predicate<BatchHeader> fits, ToLongFunction<Waiting> usage) {
            this.fits = fits;
            this.usage = usage;
        }
    }

    private final BlockBudget budget;
    private final CertificateBuilder certificate;
    private final CertificatePrices prices;
    private final Map<Hash, CertificatePrices.Quote> quotes = new HashMap<>();
    private final Map<Hash, CertificatePrices.Quote> unsharedQuotes = new HashMap<>();
    private final int maxBytes;
    private final int firstShareBytes;
    private final List<Waiting> lanes;
    private final UnexecutedWeight queue;
    private final SpareRoom spareRoom;
    private final long view;
    private final Map<Principal, Long> reservedWeights = new HashMap<>();
    private long reservedWeight;
    private long excessWeight;

    /** The queue and the spare room come from {@link BackPressure}. */
    BatchSelection(
            CertificatePrices prices,
            int maxBytes,
            BlockBudget budget,
            List<AcknowledgementPool.Entry> certified,
            Set<Principal> flooding,
            LaneUsage usage,
            UnexecutedWeight queue,
            SpareRoom spareRoom,
            long view) {
        this.view = view;
        this.queue = queue;
        this.spareRoom = spareRoom;
        this.budget = budget;
        this.prices = prices;
        Committee storage = prices.storage();
        certificate = new CertificateBuilder(storage);
        this.maxBytes = maxBytes;
        firstShareBytes = AvailabilityCertificate.maxBytes(storage) / FIRST_SHARE_DIVISOR;
        var byLane = new LinkedHashMap<Principal, Waiting>();
        certified.stream()
                .sorted(Comparator.comparingLong(entry -> entry.place))
                .forEach(entry -> byLane.computeIfAbsent(entry.header().disperser(), _ -> new Waiting())
                        .batches
                        .add(entry));
        byLane.forEach((lane, waiting) -> {
            waiting.floods = flooding.contains(lane);
            waiting.weight = usage.weightOf(lane);
            waiting.pricedBytes = usage.certificateBytesOf(lane);
        });
        lanes = byLane.values().stream()
                .sorted(Comparator.comparingLong(Waiting::weightAndRoom))
                .toList();
    }

    /** Selects the batches, and charges the budget for them. */
    CertificateBuilder select() {
        var reserved = new Pass(this::isReserved, this::usageAfterNextBatch);
        var spare = new Pass(batch -> fitsSpare(batch) || fitsShareOfExcess(batch), lane -> lane.weight);
        for (int shareBytes = firstShareBytes; shareBytes < 2 * maxBytes; shareBytes *= 2) {
            servePlaces(shareBytes);
            takeTurns(reserved, shareBytes);
            takeTurns(spare, shareBytes);
        }
        return certificate;
    }

    /** Takes the batches that have places, in the order of those. That keeps a tick's batches together, to share signatures. */
    private void servePlaces(int shareBytes) {
        var turns = new ArrayList<>(lanes);
        turns.removeIf(lane -> lane.floods || !lane.nextHasPlace());
        while (!turns.isEmpty()) {
            Waiting lane = Collections.min(turns, Comparator.comparingLong(each -> each.batches.element().place));
            AcknowledgementPool.Entry next = lane.batches.element();
            int bytesBefore = certificate.bytes();
            boolean taken =
                    isReserved(next.header()) && quoteFor(next).bytes() <= shareBytes && take(lane, next, maxBytes);
            if (taken) {
                lane.batches.remove();
            } else {
                turns.remove(lane);
            }
            if (certificate.bytes() - bytesBefore > MOSTLY_CERTIFIED_BYTES) {
                takeWhatSharesTheSignatures(AcknowledgementPool.Entry::hasPlace);
            }
            turns.removeIf(each -> !each.nextHasPlace());
        }
        takeWhatSharesTheSignatures(_ -> true);
    }

    /** As in fair queuing, a lane is ranked by where its next batch would leave it, so a cheap batch does not wait for dear ones. */
    private long usageAfterNextBatch(Waiting lane) {
        AcknowledgementPool.Entry next = lane.batches.peek();
        return lane.weightAndRoom()
                + (next == null ? 0 : ROOM_PER_PRICE * quoteFor(next).bytes() / 2);
    }

    private CertificatePrices.Quote quoteFor(AcknowledgementPool.Entry entry) {
        return quotes.computeIfAbsent(entry.id, _ -> prices.quote(entry.signed));
    }

    private CertificatePrices.Quote unsharedQuoteFor(AcknowledgementPool.Entry entry) {
        return unsharedQuotes.computeIfAbsent(entry.id, _ -> prices.unshared().quote(entry.signed));
    }

    private boolean fitsReservation(BatchHeader batch) {
        return budget.reserves(batch) && queue.admitsFairly(batch);
    }

    /**
     * If the shared lanes had only what members' own lanes leave, each member that left the shortcut would drive out more. But a spare
     * that is scarce is shared equally among all lanes.
     */
    private boolean fitsAsShortcut(BatchHeader batch) {
        return queue.isShortcutOfReserved(batch) && budget.leavesHalfOfSpare(batch) && fitsSpare(batch);
    }

    private boolean fitsSpare(BatchHeader batch) {
        long room = queue.isShortcutOfReserved(batch) ? spareRoom.forShortcuts() : spareRoom.forExcess();
        return budget.allows(batch)
                && (budget.weight() + batch.weight() <= room
                        || spareRoom.queue().isInWindowOfShortcut(batch));
    }

    /** A batch that is heavier than the share is taken in a corresponding part of the views. */
    private boolean fitsShareOfExcess(BatchHeader batch) {
        long reservedByOthers = reservedWeight - reservedWeights.getOrDefault(batch.disperser(), 0L);
        long drawn = budget.spareWeightOf(batch);
        return budget.allows(batch)
                && budget.weight() + batch.weight() <= spareRoom.forShortcuts()
                && EXCESS_DIVISOR * (excessWeight + drawn) <= reservedByOthers + drawn * (view % EXCESS_DIVISOR);
    }

    /**
     * A lane's turns end with its first batch that does not fit. The first turn that a pass gives in a block may take any
     * room that is left, so that junk cannot keep out every batch that is dear, or whose lane has a long backlog.
     */
    private void takeTurns(Pass pass, int shareBytes) {
        var turns = new ArrayList<>(lanes);
        while (!turns.isEmpty()) {
            Waiting lane = Collections.min(turns, Comparator.comparingLong(pass.usage));
            AcknowledgementPool.Entry next = lane.batches.peek();
            int bytesBefore = certificate.bytes();
            if (next == null
                    || !pass.fits.test(next.header())
                    || !take(lane, next, roomOfTurn(pass, lane, shareBytes))) {
                turns.remove(lane);
            } else {
                pass.hasGivenATurn = true;
                lane.batches.remove();
                if (certificate.bytes() - bytesBefore > MOSTLY_CERTIFIED_BYTES) {
                    takeWhatSharesTheSignatures(_ -> true);
                }
            }
        }
    }

    private int roomOfTurn(Pass pass, Waiting lane, int shareBytes) {
        return !pass.hasGivenATurn && quoteFor(lane.batches.element()).bytes() <= shareBytes
                ? maxBytes
                : Math.min(shareBytes - lane.certificateBytes, roomFor(lane));
    }

    /** Beyond a third of the certificate, a lane that floods may add only batches whose signatures are all in it. */
    private int roomFor(Waiting lane) {
        return lane.floods
                ? Math.max(AvailabilityCertificate.HEADER_BYTES, firstShareBytes - certificate.bytes())
                : maxBytes;
    }

    /**
     * Takes the other batches that the certificate's acknowledgements already name. In a backlog the lanes' oldest
     * batches are of different ticks. If each were taken alone, the same acknowledgements would go into block after
     * block, and the backlog would never clear.
     *
     * <p>Only batches within the reservations jump their queues in this way, so that the spare is still shared in turns. None jumps
     * while its lane's oldest batch waits for the reservation to refill, or small batches would starve a large one.
     */
    private void takeWhatSharesTheSignatures(Predicate<AcknowledgementPool.Entry> mayJump) {
        for (Waiting lane : lanes) {
            AcknowledgementPool.Entry oldest = lane.batches.peek();
            if (oldest != null && isReserved(oldest.header())) {
                lane.batches.removeIf(entry -> mayJump.test(entry)
                        && certificate.mentions(entry.id)
                        && isReserved(entry.header())
                        && take(lane, entry, Math.min(MOSTLY_CERTIFIED_BYTES, roomFor(lane))));
            }
        }
    }

    private boolean isReserved(BatchHeader batch) {
        return fitsReservation(batch) || fitsAsShortcut(batch);
    }

    private void countShares(BatchHeader batch) {
        if (isReserved(batch)) {
            reservedWeight += batch.weight();
            reservedWeights.merge(batch.disperser(), (long) batch.weight(), Long::sum);
        } else {
            excessWeight += budget.spareWeightOf(batch);
        }
    }

    /** A quorum that is cheap once it is shared may be too large for the room. The batch may still fit by itself. */
    private boolean take(Waiting lane, AcknowledgementPool.Entry entry, int allowedBytes) {
        int bytesBefore = certificate.bytes();
        int roomBytes = Math.min(allowedBytes, maxBytes - bytesBefore);
        boolean added = certificate.add(entry.signed, entry.id, quoteFor(entry).parts(), roomBytes)
                || (!entry.loneParts.isEmpty()
                        && certificate.add(
                                entry.signed, entry.id, unsharedQuoteFor(entry).parts(), roomBytes));
        if (added) {
            countShares(entry.header());
            budget.charge(entry.header());
            queue.add(entry.header().disperser(), entry.header().weight());
            spareRoom.queue().add(entry.header().disperser(), entry.header().weight());
            lane.certificateBytes += certificate.bytes() - bytesBefore;
            lane.weight += entry.header().weight();
        }
        return added;
    }
}

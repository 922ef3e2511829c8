package granary.ordering.proposal;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Workers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Reserves room in the certificate for each member, as the chain reserves weight. A member's lane earns bytes at a fixed
 * rate, and a shared lane faster. Once it has the price of a waiting batch, it pays, and the batch gets the next place in one queue of all lanes.
 * Leaders serve that queue first, so nothing that is paid for later can pass the batch, unless its lane floods.
 *
 * <p>A batch that is ordered without a place is paid for then, from the lane's savings alone. So a lane that takes more than
 * its share has none, whichever leaders it showed its batches to, but still earns a place by waiting.
 * Every orderer keeps its own queue, and no vote depends on it.
 */
final class RoomReservations {
    /** All lanes together earn a block's room in this many ticks, since not every tick yields a block. */
    private static final int TICKS_PER_BLOCK = 2;

    /** A shared lane earns as much as this many members. It cuts twice as often as one, and has fewer lanes to share signatures with. */
    private static final int SHARES_OF_SHARED_LANE = 3;

    /** A lane saves up at most what it earns in this time. Only a batch that is dearer is saved up for longer. */
    private static final long DEPTH_MILLIS = 1500;

    /**
     * A lane with more batches than this to pay for, and than twice the median member, has released a hoard, or is far over its share. It gets no places,
     * and little room beyond a third of the certificate.
     */
    private static final int MAX_UNPLACED = 8;

    private final Epoch epoch;
    private final Workers workers;
    private final long bytesPerSecond;

    /** For each lane, the time by the steady clock at which it has earned all that it has paid. */
    private final Map<Principal, Long> evenMillis = new HashMap<>();

    /** For each lane whose next batch has no place yet, since when it has been saving up for that. */
    private final Map<Principal, Long> savingSinceMillis = new HashMap<>();

    private long nextPlace;

    RoomReservations(Epoch epoch, Workers workers) {
        this.epoch = epoch;
        this.workers = workers;
        bytesPerSecond = Math.ceilDiv(
                1000L * AvailabilityCertificate.maxBytes(epoch.storage()),
                TICKS_PER_BLOCK * epoch.timing().tickMillis() * epoch.lanes().size());
    }

    /**
     * Returns the lanes that have too many batches waiting without a place. Batches that share one answer count as one, as far
     * as the lane's reservation lets one block take them.
     */
    Set<Principal> floodingLanes(List<AcknowledgementPool.Entry> waiting) {
        var unplaced = new HashMap<Principal, Integer>();
        var weights = new HashMap<Principal, Integer>();
        for (AcknowledgementPool.Entry entry : waiting) {
            Principal lane = entry.header().disperser();
            boolean isFree = DearBatches.fitsOneBlock(
                            epoch, lane, weights.merge(lane, entry.header().weight(), Integer::sum))
                    && DearBatches.sharesLaterAnswers(entry, epoch.storage().quorum());
            unplaced.merge(lane, entry.hasPlace() || isFree ? 0 : 1, Integer::sum);
        }
        int most = Math.max(MAX_UNPLACED, 2 * ofMedianMember(unplaced));
        // On a crowded machine a busy disperser's batches are ragged, and cost more than its lane earns.
        int mostShared = workers.isCrowded() ? Math.max(most, StorageMessage.maxUnderWay(epoch.capacity())) : most;
        unplaced.entrySet().removeIf(lane -> lane.getValue() <= (lane.getKey() instanceof NodeId ? mostShared : most));
        return unplaced.keySet();
    }

    /** While blocks are rare every lane has a backlog. If all counted as floods, blocks would shrink when they need to be full. */
    private int ofMedianMember(Map<Principal, Integer> unplaced) {
        int[] rising = IntStream.range(0, epoch.members().size())
                .map(member -> unplaced.getOrDefault(new MemberId(member), 0))
                .sorted()
                .toArray();
        return rising[rising.length / 2];
    }

    /** Gives a place to each waiting batch that its lane can pay for, oldest first. A lane that floods gets none. */
    void givePlaces(List<AcknowledgementPool.Entry> waiting, CertificatePrices prices, long nowMillis) {
        Set<Principal> flooding = floodingLanes(waiting);
        var saving = new HashSet<Principal>();
        for (AcknowledgementPool.Entry entry : waiting) {
            Principal lane = entry.header().disperser();
            if (!entry.hasPlace() && !flooding.contains(lane) && !saving.contains(lane)) {
                long paidMillis = paidMillis(
                        lane, prices.bytesFor(entry.signed), savingSinceMillis.getOrDefault(lane, nowMillis));
                if (paidMillis <= nowMillis) {
                    evenMillis.put(lane, paidMillis);
                    savingSinceMillis.remove(lane);
                    entry.place = nextPlace++;
                } else {
                    saving.add(lane);
                    savingSinceMillis.putIfAbsent(lane, nowMillis);
                }
            }
        }
        savingSinceMillis.keySet().retainAll(saving);
    }

    /** Charges a lane for a batch that was ordered without a place. */
    void charge(Principal lane, long bytes, long nowMillis) {
        evenMillis.put(lane, Math.min(paidMillis(lane, bytes, nowMillis), nowMillis));
    }

    private long paidMillis(Principal lane, long bytes, long askedMillis) {
        return Math.max(evenMillis.getOrDefault(lane, Long.MIN_VALUE), askedMillis - DEPTH_MILLIS)
                + Math.ceilDiv(
                        1000 * (AvailabilityCertificate.HEADER_BYTES + bytes),
                        bytesPerSecond * (lane instanceof NodeId ? SHARES_OF_SHARED_LANE : 1));
    }
}

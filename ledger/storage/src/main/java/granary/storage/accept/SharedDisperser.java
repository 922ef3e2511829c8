package granary.storage.accept;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.chain.ChainSegment;
import granary.protocol.codec.Bytes;
import granary.protocol.dispersal.Disperser;
import granary.protocol.dispersal.Submission;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.limit.TokenBucket;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.ClientMessage.SubmitReply.Intent;
import granary.protocol.message.StorageMessage;
import granary.protocol.message.StorageMessage.PiecesWanted;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.verify.Fault;
import granary.storage.store.CutHorizon;
import granary.storage.store.PieceStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Batches and disperses transactions in this node's lane. It serves the members that the charter assigns to it, and some others as
 * <b>guests</b>, within their reservations unless it stands in for their own disperser. It tells each client whether it will keep a parcel until it is ordered, so that
 * the client need not copy it while the ledger is late. It also tells them when its lane has a <b>backlog</b>, so that they
 * keep theirs to themselves. No guarantee depends on either word.
 */
public final class SharedDisperser implements Disperser.Owner {
    /** All members' waiting transactions share this limit. No member gets more than a client has in flight. */
    private static final int MAX_WAITING_BYTES = 48 << 20;

    /** The transactions that may wait at a disperser from one member. Both limits grow with the capacity. */
    private static final int MAX_WAITING_BYTES_EACH = 10 << 20;

    /** The transactions of all guests that may wait at a disperser. */
    private static final int MAX_WAITING_BYTES_OF_GUESTS = 16 << 20;

    /** The lane has a backlog while blocks have passed over more than this weight of its batches. It grows with the capacity. */
    private static final int BACKLOG_WEIGHT = 2 * BatchHeader.MAX_WEIGHT;

    /** A chain that orders less than one part in so many of the capacity orders little. */
    private static final int SLOW_PART_OF_CAPACITY = 3;

    /** A member that has offered more than its reservation is within it again about this long after it stops. */
    private static final long MOST_DEBT_MILLIS = 1000;

    private final class ClientSubmission implements ReservationGate.Entrant {
        private final ClientId client;
        private final long parcel;
        private final List<Bytes> transactions;
        private final long takenMillis = host.clock().steadyMillis();
        private final boolean promised;
        private final boolean withinReservation;
        private final int weight;
        private final int memoryBytes;
        private int unorderedWeight;
        private boolean incomplete;

        ClientSubmission(ClientId client, Submit submit, boolean promised, boolean withinReservation) {
            this.withinReservation = withinReservation;
            this.client = client;
            this.promised = promised;
            parcel = submit.parcel();
            transactions = new ArrayList<>(submit.transactions());
            int bytes = transactions.stream().mapToInt(Bytes::length).sum();
            memoryBytes = bytes + (1 + transactions.size()) * Submission.OVERHEAD_BYTES;
            // The transactions have not been parsed yet, so their number stands for their work.
            weight = Math.max(transactions.size(), bytes / BatchHeader.BYTES_PER_UNIT);
            unorderedWeight = weight;
        }

        @Override
        public int weight() {
            return weight;
        }

        @Override
        public long takenMillis() {
            return takenMillis;
        }

        @Override
        public boolean isWithinReservation() {
            return withinReservation;
        }

        @Override
        public int memoryBytes() {
            return memoryBytes;
        }

        @Override
        public int unorderedWeight() {
            return isWanted() ? unorderedWeight : 0;
        }

        @Override
        public void ordered() {
            unorderedWeight = 0;
        }

        @Override
        public int member() {
            return client.member();
        }

        @Override
        public List<Bytes> transactions() {
            return transactions;
        }

        @Override
        public boolean isWanted() {
            Timing timing = identity.epoch().timing();
            return host.clock().steadyMillis() - takenMillis
                    < (promised ? timing.batchLifetimeMillis() : timing.receiptDeadlineMillis());
        }

        /**
         * Frees a refused transaction. Its bytes no longer count against the member, so the rest of the submission must
         * not keep them in memory.
         */
        @Override
        public void refused(int index, Fault fault) {
            int bytes = transactions.set(index, Bytes.EMPTY).length();
            unorderedWeight =
                    Math.max(0, unorderedWeight - Math.max(1, Math.ceilDiv(bytes, BatchHeader.BYTES_PER_UNIT)));
            if (!incomplete) {
                incomplete = true;
                replies.add(client, parcel, Intent.BEST_EFFORT);
            }
        }
    }

    private final NodeIdentity identity;
    private final Host host;
    private final PieceStore pieceStore;
    private final LaneQuotas quotas;
    private final StorageReadiness readiness;
    private final Disperser disperser;
    private final SubmitReplies replies;
    private final LanesNeeded lanes;
    private final ReservationGate gate;
    private final Map<Integer, TokenBucket> offeredRates = new TreeMap<>();
    private final long maxWaitingBytesEach;
    private boolean backlogged;

    public SharedDisperser(
            NodeIdentity identity,
            Host host,
            PieceStore pieceStore,
            LaneQuotas quotas,
            StorageReadiness readiness,
            Runnable awaitsBlocks) {
        this.identity = identity;
        this.host = host;
        this.pieceStore = pieceStore;
        this.quotas = quotas;
        this.readiness = readiness;
        disperser = new Disperser(identity.self(), identity.signer(), identity.verifier(), host, 1, this);
        lanes = new LanesNeeded(identity.epoch(), host.clock().steadyMillis());
        gate = new ReservationGate(
                identity.epoch(), host.clock(), disperser::submit, () -> backlogged && !isSlow(), awaitsBlocks);
        replies = new SubmitReplies(host, identity.epoch(), lanes::advice, this::hasBacklog);
        int members = Collections.frequency(
                identity.epoch().capacity().dispersers(), identity.self().index());
        maxWaitingBytesEach = identity.epoch()
                .capacity()
                .scaled(Math.min(MAX_WAITING_BYTES_EACH, MAX_WAITING_BYTES / Math.max(1, members)));
    }

    public void onSubmit(ClientId client, Submit submit) {
        Epoch epoch = identity.epoch();
        if (!epoch.hasLane(identity.self())
                || epoch.disperserOf(client.member()).isEmpty()) {
            host.monitor().blame(client, Fault.UNEXPECTED_MESSAGE);
            return;
        }
        long nowMillis = host.clock().steadyMillis();
        TokenBucket offered = offeredRateOf(client.member());
        long debtMillis = offered.waitMillis(nowMillis);
        boolean promised = replies.areSent() && submit.parcel() != Submit.UNNUMBERED;
        var submission = new ClientSubmission(client, submit, promised, debtMillis == 0);
        // What is refused counts too, so a flooder is never within its reservation.
        if (debtMillis < MOST_DEBT_MILLIS) {
            offered.spend(submission.weight(), nowMillis);
        }
        if (hasRoomFor(submission) && (readiness.maySign() || !replies.areSent())) {
            lanes.onSubmit(submission.weight(), nowMillis);
            replies.add(client, submit.parcel(), promised ? Intent.PROMISED : Intent.BEST_EFFORT);
            gate.add(submission);
        } else {
            host.monitor().count("submits_dropped", 1);
            replies.add(client, submit.parcel(), Intent.REFUSED);
        }
    }

    private boolean hasBacklog(int member) {
        return !isSlow() && (backlogged || gate.holdsBack(member));
    }

    /**
     * A crowded machine that orders little is slow rather than full. Its cost is in the rounds and not in their size, so it
     * would only save less if clients kept less in flight.
     */
    private boolean isSlow() {
        return host.workers().isCrowded()
                && lanes.orderedPerSecond() < identity.epoch().capacity().perSecond() / SLOW_PART_OF_CAPACITY;
    }

    private TokenBucket offeredRateOf(int member) {
        int perSecond = identity.epoch().capacity().reservationOf(member);
        return offeredRates.computeIfAbsent(
                member,
                _ -> new TokenBucket(
                        perSecond, BlockBudget.depthOf(perSecond), host.clock().steadyMillis()));
    }

    private long waitingBytesOf(int member) {
        return gate.waitingBytesOf(member) + disperser.waitingBytesOf(member);
    }

    private boolean hasRoomFor(ClientSubmission submission) {
        int member = submission.member();
        if (!isGuest(member)) {
            return waitingBytesOf(member) < maxWaitingBytesEach;
        }
        long ofGuests = IntStream.range(0, identity.epoch().members().size())
                .filter(this::isGuest)
                .mapToLong(this::waitingBytesOf)
                .sum();
        long mostOfGuests = identity.epoch().capacity().scaled(MAX_WAITING_BYTES_OF_GUESTS);
        return submission.isWithinReservation()
                ? isWelcome(member) && ofGuests < mostOfGuests
                : standsInFor(member) && ofGuests < mostOfGuests / 2;
    }

    /**
     * On a busy ledger, the first disperser in a member's turn that is sending stands in for those before it. So a busy member
     * keeps its share of the spare when its disperser fails, and a flooder still has only one shared lane.
     */
    private boolean standsInFor(int member) {
        return lanes.isBusy() && passedOverBy(member).stream().noneMatch(quotas::isSending);
    }

    /** The dispersers that the member would try before this one, beginning with its own. */
    private List<NodeId> passedOverBy(int member) {
        var inTurn = new ArrayList<>(identity.epoch().dispersers());
        Collections.rotate(
                inTurn, -inTurn.indexOf(identity.epoch().disperserOf(member).orElseThrow()));
        return inTurn.subList(0, inTurn.indexOf(identity.self()));
    }

    /**
     * A flooder must not get its reservation at every disperser. A guest is taken where it is advised to go, by the disperser after its
     * own, and by a later one only if those between seem to be out of use.
     */
    private boolean isWelcome(int member) {
        List<NodeId> all = identity.epoch().dispersers();
        if (lanes.advice() < all.size() && all.get(member % lanes.advice()).equals(identity.self())) {
            return true;
        }
        List<NodeId> before = passedOverBy(member);
        return before.size() == 1
                || before.stream()
                        .allMatch(node -> !host.network().isConnected(node) || quotas.unorderedBatches(node) == 0);
    }

    private boolean isGuest(int member) {
        return identity.epoch().capacity().dispersers().get(member)
                != identity.self().index();
    }

    public void onFollowed(ChainSegment segment) {
        if (!identity.epoch().hasLane(identity.self())) {
            return;
        }
        if (disperser.oldestWaitMillis() > 2 * identity.epoch().timing().receiptDeadlineMillis()) {
            lanes.onBacklog(host.clock().steadyMillis());
        }
        for (Block block : segment.blocks()) {
            lanes.onFinal(block, host.workers().isCrowded(), host.clock().steadyMillis());
            List<BatchHeader> own = block.batches().stream()
                    .filter(batch -> batch.disperser().equals(identity.self()))
                    .toList();
            own.forEach(batch -> disperser.onOrdered(batch.id()));
            gate.onFinal(
                    block.header().timeMillis(),
                    own.stream().mapToInt(BatchHeader::weight).sum());
        }
        // A batch that is certified and proposed without delay is in a block within this time.
        Timing timing = identity.epoch().timing();
        long dueMillis = (isAtHalfPace() ? 4 : 2) * timing.tickMillis() + 3 * timing.delayMillis();
        long overdueWeight = disperser.weightCutBefore(segment.last().timeMillis() - dueMillis);
        backlogged = overdueWeight > identity.epoch().capacity().scaled(BACKLOG_WEIGHT);
        gate.allowLongRounds(isAtHalfPace() && overdueWeight == 0);
        gate.admit();
    }

    public void onWanted(NodeId holder, PiecesWanted wanted) {
        disperser.onWanted(holder, wanted);
    }

    public void onConnected(NodeId holder) {
        disperser.connected(holder);
    }

    /** The disperser stops at half of a holder's quota, which leaves a margin for holders that hear of blocks late. */
    @Override
    public boolean mayCut() {
        return readiness.maySign()
                && quotas.unorderedBatches(identity.self())
                        < StorageMessage.maxUnderWay(identity.epoch().capacity());
    }

    /** Most of a tick's cost does not depend on its transfers, so on a crowded machine half the ticks carry more. */
    @Override
    public boolean isAtHalfPace() {
        return host.workers().isCrowded();
    }

    /** While the lane's batches wait for the ledger, a transfer waits in any case, and costs less in a larger batch. */
    @Override
    public int periodsBetweenCuts(long oldestWaitMillis) {
        long deadlines = oldestWaitMillis / identity.epoch().timing().receiptDeadlineMillis();
        return deadlines >= 3 ? 4 : deadlines == 2 ? 2 : 1;
    }

    /** This node hears of blocks only twice a second, so its batches seem overdue even when all is well. */
    @Override
    public boolean offersSeldom() {
        return true;
    }

    @Override
    public long finalMillis() {
        return pieceStore.followed().timeMillis();
    }

    /** Clamps the wall clock to near the chain's time, so that a wrong clock cannot make the holders refuse a batch. */
    @Override
    public long ledgerMillis() {
        return Math.clamp(
                host.clock().wallMillis(), finalMillis(), pieceStore.horizonMillis() - CutHorizon.LEAD_MILLIS / 2);
    }
}

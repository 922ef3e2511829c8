package granary.protocol.dispersal;

import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.protocol.crypto.SignerUnavailableException;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.message.StorageMessage;
import granary.protocol.message.StorageMessage.PiecesOffered;
import granary.protocol.message.StorageMessage.PiecesWanted;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.verify.Verifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Groups the transactions of one lane into batches, and disperses their erasure-coded pieces to the storage nodes. It
 * cuts a batch once a period, and whenever one is full, codes it, and sends each storage node its piece. While a batch
 * is overdue and still wanted, it offers the pieces again to the holders that lack them. It never makes a second copy
 * of a transaction: that is for the {@link Submission}'s owner to decide.
 */
public final class Disperser {
    /**
     * Cut times are backdated by this much, so that a leader whose clock is behind ours can order the batch at once.
     */
    private static final long BACKDATE_MILLIS = 1000;

    /** A storage node's pieces, and a client's while the ledger is congested, are offered again only after so many receipt deadlines. */
    private static final int DEADLINES_IF_CONGESTED = 4;

    /** How soon the disperser looks again at links that had no room. A few pieces of a small committee fill one. */
    private static final long ROOM_POLL_MILLIS = 4;

    /** A holder whose link has no room for a new piece after so many looks, at doubling intervals, gets it only by an offer, or as one of the {@link UnsentPieces}. */
    private static final int ROOM_POLLS = 4;

    /** What the disperser needs to know from the storage node or client that hosts it. */
    public interface Owner {
        boolean mayCut();

        /** The time of the highest block that is known to be final. */
        long finalMillis();

        /** An estimate of the ledger's time now. */
        long ledgerMillis();

        /**
         * How many periods are to pass before the next batch that is not full, given how many batches are under way.
         */
        default int periodsToNextBatch(int underWay) {
            return 1;
        }

        /** Batches that are not full leave only in every so many periods. Lanes that choose alike cut together, and share signatures. */
        default int periodsBetweenCuts(long oldestWaitMillis) {
            return 1;
        }

        /** How many processes use the lane. */
        default int processes() {
            return 1;
        }

        /** Whether batches are to leave only in every second period, full ones too, so that other nodes can rest between. */
        default boolean isAtHalfPace() {
            return false;
        }

        /** Whether a batch that is overdue is most likely waiting its turn, and its pieces should be offered less often. */
        default boolean offersSeldom() {
            return false;
        }

        /** Whether a batch that is due, and is not full, should still wait for one of those that are under way. */
        default boolean holdsBack(int underWay, long sinceLastCutMillis) {
            return false;
        }
    }

    /** A batch whose pieces have been sent. */
    private static final class Dispersal {
        final SignedHeader signed;
        final List<Piece> pieces;
        final List<Submission> submissions;
        final long sentMillis;

        /** The holders that have not answered the latest offer. Each gets one piece for one offer. */
        final BitSet offered = new BitSet();

        Dispersal(SignedHeader signed, List<Piece> pieces, List<Submission> submissions, long sentMillis) {
            this.signed = signed;
            this.pieces = pieces;
            this.submissions = submissions;
            this.sentMillis = sentMillis;
        }
    }

    private record Cut(SignedHeader signed, List<Piece> pieces) {}

    private final Principal lane;
    private final Signer signer;
    private final Epoch epoch;
    private final BatchCode code;
    private final Host host;
    private final Clock clock;
    private final long periodMillis;
    private final int maxUnderWay;
    private final Owner owner;
    private final Deque<Runnable> leaving = new ArrayDeque<>();
    private final TransactionIntake intake;
    private final ThinBatchPace thinPace;
    private final List<NodeId> holders;
    private final UnsentPieces unsent;
    private final SequencedMap<Hash, Dispersal> dispersals = new LinkedHashMap<>();
    private boolean coding;
    private boolean awaitingRoom;
    private boolean ticking;
    private long lastCutTimeMillis;
    private long lastCutMillis;
    private long nextCutMillis;
    private long nextOfferMillis;

    /** @param ticksPerBatch the period: the least time that passes between batches that are not full */
    public Disperser(Principal lane, Signer signer, Verifier verifier, Host host, int ticksPerBatch, Owner owner) {
        this.lane = lane;
        this.signer = signer;
        this.host = host;
        this.owner = owner;
        epoch = verifier.epoch();
        code = verifier.batches().code();
        clock = host.clock();
        holders = epoch.storage().nodes();
        unsent = new UnsentPieces(epoch, host);
        periodMillis = ticksPerBatch * epoch.timing().tickMillis();
        maxUnderWay = StorageMessage.maxUnderWay(epoch.capacity());
        nextCutMillis = clock.steadyMillis();
        nextOfferMillis = nextCutMillis;
        thinPace = new ThinBatchPace(lane, epoch.capacity(), periodMillis, nextCutMillis);
        intake = new TransactionIntake(
                verifier,
                host,
                owner,
                () -> nextCutMillis - clock.steadyMillis(),
                this::cutIfDue,
                new HintSender(lane, epoch, host.network()));
    }

    /** Queues the submission. The caller must bound how much is queued. */
    public void submit(Submission submission) {
        intake.add(submission);
        keepTicking();
    }

    /** The memory that the member's transactions take while they wait to be checked. */
    public long waitingBytesOf(int member) {
        return intake.waitingBytesOf(member);
    }

    /** Frees the place and the pieces of a batch that is in a final block. A holder that lacks its piece repairs it. */
    public void onOrdered(Hash batch) {
        Dispersal ordered = dispersals.remove(batch);
        if (ordered != null) {
            ordered.submissions.forEach(Submission::ordered);
        }
        cutIfDue();
    }

    public void onWanted(NodeId holder, PiecesWanted wanted) {
        for (Hash batch : wanted.batches()) {
            Dispersal dispersal = dispersals.get(batch);
            if (dispersal != null && dispersal.offered.get(holder.index())) {
                dispersal.offered.clear(holder.index());
                host.monitor().count("pieces_resent", 1);
                send(holder, batch, dispersal);
            }
        }
    }

    /** Offers the holder every open batch again, since whatever was sent to it before may have been lost. */
    public void connected(NodeId holder) {
        offer(List.copyOf(dispersals.values()), List.of(holder));
        cutIfDue();
    }

    private void keepTicking() {
        if (!ticking && (coding || !intake.isIdle() || !dispersals.isEmpty())) {
            ticking = true;
            TickPhase.CUT.schedule(periodMillis, clock, () -> {
                ticking = false;
                // The tick that this timer was set for has come, even if the clocks disagree by a moment. But a
                // check that ended just before the timer fired may already have had this tick's batch cut.
                if (nextCutMillis - clock.steadyMillis() < periodMillis / 2) {
                    nextCutMillis = Math.min(nextCutMillis, clock.steadyMillis());
                }
                intake.dropUnwanted();
                cutIfDue();
                keepToTheTick();
                offerOverdue();
                keepTicking();
            });
        }
    }

    /**
     * A member's lane that is busy, and had nothing to cut in this period, waits for the next. Under overload its transactions
     * come in bursts, and the first few of each would otherwise make a batch of their own, in a tick of their own.
     */
    private void keepToTheTick() {
        if (lane instanceof MemberId && dispersals.size() > 1 && intake.isIdle()) {
            nextCutMillis = Math.max(nextCutMillis, TickPhase.CUT.nextAfter(clock.steadyMillis(), periodMillis, clock));
        }
    }

    private void cutIfDue() {
        forgetFinished();
        boolean due = intake.hasFullBatch()
                || (intake.hasChecked()
                        && clock.steadyMillis() >= nextCutMillis
                        && !(intake.isThin() && thinPace.holdsBack(clock.steadyMillis()))
                        && !owner.holdsBack(dispersals.size(), clock.steadyMillis() - lastCutMillis));
        if (!due || coding || dispersals.size() >= maxUnderWay || !owner.mayCut()) {
            return;
        }
        if (quorumHasRoom()) {
            cut();
        } else if (intake.hasFullBatch() && !awaitingRoom) {
            awaitingRoom = true;
            clock.after(ROOM_POLL_MILLIS, () -> {
                awaitingRoom = false;
                cutIfDue();
            });
        }
    }

    /**
     * Applies backpressure: while our own link is the bottleneck, waiting makes the next batch larger and delays
     * nothing.
     */
    private boolean quorumHasRoom() {
        return holders.stream().filter(host.network()::hasRoom).count()
                >= epoch.storage().quorum();
    }

    private void forgetFinished() {
        dispersals.values().removeIf(dispersal -> dispersal.submissions.stream().noneMatch(Submission::isWanted));
        var expired = new ArrayList<Dispersal>();
        dispersals
                .values()
                .removeIf(dispersal ->
                        dispersal.signed.header().expiryMillis() < owner.finalMillis() && expired.add(dispersal));
        for (Dispersal dispersal : expired) {
            host.monitor().count("batches_expired", 1);
            dispersal.submissions.stream().filter(Submission::isWanted).forEach(Submission::expired);
        }
    }

    private void cut() {
        coding = true;
        lastCutMillis = clock.steadyMillis();
        long skippedMillis = (owner.periodsToNextBatch(dispersals.size() + 1) - 1) * periodMillis;
        boolean halfPace = owner.isAtHalfPace();
        if (halfPace) {
            host.monitor().count("batches_at_half_pace", 1);
        }
        long leavesMillis = halfPace
                ? Math.min(nextCutMillis, TickPhase.CUT.nextAfter(lastCutMillis, 2 * periodMillis, clock))
                : lastCutMillis;
        nextCutMillis = TickPhase.CUT.nextAfter(
                lastCutMillis + skippedMillis,
                Math.max(halfPace ? 2 : 1, owner.periodsBetweenCuts(oldestWaitMillis())) * periodMillis,
                clock);
        thinPace.onCut(intake.nextWeight(), owner.processes(), lastCutMillis);
        List<TransactionIntake.Checked> batch = intake.takeBatch();
        long cutMillis = nextCutTime();
        host.workers().run(() -> code(batch, cutMillis), cut -> {
            coding = false;
            List<Submission> submissions = batch.stream()
                    .map(TransactionIntake.Checked::submission)
                    .distinct()
                    .toList();
            cut.ifPresentOrElse(
                    signed -> leaveAt(leavesMillis, () -> disperse(signed, submissions)),
                    () -> submissions.stream().filter(Submission::isWanted).forEach(Submission::unsigned));
            cutIfDue();
            keepTicking();
        });
    }

    /** How long ago the oldest batch that is under way was sent. */
    public long oldestWaitMillis() {
        return dispersals.isEmpty()
                ? 0
                : clock.steadyMillis() - dispersals.firstEntry().getValue().sentMillis;
    }

    /** The weight of the batches that are under way, and were cut before that ledger time. */
    public long weightCutBefore(long ledgerMillis) {
        return dispersals.values().stream()
                .map(dispersal -> dispersal.signed.header())
                .filter(header -> header.cutMillis() + backdateMillis() < ledgerMillis)
                .mapToLong(BatchHeader::weight)
                .sum();
    }

    /** No batch overtakes one whose timer is late, since holders take a batch that is not full for its lane's last in the tick. */
    private void leaveAt(long steadyMillis, Runnable sending) {
        leaving.add(sending);
        if (steadyMillis <= clock.steadyMillis()) {
            sendThrough(sending);
        } else {
            clock.after(steadyMillis - clock.steadyMillis(), () -> {
                sendThrough(sending);
                keepTicking();
            });
        }
    }

    private void sendThrough(Runnable last) {
        while (leaving.contains(last)) {
            leaving.remove().run();
        }
    }

    /** The cut time always rises, so the same bytes cut twice are two batches. */
    private long nextCutTime() {
        lastCutTimeMillis = Math.max(owner.ledgerMillis() - backdateMillis(), lastCutTimeMillis + 1);
        return lastCutTimeMillis;
    }

    private long backdateMillis() {
        return Math.min(BACKDATE_MILLIS, epoch.timing().batchLifetimeMillis() / 8);
    }

    /** Runs as a task, so a slow signer holds up nothing else. It returns empty if the signer is unavailable. */
    private Optional<Cut> code(List<TransactionIntake.Checked> batch, long cutMillis) {
        byte[] bytes = BatchBytes.join(
                batch.stream().map(TransactionIntake.Checked::transaction).toList());
        BatchCode.Coded coded = code.encode(bytes);
        int work = batch.stream().mapToInt(TransactionIntake.Checked::work).sum();
        long expiryMillis = cutMillis + epoch.timing().batchLifetimeMillis();
        var header = new BatchHeader(lane, bytes.length, work, coded.root(), cutMillis, expiryMillis, epoch.number());
        try {
            Signature signature = signer.sign(epoch.bytesToSign(SignedHeader.cut(header.id())));
            return Optional.of(new Cut(new SignedHeader(header, signature), coded.pieces()));
        } catch (SignerUnavailableException _) {
            return Optional.empty();
        }
    }

    private void disperse(Cut cut, List<Submission> submissions) {
        var dispersal = new Dispersal(cut.signed(), cut.pieces(), submissions, clock.steadyMillis());
        Hash batch = cut.signed().header().id();
        dispersals.put(batch, dispersal);
        host.monitor().count("batches_cut", 1);
        host.monitor().count("dispersed_bytes", cut.signed().header().length());
        sendWhenRoomy(holders, batch, dispersal, ROOM_POLLS);
    }

    private void sendWhenRoomy(List<NodeId> to, Hash batch, Dispersal dispersal, int polls) {
        List<NodeId> left =
                to.stream().filter(holder -> !host.network().hasRoom(holder)).toList();
        to.forEach(holder -> send(holder, batch, dispersal));
        if (!left.isEmpty() && polls > 0) {
            clock.after(
                    ROOM_POLL_MILLIS << (ROOM_POLLS - polls), () -> sendWhenRoomy(left, batch, dispersal, polls - 1));
        } else {
            left.forEach(holder -> unsent.add(holder, storeFor(holder, batch, dispersal)));
        }
    }

    private void send(NodeId holder, Hash batch, Dispersal dispersal) {
        if (host.network().hasRoom(holder)) {
            host.network().send(holder, storeFor(holder, batch, dispersal));
        }
    }

    private Store storeFor(NodeId holder, Hash batch, Dispersal dispersal) {
        return new Store(dispersal.signed, dispersal.pieces.get(code.pieceOf(holder.index(), batch)));
    }

    private void offerOverdue() {
        long nowMillis = clock.steadyMillis();
        long deadlineMillis =
                epoch.timing().receiptDeadlineMillis() * (owner.offersSeldom() ? DEADLINES_IF_CONGESTED : 1);
        List<Dispersal> overdue = dispersals.values().stream()
                .filter(dispersal -> nowMillis - dispersal.sentMillis >= deadlineMillis)
                .toList();
        if (nowMillis >= nextOfferMillis && !overdue.isEmpty()) {
            nextOfferMillis = nowMillis + deadlineMillis;
            offer(overdue, holders);
        }
    }

    private void offer(List<Dispersal> all, List<NodeId> to) {
        for (int from = 0; from < all.size(); from += StorageMessage.MAX_OFFERED) {
            List<Dispersal> batches = all.subList(from, Math.min(all.size(), from + StorageMessage.MAX_OFFERED));
            List<NodeId> reached = to.stream().filter(host.network()::hasRoom).toList();
            batches.forEach(dispersal -> reached.forEach(holder -> dispersal.offered.set(holder.index())));
            host.network()
                    .sendToAll(
                            reached,
                            new PiecesOffered(batches.stream()
                                    .map(dispersal -> dispersal.signed.header())
                                    .toList()));
        }
    }
}

package granary.client.submit;

import granary.client.peer.LedgerClock;
import granary.client.peer.PeerHealth;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.dispersal.Disperser;
import granary.protocol.dispersal.Submission;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.StorageMessage.LaneShared;
import granary.protocol.message.StorageMessage.PiecesWanted;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Verifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Gets a client's parcels into batches. A parcel goes by the {@link Shortcut} while that is open. If it fails there, the client
 * disperses it in the member's own lane, which depends on no single node. It makes no further copy until the chain has
 * passed the last one's expiry.
 */
public final class RetryingSender implements Disperser.Owner {
    /**
     * The ticks between batches in the member's own lane. If n processes use the lane, and n is over two, it is about n
     * ticks. All members may be in their own lanes at once, and each batch has a cost for every holder and executor.
     */
    private static final int TICKS_PER_BATCH = 2;

    /** While the ledger is short of processors, batches are at least this many periods apart, since fewer and larger ones relieve it. */
    private static final int PERIODS_IF_CROWDED = 3;

    /** One copy of a parcel's open transactions. */
    private final class Copy implements Submission {
        private final Parcel parcel;
        private final List<PendingTransaction> contents;
        private final List<Bytes> transactions;
        private boolean ended;

        Copy(Parcel parcel) {
            this.parcel = parcel;
            contents = parcel.open();
            transactions = Parcel.bytesOf(contents);
        }

        @Override
        public int member() {
            return member;
        }

        @Override
        public List<Bytes> transactions() {
            return transactions;
        }

        @Override
        public boolean isWanted() {
            return parcel.openCount() > 0;
        }

        /** A transaction may seem too early only because the seals were old. Only executors can declare one expired. */
        @Override
        public void refused(int index, Fault fault) {
            if (fault == Fault.TOO_EARLY) {
                end(contents.stream()
                        .mapToLong(pending -> pending.key().id().opensMillis(timing))
                        .max()
                        .orElseThrow());
            } else if (fault != Fault.TOO_LATE && contents.get(index).isOpen()) {
                invalid.accept(contents.get(index), fault);
            }
        }

        @Override
        public void expired() {
            end(Long.MIN_VALUE);
        }

        /**
         * The member's key failed to sign, so this falls back on the shortcut, which needs no such key. The own lane is
         * tried again at the parcel's next deadline.
         */
        @Override
        public void unsigned() {
            if (!ended) {
                end(Long.MAX_VALUE);
                shortcut.offerAsLastResort(parcel);
            }
        }

        /** A copy may span several batches, and ends only once: a later batch's expiry must not end the next copy. */
        private void end(long nextCopyLedgerMillis) {
            if (!ended) {
                ended = true;
                parcel.inOwnLane = false;
                parcel.nextCopyLedgerMillis = nextCopyLedgerMillis;
                newestWithEndedCopy = Math.max(newestWithEndedCopy, parcel.number);
            }
        }
    }

    private final int member;
    private final Host host;
    private final LedgerClock ledger;
    private final Shortcut shortcut;
    private final Disperser own;
    private final LaneShare share;
    private final BiConsumer<PendingTransaction, Fault> invalid;
    private final Timing timing;
    private final int storageFaults;

    /** For each holder, until when its report counts that the member's lane is suspended. */
    private final long[] suspendedUntilMillis;

    /** When an honest executor will have shown its seal, since a quorum is asked about the first parcel that is late. */
    private long freshSealDueMillis = Long.MAX_VALUE;

    /**
     * When each batch was cut since the own lane last saved something, within a batch's lifetime. Such a batch may hold a place at the
     * holders even if nobody waits for it any more.
     */
    private final Deque<Long> fruitlessCutMillis = new ArrayDeque<>();

    private boolean congested;
    private long newestWithEndedCopy;
    private boolean hasLeftShortcut;
    private long lastByShortcutMillis = LedgerClock.NEVER;

    public RetryingSender(
            Verifier verifier,
            int member,
            Signer memberKey,
            Host host,
            PeerHealth peerHealth,
            LedgerClock ledger,
            BiConsumer<PendingTransaction, Fault> invalid) {
        this.member = member;
        this.host = host;
        this.ledger = ledger;
        this.invalid = invalid;
        timing = verifier.epoch().timing();
        storageFaults = verifier.epoch().storage().faults();
        suspendedUntilMillis = new long[verifier.epoch().storage().size()];
        Arrays.fill(suspendedUntilMillis, Long.MIN_VALUE);
        shortcut = new Shortcut(verifier.epoch(), member, host, peerHealth, ledger, this::sendInOwnLane);
        share = new LaneShare(verifier.epoch(), host);
        own = new Disperser(new MemberId(member), memberKey, verifier, host, TICKS_PER_BATCH, this);
    }

    void setCongested(boolean congested) {
        this.congested = congested;
    }

    @Override
    public boolean offersSeldom() {
        return congested;
    }

    Shortcut shortcut() {
        return shortcut;
    }

    void send(Parcel parcel) {
        parcel.byShortcut = shortcut.offer(parcel);
        hasLeftShortcut = !parcel.byShortcut;
        if (parcel.byShortcut) {
            lastByShortcutMillis = host.clock().steadyMillis();
        } else if (isSuspended()) {
            shortcut.offerAsLastResort(parcel);
        } else {
            sendInOwnLane(parcel);
        }
    }

    /** One of the parcel's transactions has run. If a disperser was handed it after its copy, that says nothing of the own lane. */
    void saved(Parcel parcel) {
        shortcut.saved(parcel, host.clock().steadyMillis());
        if (parcel.inOwnLane && parcel.handedMillis <= parcel.copiedMillis) {
            fruitlessCutMillis.clear();
        }
    }

    /** Retries a late parcel. Even a suspended lane gets a copy, which makes the holders renew their reports. */
    void onOverdue(Parcel parcel) {
        freshSealDueMillis = Math.min(freshSealDueMillis, host.clock().steadyMillis() + 2 * timing.delayMillis());
        parcel.nextCopyLedgerMillis = Long.MIN_VALUE;
        sendCopyIfDue(parcel);
        if (isSuspended()) {
            shortcut.offerAsLastResort(parcel);
        }
    }

    /** No later parcel needs a copy before its deadline. */
    long newestWithEndedCopy() {
        return newestWithEndedCopy;
    }

    void sendCopyIfDue(Parcel parcel) {
        if (ledger.estimateMillis() >= parcel.nextCopyLedgerMillis && !awaitsFreshSeal()) {
            sendInOwnLane(parcel);
        }
    }

    /**
     * A new client has the ledger's time from one executor, whose old seal could date a batch that expires on its way.
     * The local clock may be wrong instead, so its doubt delays a copy only until an honest executor has had time to
     * answer.
     */
    private boolean awaitsFreshSeal() {
        return freshSealDueMillis != Long.MAX_VALUE
                && host.clock().steadyMillis() < freshSealDueMillis
                && host.clock().wallMillis() - ledger.estimateMillis() > timing.batchLifetimeMillis() / 2;
    }

    public void onShared(NodeId holder, LaneShared report) {
        share.onReport(holder, report);
    }

    public void onSuspended(NodeId holder) {
        suspendedUntilMillis[holder.index()] = host.clock().steadyMillis() + timing.batchLifetimeMillis();
    }

    /**
     * Whether more than f holders, so an honest one too, report the lane as suspended. That follows a void batch, and
     * leaves the member only the shortcut for a while.
     */
    private boolean isSuspended() {
        long nowMillis = host.clock().steadyMillis();
        return Arrays.stream(suspendedUntilMillis)
                        .filter(until -> until > nowMillis)
                        .count()
                > storageFaults;
    }

    private void sendInOwnLane(Parcel parcel) {
        if (!parcel.inOwnLane) {
            parcel.inOwnLane = true;
            parcel.copiedMillis = host.clock().steadyMillis();
            host.monitor().count("client.in_own_lane", parcel.openCount());
            own.submit(new Copy(parcel));
        }
    }

    public void onWanted(NodeId holder, PiecesWanted wanted) {
        own.onWanted(holder, wanted);
    }

    public void connected(NodeId storageNode, List<Parcel> launched) {
        own.connected(storageNode);
        shortcut.connected(storageNode, launched);
    }

    public void disconnected(NodeId storageNode, List<Parcel> launched) {
        shortcut.disconnected(storageNode, launched);
    }

    /** The local clock may be wrong by any amount, so a batch is dated by a recent seal. Any open watch brings one. */
    @Override
    public boolean mayCut() {
        return ledger.isCurrent();
    }

    @Override
    public long finalMillis() {
        return ledger.sealedMillis();
    }

    @Override
    public long ledgerMillis() {
        return ledger.estimateMillis();
    }

    /**
     * A ledger that is overloaded or stalled is thus sent no more batches than one whose members all take the shortcut. The lane
     * slows down only once the last parcels by the shortcut have been copied, since those have already lost a deadline.
     */
    @Override
    public int periodsToNextBatch(int underWay) {
        long nowMillis = host.clock().steadyMillis();
        fruitlessCutMillis.removeIf(cutMillis -> nowMillis - cutMillis > timing.batchLifetimeMillis());
        fruitlessCutMillis.add(nowMillis);
        int periods = share.periodsToNextBatch(awaitsCopies() ? 0 : Math.max(underWay, fruitlessCutMillis.size()));
        return ledger.progress().isShortOfProcessors(host.clock().steadyMillis())
                ? Math.max(periods, PERIODS_IF_CROWDED)
                : periods;
    }

    /** Late lanes cut in the same ticks. Their batches then share signatures, so that a block holds more of them. */
    @Override
    public int periodsBetweenCuts(long oldestWaitMillis) {
        boolean waitsForOrdering = oldestWaitMillis >= timing.receiptDeadlineMillis()
                && !congested
                && !host.workers().isCrowded();
        return waitsForOrdering && !awaitsCopies() && processes() == 1 ? 2 : 1;
    }

    private boolean awaitsCopies() {
        return hasLeftShortcut
                && host.clock().steadyMillis() - lastByShortcutMillis
                        <= timing.receiptDeadlineMillis() + timing.tickMillis();
    }

    @Override
    public int processes() {
        return share.processes();
    }

    @Override
    public boolean holdsBack(int underWay, long sinceLastCutMillis) {
        return LanePace.holdsBack(share.processes(), underWay, sinceLastCutMillis, timing);
    }
}

package granary.storage.accept;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.ChainSegment;
import granary.protocol.codec.Bytes;
import granary.protocol.dispersal.Disperser;
import granary.protocol.dispersal.Submission;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage.Submit;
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
import java.util.Optional;

/**
 * Batches and disperses transactions in this node's lane, for the members that genesis assigns to it. It is a shortcut
 * and promises nothing. A member that gets no receipt by the deadline disperses for itself, so older submissions are
 * silently dropped.
 */
public final class SharedDisperser implements Disperser.Owner {
    /** All members' waiting transactions share this limit. No member gets more than a client has in flight. */
    private static final int MAX_WAITING_BYTES = 48 << 20;

    /** The transactions that may wait at a disperser from one member. Both limits grow with the capacity. */
    private static final int MAX_WAITING_BYTES_EACH = 10 << 20;

    /** On a crowded machine a submission is kept for this long, since a client there waits as long for a working disperser. */
    private static final long CROWDED_WAIT_MILLIS = 10_000;

    private final class ClientSubmission implements Submission {
        private final int member;
        private final List<Bytes> transactions;
        private final OrderReports.Countdown countdown;
        private final long untilMillis;

        ClientSubmission(ClientId client, Submit submit) {
            member = client.member();
            transactions = new ArrayList<>(submit.transactions());
            countdown = new OrderReports.Countdown(client, submit);
            untilMillis = host.clock().steadyMillis()
                    + (isAtHalfPace()
                            ? CROWDED_WAIT_MILLIS
                            : identity.epoch().timing().receiptDeadlineMillis());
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
            return host.clock().steadyMillis() < untilMillis;
        }

        /**
         * Frees a refused transaction. Its bytes no longer count against the member, so the rest of the submission must
         * not keep them in memory.
         */
        @Override
        public void refused(int index, Fault fault) {
            transactions.set(index, Bytes.EMPTY);
        }

        @Override
        public void dispersed(BatchHeader batch, int count) {
            reports.onDispersed(batch, countdown, count);
        }
    }

    private final NodeIdentity identity;
    private final Host host;
    private final PieceStore pieceStore;
    private final LaneQuotas quotas;
    private final StorageReadiness readiness;
    private final Disperser disperser;
    private final OrderReports reports;
    private final long maxWaitingBytesEach;

    public SharedDisperser(
            NodeIdentity identity, Host host, PieceStore pieceStore, LaneQuotas quotas, StorageReadiness readiness) {
        this.identity = identity;
        this.host = host;
        this.pieceStore = pieceStore;
        this.quotas = quotas;
        this.readiness = readiness;
        disperser = new Disperser(identity.self(), identity.signer(), identity.verifier(), host, 1, this);
        reports = new OrderReports(host.network());
        int members = Collections.frequency(
                identity.epoch().capacity().dispersers(), identity.self().index());
        maxWaitingBytesEach = identity.epoch()
                .capacity()
                .scaled(Math.min(MAX_WAITING_BYTES_EACH, MAX_WAITING_BYTES / Math.max(1, members)));
    }

    public void onSubmit(ClientId client, Submit submit) {
        if (!identity.epoch().disperserOf(client.member()).equals(Optional.of(identity.self()))) {
            host.monitor().blame(client, Fault.UNEXPECTED_MESSAGE);
        } else if (disperser.waitingBytesOf(client.member()) >= maxWaitingBytesEach) {
            host.monitor().count("submits_dropped", 1);
        } else {
            disperser.submit(new ClientSubmission(client, submit));
        }
    }

    public void onFollowed(ChainSegment segment) {
        for (Block block : segment.blocks()) {
            reports.onFinal(block);
            for (BatchHeader batch : block.batches()) {
                if (batch.disperser().equals(identity.self())) {
                    disperser.onOrdered(batch.id());
                }
            }
        }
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

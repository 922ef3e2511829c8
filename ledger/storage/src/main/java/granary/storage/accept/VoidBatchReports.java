package granary.storage.accept;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.verify.Fault;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Follows up executors' reports of void batches, and believes none of them. It asks a reporter for the batch's pieces,
 * and suspends the lane only once it has found the batch void itself.
 *
 * <p>In each round it asks about each lane once, and asks each executor for one proof at most, which bounds the work
 * that liars can cause. Each executor has its own place for each lane, and a lane's reporters are asked in turn, so
 * liars can delay a true report by a round each, and cannot displace it.
 */
public final class VoidBatchReports {
    /** How often a storage node may ask for the proof of a void batch, about each lane and from each executor. */
    private static final long ROUND_MILLIS = 1000;

    /**
     * An executor that gives no proof, or a false one, is asked nothing more until this long after it was asked. The next
     * request displaces the last, so this must outlast a request and an answer of four seconds each.
     */
    private static final long PROOF_TIMEOUT_MILLIS = 10_000;

    private record Request(SignedHeader batch, long untilMillis, boolean answered) {}

    private static final class Lane {
        /** The latest report that has not been followed up, by the executor's index. */
        final TreeMap<Integer, SignedHeader> reports = new TreeMap<>();

        int nextExecutor;

        Lane(int firstExecutor) {
            nextExecutor = firstExecutor;
        }
    }

    private final NodeIdentity identity;
    private final Host host;
    private final LaneQuotas quotas;
    private final int executors;
    private final Map<Principal, Lane> lanes = new LinkedHashMap<>();
    private final Map<NodeId, Request> requests = new HashMap<>();
    private final Set<NodeId> beingChecked = new HashSet<>();
    private boolean roundIsDue;

    public VoidBatchReports(NodeIdentity identity, Host host, LaneQuotas quotas) {
        this.identity = identity;
        this.host = host;
        this.quotas = quotas;
        executors = identity.epoch().execution().size();
    }

    public void onReport(NodeId executor, SignedHeader batch) {
        if (quotas.wouldSuspend(batch.header())) {
            // Holders begin with different executors, so that the executors share the cost of sending the proof.
            lanes.computeIfAbsent(
                            batch.header().disperser(),
                            _ -> new Lane(identity.self().index() % executors))
                    .reports
                    .put(executor.index(), batch);
            scheduleRound();
        }
    }

    public void onProof(NodeId executor, Pieces proof) {
        Request request = requests.get(executor);
        if (request == null
                || request.answered()
                || !request.batch().header().id().equals(proof.batch())) {
            return;
        }
        requests.put(executor, new Request(request.batch(), request.untilMillis(), true));
        beingChecked.add(executor);
        var evidence = new Evidence.VoidBatch(request.batch(), proof.pieces());
        host.workers()
                .runInBackground(() -> identity.verifier().evidence(evidence).holds(), proven -> {
                    beingChecked.remove(executor);
                    if (proven) {
                        requests.remove(executor);
                        quotas.suspendFor(request.batch().header());
                    } else {
                        host.monitor().blame(executor, Fault.NO_MISBEHAVIOUR);
                    }
                });
    }

    private void scheduleRound() {
        if (!roundIsDue) {
            roundIsDue = true;
            host.clock().after(ROUND_MILLIS, this::round);
        }
    }

    private void round() {
        roundIsDue = false;
        for (Lane lane : lanes.values()) {
            lane.reports.values().removeIf(batch -> !quotas.wouldSuspend(batch.header()));
            askNextReporter(lane);
            if (!lane.reports.isEmpty()) {
                scheduleRound();
            }
        }
    }

    private void askNextReporter(Lane lane) {
        for (int step = 0; step < executors; step++) {
            NodeId executor = NodeId.execution((lane.nextExecutor + step) % executors);
            SignedHeader batch = isFree(executor) ? lane.reports.remove(executor.index()) : null;
            if (batch != null) {
                lane.nextExecutor = executor.index() + 1;
                requests.put(executor, new Request(batch, host.clock().steadyMillis() + PROOF_TIMEOUT_MILLIS, false));
                BatchHeader header = batch.header();
                host.network().send(executor, new PieceRequest(header.id(), header.expiryMillis()));
                return;
            }
        }
    }

    private boolean isFree(NodeId executor) {
        Request last = requests.get(executor);
        return !beingChecked.contains(executor) && (last == null || host.clock().steadyMillis() >= last.untilMillis());
    }
}

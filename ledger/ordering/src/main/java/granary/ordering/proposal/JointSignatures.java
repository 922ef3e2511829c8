package granary.ordering.proposal;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.CertificateBuilder.Part;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.message.StorageMessage.SignTogether;
import granary.protocol.message.StorageMessage.SignedTogether;
import granary.protocol.port.Host;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Has the holders sign a backlog as one list. Each tick's batches would otherwise bring a quorum of signatures of their own, and
 * the block after a stall would be too large to meet its deadline. A batch's first acknowledgements stay in the pool, so a holder that
 * does not answer, or leaves batches out, costs only this saving. See journal/joint-signatures.md.
 */
final class JointSignatures {
    /** An orderer asks once the waiting batches need about this many quorums of signatures. */
    private static final int LEAST_QUORUMS = 3;

    /** It keeps the answers to this many requests, since the latest may not be answered by its turn. */
    private static final int KEPT_REQUESTS = 3;

    private record Request(long number, List<Hash> ids, Map<Integer, Part> answers) {}

    private final Epoch epoch;
    private final Host host;
    private final Deque<Request> newestFirst = new ArrayDeque<>();

    JointSignatures(Epoch epoch, Host host) {
        this.epoch = epoch;
        this.host = host;
    }

    /** The batches come oldest first. */
    void askIfBacklog(List<AcknowledgementPool.Entry> waiting) {
        if (epoch.version() < ProtocolVersions.THIRD || waiting.size() < LEAST_QUORUMS) {
            return;
        }
        List<AcknowledgementPool.Entry> listed = inTurns(waiting);
        List<Hash> ids = listed.stream().map(entry -> entry.id).toList();
        if (quorumsOf(listed) < LEAST_QUORUMS || newestFirst.stream().anyMatch(request -> request.ids.equals(ids))) {
            return;
        }
        var request = new Request(host.random().nextLong(), ids, new TreeMap<>());
        newestFirst.addFirst(request);
        if (newestFirst.size() > KEPT_REQUESTS) {
            newestFirst.removeLast();
        }
        List<NodeId> holders =
                epoch.storage().nodes().stream().filter(host.network()::hasRoom).toList();
        host.network().sendToAll(holders, new SignTogether(request.number, ids));
    }

    /** Returns about how many acknowledgements of each holder name these batches. */
    private long quorumsOf(List<AcknowledgementPool.Entry> batches) {
        Set<Part> parts = Collections.newSetFromMap(new IdentityHashMap<>());
        batches.forEach(entry -> parts.addAll(entry.parts));
        return Math.ceilDiv(parts.size(), epoch.storage().size());
    }

    /** Each lane has its oldest batch listed before any has its second, so junk cannot take all the places. */
    private static List<AcknowledgementPool.Entry> inTurns(List<AcknowledgementPool.Entry> waiting) {
        var seenOfLane = new HashMap<Principal, Integer>();
        var byTurn = new TreeMap<Integer, List<AcknowledgementPool.Entry>>();
        for (AcknowledgementPool.Entry entry : waiting) {
            int turn = seenOfLane.merge(entry.header().disperser(), 1, Integer::sum);
            byTurn.computeIfAbsent(turn, _ -> new ArrayList<>()).add(entry);
        }
        return byTurn.values().stream()
                .flatMap(List::stream)
                .limit(AvailabilityCertificate.Group.MAX_NAMES)
                .toList();
    }

    /** Only a holder's first answer counts. Its signature is checked if a block uses it. */
    void onAnswer(int holder, SignedTogether answer) {
        for (Request request : newestFirst) {
            if (request.number == answer.request() && !request.answers.containsKey(holder)) {
                Set<Integer> omitted = Set.copyOf(answer.omitted());
                List<Hash> ids = omitted.isEmpty()
                        ? request.ids
                        : IntStream.range(0, request.ids.size())
                                .filter(place -> !omitted.contains(place))
                                .mapToObj(request.ids::get)
                                .toList();
                request.answers.put(holder, new Part(ids, holder, answer.signature()));
            }
        }
    }

    /** Returns the answers that name each batch, from the request that a quorum has answered and that saves most room, if any does. */
    Map<Hash, List<Part>> answersFor(List<AcknowledgementPool.Entry> waiting, Predicate<Integer> isIgnored) {
        Collection<Part> best = List.of();
        long mostSavedBytes = 0;
        for (Request request : newestFirst) {
            request.answers.keySet().removeIf(isIgnored);
            long savedBytes = request.answers.size() < epoch.storage().quorum() ? 0 : bytesSavedBy(request, waiting);
            if (savedBytes > mostSavedBytes) {
                mostSavedBytes = savedBytes;
                best = request.answers.values();
            }
        }
        var byBatch = new HashMap<Hash, List<Part>>();
        for (Part part : best) {
            part.ids()
                    .forEach(id ->
                            byBatch.computeIfAbsent(id, _ -> new ArrayList<>()).add(part));
        }
        return byBatch;
    }

    /** The certificate must still carry the ids of the listed batches that others have ordered meanwhile. */
    private long bytesSavedBy(Request request, List<AcknowledgementPool.Entry> waiting) {
        Set<Hash> listed = Set.copyOf(request.ids);
        List<AcknowledgementPool.Entry> left =
                waiting.stream().filter(entry -> listed.contains(entry.id)).toList();
        return (quorumsOf(left) - 1) * epoch.storage().quorum() * Signature.BYTES
                - (long) (listed.size() - left.size()) * Hash.BYTES;
    }
}

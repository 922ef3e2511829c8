package granary.protocol.follow;

import granary.protocol.batch.Piece;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.StorageMessage.StripePieces;
import granary.protocol.message.StorageMessage.StripeRequest;
import granary.protocol.port.Host;
import granary.protocol.port.Monitor;
import granary.protocol.request.OpenRequest;
import granary.protocol.request.Request;
import granary.protocol.request.Requester;
import granary.protocol.verify.Fault;
import granary.protocol.verify.FetchedBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Fetches the pieces of many batches with one request to each storage node. A thin batch costs both ends far more in messages
 * than in bytes. It hedges as a single fetch does, for the batch that lacks most, but gives up in the end: an answer has only its sender's own
 * pieces, and no leaver gives one.
 */
final class BulkFetch implements Request {
    /** After so many timeouts a fetch of many batches gives up those that are left. Every storage node has been asked by then. */
    private static final int MAX_TIMEOUTS = 4;

    private final Host host;
    private final int holders;
    private final PieceFetcher.Haste haste;
    private final List<WantedBatch> batches;
    private final StripeRequest request;
    private final Consumer<List<FetchedBatch>> fetched;
    private final Consumer<List<WantedBatch>> ended;
    private final List<NodeId> signers = new ArrayList<>();
    private final List<NodeId> others = new ArrayList<>();
    private final List<WantedBatch> left;
    private final OpenRequest open;
    private int timeoutsPassed;

    /**
     * @param fetched is given the batches that each answer completes
     * @param ended is called once, after that, with those that were given up
     */
    BulkFetch(
            Host host,
            Requester requester,
            Committee storage,
            long number,
            PieceFetcher.Haste haste,
            List<WantedBatch> batches,
            Consumer<List<FetchedBatch>> fetched,
            Consumer<List<WantedBatch>> ended) {
        this.host = host;
        this.haste = haste;
        this.batches = batches;
        this.fetched = fetched;
        this.ended = ended;
        holders = storage.size();
        left = new ArrayList<>(batches);
        request = new StripeRequest(
                number, batches.stream().map(WantedBatch::request).toList());
        var signed = new int[holders];
        batches.forEach(batch -> batch.certified.holders().forEach(holder -> signed[holder]++));
        int mostSigned = Arrays.stream(signed).max().orElse(0);
        storage.nodes().stream()
                .sorted(Comparator.comparingInt(batches.getFirst()::pieceOf))
                .forEach(node -> (2 * signed[node.index()] >= mostSigned ? signers : others).add(node));
        open = requester.open(this);
    }

    /** How many storage nodes to ask at first, or how many more after so many timeouts. */
    static int width(int timeouts, int lacking, int holders) {
        return switch (timeouts) {
            case 0 -> lacking;
            case 1 -> 2 * lacking + 2;
            default -> holders;
        };
    }

    static void finish(OpenRequest open, Monitor monitor) {
        int overdue = open.finish();
        if (overdue > 0) {
            monitor.count("pieces.overdue", overdue);
        }
    }

    /** The batches may have some pieces already. Holders that have given fewest of those are asked first. */
    void start() {
        var given = new int[holders];
        for (NodeId holder : Stream.concat(signers.stream(), others.stream()).toList()) {
            given[holder.index()] = (int)
                    left.stream().filter(batch -> batch.isDoneWith(holder)).count();
            if (given[holder.index()] == left.size()) {
                open.served(holder);
            }
        }
        signers.sort(Comparator.comparingInt(holder -> given[holder.index()]));
        open.start();
    }

    /** One of the batches that are left has been offered a piece. */
    void onOffered() {
        handOverComplete(takeComplete());
    }

    void cancel(WantedBatch batch) {
        if (left.remove(batch) && left.isEmpty()) {
            open.cancel();
            ended.accept(left);
        }
    }

    @Override
    public List<NodeId> candidates() {
        return signers;
    }

    @Override
    public List<NodeId> lastResorts() {
        return others;
    }

    @Override
    public int width(int timeouts) {
        if (haste == PieceFetcher.Haste.ASK_ALL) {
            return holders;
        }
        return width(
                timeouts,
                left.stream()
                        .mapToInt(timeouts == 0 ? this::signersToAskFor : WantedBatch::lacking)
                        .max()
                        .orElse(0),
                holders);
    }

    /** A holder that is asked for the other batches' sake may already have given its piece of this one. */
    private int signersToAskFor(WantedBatch batch) {
        int useless = 0;
        for (int useful = 0, next = 0; useful < batch.lacking() && next < signers.size(); next++) {
            NodeId holder = signers.get(next);
            if (!batch.isDoneWith(holder)) {
                useful++;
            } else if (!left.stream().allMatch(other -> other.isDoneWith(holder))) {
                useless++;
            }
        }
        return batch.lacking() + useless;
    }

    @Override
    public long bytes() {
        return batches.stream().mapToLong(batch -> batch.header().length()).sum();
    }

    @Override
    public long leastTimeoutMillis() {
        return haste.leastTimeoutMillis;
    }

    @Override
    public void sendTo(List<Peer> peers) {
        host.monitor().count("pieces.bulk_requests", peers.size());
        host.network().sendToAll(peers, request);
    }

    @Override
    public void timedOut() {
        if (++timeoutsPassed >= MAX_TIMEOUTS) {
            open.cancel();
            ended.accept(left);
        }
    }

    void receive(NodeId holder, StripePieces answer) {
        if (!open.answered(holder)) {
            return;
        }
        if (answer.busyMillis() > 0) {
            open.busy(holder, answer.busyMillis());
            return;
        }
        Optional<Fault> fault = take(answer.pieces());
        List<FetchedBatch> complete = takeComplete();
        if (fault.isPresent()) {
            open.lied(holder, fault.get());
        } else if (left.stream().allMatch(batch -> batch.isDoneWith(holder))) {
            open.served(holder);
        } else {
            if (left.stream().anyMatch(batch -> !batch.isDoneWith(holder) && batch.isSignedBy(holder))) {
                host.monitor().count("pieces.refused", 1);
            }
            open.refused(holder);
        }
        handOverComplete(complete);
    }

    private List<FetchedBatch> takeComplete() {
        List<FetchedBatch> complete = left.stream()
                .filter(batch -> batch.lacking() == 0)
                .map(WantedBatch::fetched)
                .toList();
        left.removeIf(batch -> batch.lacking() == 0);
        return complete;
    }

    private void handOverComplete(List<FetchedBatch> complete) {
        if (left.isEmpty()) {
            finish(open, host.monitor());
        }
        if (!complete.isEmpty()) {
            fetched.accept(complete);
        }
        if (left.isEmpty()) {
            ended.accept(left);
        }
    }

    private Optional<Fault> take(Map<Integer, Piece> byPlace) {
        for (Map.Entry<Integer, Piece> sent : byPlace.entrySet()) {
            if (sent.getKey() >= batches.size()) {
                return Optional.of(Fault.BAD_PIECE);
            }
            WantedBatch batch = batches.get(sent.getKey());
            Optional<Fault> fault = batch.lacking() == 0 ? Optional.empty() : batch.take(List.of(sent.getValue()));
            if (fault.isPresent()) {
                return fault;
            }
        }
        return Optional.empty();
    }
}

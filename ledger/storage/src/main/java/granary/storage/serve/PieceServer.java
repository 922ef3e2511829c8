package granary.storage.serve;

import granary.protocol.batch.Piece;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.limit.PeerRate;
import granary.protocol.message.StorageMessage;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.message.StorageMessage.PiecesAnswer;
import granary.protocol.message.StorageMessage.PiecesQuery;
import granary.protocol.message.StorageMessage.StripePieces;
import granary.protocol.message.StorageMessage.StripeRequest;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.request.Priority;
import granary.protocol.request.Responder;
import granary.protocol.request.Responder.Asked;
import granary.protocol.request.Responder.Reply;
import granary.protocol.verify.Fault;
import granary.protocol.wire.Direction;
import granary.storage.pack.PackReader;
import granary.storage.pack.Packs;
import granary.storage.pack.VolumeCatalogue;
import granary.storage.store.BatchKey;
import granary.storage.store.StorageTable;
import granary.storage.store.StoredPiece;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Serves pieces to executors, repairing nodes and members, whatever state this node is in. A piece carries its own
 * Merkle proof, and nodes that waited to be ready before serving could deadlock.
 */
public final class PieceServer {
    /** The requests that one reader may have waiting for the disk. */
    private static final int MAX_WAITING_EACH = 512;
    /** The pieces that one task reads. */
    private static final int READS_PER_TASK = 16;
    /** A task reads no further piece once it has read this much. */
    private static final int BYTES_PER_TASK = 2 << 20;
    /** A request costs this much beyond its bytes, so that asking for tiny or unknown pieces is not free. */
    private static final int REQUEST_COST_BYTES = 1024;
    /** The requests for many pieces that one reader may have waiting for the disk. */
    private static final int MAX_STRIPES_WAITING_EACH = 32;
    /** The requests for many pieces that one task answers. Each may name only a few. */
    private static final int STRIPES_PER_TASK = 4;
    /** Each piece in such a request costs this much beyond its bytes. */
    private static final int STRIPE_PIECE_COST_BYTES = 512;

    /** The requests for shards that one reader may have waiting for the disk. */
    private static final int MAX_SHARDS_WAITING_EACH = 8;

    /** The queues of one kind of reader, for the pieces of one batch and of many, and for shards. They share a rate. */
    private record Readers(
            Responder<BatchKey> ofOne,
            Responder<StripeRequest> ofMany,
            Responder<StorageMessage.ShardRequest> ofShards) {}

    private final NodeId self;
    private final Host host;
    private final Disk disk;
    private final PieceCache cache;
    private final Packs packs;
    private final VolumeCatalogue catalogue;
    private final Readers executors;
    /** For executors that ask for expired batches, and so are replaying. */
    private final Readers replayers;

    private final Readers repairers;
    private final Readers members;

    /**
     * A reader needs at most a twentieth of its rate from one node. So these limits allow an executor 320 MB of batches
     * a second, and a repairing node or a member's audit 160 MB. Each kind also has a total of its own. That of the
     * repairing nodes lets twenty of them keep the chain's pace of 36 MB a second beside twenty greedy ones, with a
     * quarter to spare.
     */
    public PieceServer(
            NodeIdentity identity,
            Host host,
            Disk disk,
            PieceCache cache,
            Packs packs,
            VolumeCatalogue catalogue,
            BooleanSupplier syncsAreWaiting) {
        self = identity.self();
        this.packs = packs;
        this.catalogue = catalogue;
        this.host = host;
        this.disk = disk;
        this.cache = cache;
        long scale = Math.max(1, 20 / identity.epoch().piecesNeeded());
        BiFunction<Priority, PeerRate, Readers> readers = (priority, rate) -> new Readers(
                responder(priority, rate, syncsAreWaiting),
                new Responder<>(
                        host,
                        new Responder.Limits(priority, rate, MAX_STRIPES_WAITING_EACH, STRIPES_PER_TASK),
                        syncsAreWaiting,
                        new Reads<>(
                                this::readStripe,
                                (request, millis) ->
                                        new StripePieces(request.request(), Collections.emptySortedMap(), millis))),
                new Responder<>(
                        host,
                        new Responder.Limits(Priority.CATCHING_UP, rate, MAX_SHARDS_WAITING_EACH, STRIPES_PER_TASK),
                        syncsAreWaiting,
                        new Reads<>(
                                PieceServer::readShard,
                                (request, millis) -> StorageMessage.ShardPart.none(request.request(), millis))));
        var executorsRate = new PieceReadRates(host.clock(), scale * 16_000_000, scale * 64_000_000);
        executors = readers.apply(Priority.LIVE, executorsRate);
        replayers = readers.apply(Priority.CATCHING_UP, executorsRate);
        repairers = readers.apply(
                Priority.CATCHING_UP, new PieceReadRates(host.clock(), scale * 8_000_000, scale * 96_000_000));
        members = readers.apply(
                Priority.CATCHING_UP, new PieceReadRates(host.clock(), scale * 8_000_000, scale * 24_000_000));
    }

    public void onRequest(Peer reader, PieceRequest request) {
        var key = new BatchKey(request.expiryMillis(), request.batch());
        switch (Direction.End.of(reader)) {
            case MEMBER -> serve(members.ofOne(), reader, key);
            case HOLDER, EXECUTOR -> serve(kindOf(reader, request).ofOne(), reader, key);
            case ORDERER, OUTSIDER -> host.monitor().blame(reader, Fault.UNEXPECTED_MESSAGE);
        }
    }

    /** Links carry such a request only from storage nodes and executors. */
    public void onRequest(Peer reader, StripeRequest request) {
        Responder<StripeRequest> responder = kindOf(reader, request).ofMany();
        cachedStripe(request)
                .ifPresentOrElse(
                        reply -> responder.submit(reader, request, reply), () -> responder.submit(reader, request));
    }

    /** Links carry such a request from anybody but orderers. */
    public void onRequest(Peer reader, StorageMessage.ShardRequest request) {
        Readers kind = switch (Direction.End.of(reader)) {
            case HOLDER -> repairers;
            case EXECUTOR -> replayers;
            case MEMBER, ORDERER, OUTSIDER -> members;
        };
        kind.ofShards().submit(reader, request);
    }

    /** Runs as a task. */
    private static Reply readShard(Asked<StorageMessage.ShardRequest> asked, PackReader packed) {
        long request = asked.request().request();
        List<StorageMessage.ShardPart> parts = packed.shard(asked.request())
                .map(shard -> shard.inParts(request))
                .orElse(List.of(StorageMessage.ShardPart.none(request, 0)));
        return new Reply(parts, (long) REQUEST_COST_BYTES + parts.getFirst().totalBytes());
    }

    private Optional<Reply> cachedStripe(StripeRequest request) {
        var own = new TreeMap<Integer, Piece>();
        long bytes = REQUEST_COST_BYTES;
        for (PieceRequest wanted : request.batches()) {
            StoredPiece cached = cache.get(new BatchKey(wanted.expiryMillis(), wanted.batch()));
            if (cached == null || bytes >= BYTES_PER_TASK) {
                return Optional.empty();
            }
            own.put(own.size(), cached.pieces().getFirst());
            bytes += STRIPE_PIECE_COST_BYTES + cached.pieceBytes();
        }
        return Optional.of(new Reply(List.of(new StripePieces(request.request(), own, 0)), bytes));
    }

    private Readers kindOf(Peer node, PiecesQuery query) {
        if (Direction.End.of(node) != Direction.End.EXECUTOR) {
            return repairers;
        }
        long nowMillis = host.clock().wallMillis();
        return query.batches().stream().anyMatch(batch -> batch.expiryMillis() < nowMillis) ? replayers : executors;
    }

    private Responder<BatchKey> responder(Priority priority, PeerRate rate, BooleanSupplier syncsAreWaiting) {
        return new Responder<>(
                host,
                new Responder.Limits(priority, rate, MAX_WAITING_EACH, READS_PER_TASK),
                syncsAreWaiting,
                new Reads<>(this::readOne, (key, millis) -> new Pieces(key.batch(), List.of(), millis)));
    }

    private void serve(Responder<BatchKey> responder, Peer reader, BatchKey key) {
        StoredPiece cached = cache.get(key);
        if (cached == null) {
            responder.submit(reader, key);
        } else {
            responder.submit(reader, key, reply(key, cached.pieces()));
        }
    }

    /** Runs as a task. */
    private Reply readOne(Asked<BatchKey> asked, PackReader packed) {
        return reply(asked.request(), read(asked.peer(), asked.request(), packed));
    }

    /** Runs as a task. It leaves out the pieces that lie beyond what one task may read. */
    private Reply readStripe(Asked<StripeRequest> asked, PackReader packed) {
        StripeRequest request = asked.request();
        var own = new TreeMap<Integer, Piece>();
        long mostBytes = packed.costBytes() + BYTES_PER_TASK;
        long bytes = REQUEST_COST_BYTES;
        for (int place = 0; place < request.batches().size() && bytes + packed.costBytes() < mostBytes; place++) {
            PieceRequest wanted = request.batches().get(place);
            bytes += STRIPE_PIECE_COST_BYTES;
            for (Piece piece : read(asked.peer(), new BatchKey(wanted.expiryMillis(), wanted.batch()), packed)) {
                bytes += piece.data().length();
                if (packs.isOwn(piece, wanted.batch())) {
                    own.put(place, piece);
                }
            }
        }
        if (own.isEmpty() && request.unproven() != null) {
            packed.unprovenAt(request.unproven(), request.batches().getFirst().batch())
                    .ifPresent(piece -> own.put(0, piece));
        }
        return new Reply(List.of(new StripePieces(request.request(), own, 0)), bytes);
    }

    /**
     * The database comes first, since a piece leaves it only once it is in a pack. This node asks its own seat only for a piece that it
     * is replacing, so damage to that one must not cost it the database.
     */
    private List<Piece> read(Peer reader, BatchKey key, PackReader packed) {
        byte[] row = StorageTable.PIECES.key(key);
        byte[] stored = reader.equals(self) ? disk.salvage(row) : disk.get(row);
        return stored == null
                ? packed.find(key)
                : UnreadableDataException.decodeStored(stored, StoredPiece::read)
                        .pieces();
    }

    private static Reply reply(BatchKey key, List<Piece> pieces) {
        return new Reply(
                List.of(new Pieces(key.batch(), pieces)),
                REQUEST_COST_BYTES
                        + pieces.stream()
                                .mapToLong(piece -> piece.data().length())
                                .sum());
    }

    /** Answers one kind of request from the disk. What the packs' reader spends on a request is added to its reply's cost. */
    private final class Reads<R> implements Responder.Source<R> {
        private final BiFunction<Asked<R>, PackReader, Reply> read;
        private final BiFunction<R, Integer, PiecesAnswer> refusal;

        Reads(BiFunction<Asked<R>, PackReader, Reply> read, BiFunction<R, Integer, PiecesAnswer> refusal) {
            this.read = read;
            this.refusal = refusal;
        }

        @Override
        public void answer(List<Asked<R>> requests, Consumer<List<Reply>> done) {
            host.workers()
                    .runInBackground(
                            () -> {
                                try (PackReader packed = packs.reader()) {
                                    return Map.entry(readSome(requests, packed), packed.findings());
                                }
                            },
                            result -> {
                                catalogue.report(result.getValue());
                                done.accept(result.getKey());
                            });
        }

        @Override
        public PiecesAnswer busy(R request, int waitMillis) {
            host.monitor().count("reads_refused", 1);
            return refusal.apply(request, waitMillis);
        }

        /** Runs as a task. It may stop early, because the proof of a wrongly coded batch is as large as the batch. */
        private List<Reply> readSome(List<Asked<R>> requests, PackReader packed) {
            var replies = new ArrayList<Reply>();
            for (long bytes = 0;
                    replies.size() < requests.size() && bytes < BYTES_PER_TASK;
                    bytes += replies.getLast().costBytes()) {
                long costBefore = packed.costBytes();
                Reply reply = read.apply(requests.get(replies.size()), packed);
                replies.add(new Reply(reply.parts(), reply.costBytes() + packed.costBytes() - costBefore));
            }
            return replies;
        }
    }
}

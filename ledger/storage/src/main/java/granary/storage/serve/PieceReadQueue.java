package granary.storage.serve;

import granary.protocol.batch.Piece;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Peer;
import granary.protocol.limit.FairQueue;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.UnreadableDataException;
import granary.storage.store.BatchKey;
import granary.storage.store.StorageTable;
import granary.storage.store.StoredPiece;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Queues and rate-limits the piece reads of one kind of reader, so that no other kind can starve it. Readers within the
 * kind take turns, under {@link PieceReadRates}. A refusal is sent at once, so that the reader can ask another node.
 */
final class PieceReadQueue {
    /** The requests that one reader may have waiting for the disk. */
    private static final int MAX_WAITING_EACH = 512;
    /** The pieces that one task reads. */
    private static final int READS_PER_TASK = 16;
    /** A task reads no further piece once it has read this much. */
    private static final int BYTES_PER_TASK = 2 << 20;
    /** A request costs this much beyond its bytes, so that asking for tiny or unknown pieces is not free. */
    private static final int REQUEST_COST_BYTES = 1024;

    /** A request that waits for room on its link is looked at again so often, and refused once it is so old. */
    private static final long ROOM_POLL_MILLIS = 50;

    /** The age at which a request that finds no room is refused. */
    private static final long ROOM_PATIENCE_MILLIS = 2000;

    private record Request(int owner, Peer reader, BatchKey key, long cameMillis) {}

    private final Host host;
    private final Disk disk;
    private final PieceReadRates rates;
    private final FairQueue<Request> waiting = new FairQueue<>();
    /** The requests whose turn has come, and that are being read or will be next. */
    private final Deque<Request> taken = new ArrayDeque<>();

    private final FairQueue<Request> awaitingRoom = new FairQueue<>();
    private boolean reading;

    PieceReadQueue(Host host, Disk disk, long bytesPerSecondEach, long bytesPerSecondInAll) {
        this.host = host;
        this.disk = disk;
        rates = new PieceReadRates(host.clock(), bytesPerSecondEach, bytesPerSecondInAll);
    }

    /** The owner identifies the line to wait in. All the connections of one member share one. */
    void serve(int owner, Peer reader, BatchKey key, @Nullable StoredPiece cached) {
        var request = new Request(owner, reader, key, host.clock().steadyMillis());
        boolean queueFull =
                cached == null && waiting.weightOf(owner) + awaitingRoom.weightOf(owner) >= MAX_WAITING_EACH;
        if (queueFull || !host.network().hasRoom(reader) || !isAffordable(request)) {
            refuse(request);
        } else if (cached != null) {
            answer(request, cached.pieces());
        } else {
            waiting.add(owner, request);
            readMore();
        }
    }

    private void readMore() {
        if (reading) {
            return;
        }
        taken.removeIf(this::refuseIfUnaffordable);
        while (!waiting.isEmpty() && taken.size() < READS_PER_TASK) {
            Request request = waiting.remove();
            if (mightBeDropped(request)) {
                awaitRoom(request);
            } else if (!refuseIfUnaffordable(request)) {
                taken.add(request);
            }
        }
        if (taken.isEmpty()) {
            return;
        }
        reading = true;
        List<BatchKey> keys = taken.stream().map(Request::key).toList();
        host.workers().runInBackground(() -> readSome(keys), found -> {
            reading = false;
            found.forEach(pieces -> answer(taken.remove(), pieces));
            readMore();
        });
    }

    /** Runs as a task. It may stop early, because the proof of a wrongly coded batch is as large as the batch. */
    private List<List<Piece>> readSome(List<BatchKey> keys) {
        var found = new ArrayList<List<Piece>>();
        for (int bytes = 0; found.size() < keys.size() && bytes < BYTES_PER_TASK; bytes += bytesOf(found.getLast())) {
            found.add(read(keys.get(found.size())));
        }
        return found;
    }

    private List<Piece> read(BatchKey key) {
        byte[] stored = disk.get(StorageTable.PIECES.key(key));
        return stored == null
                ? List.of()
                : UnreadableDataException.decodeStored(stored, StoredPiece::read)
                        .pieces();
    }

    private boolean refuseIfUnaffordable(Request request) {
        boolean refused = !isAffordable(request);
        if (refused) {
            refuse(request);
        }
        return refused;
    }

    private boolean isAffordable(Request request) {
        return rates.allows(request.reader());
    }

    private void answer(Request request, List<Piece> pieces) {
        rates.charge(request.reader(), REQUEST_COST_BYTES + bytesOf(pieces));
        if (mightBeDropped(request)) {
            awaitRoom(request);
        } else {
            host.network().send(request.reader(), new Pieces(request.key().batch(), pieces));
        }
    }

    /** Earlier answers may have filled the link since the request came. A node soon asks again, but a member waits long. */
    private boolean mightBeDropped(Request request) {
        return request.reader() instanceof ClientId && !host.network().hasRoom(request.reader());
    }

    private void awaitRoom(Request request) {
        if (host.clock().steadyMillis() - request.cameMillis() >= ROOM_PATIENCE_MILLIS) {
            refuse(request);
            return;
        }
        if (awaitingRoom.isEmpty()) {
            var _ = host.clock().after(ROOM_POLL_MILLIS, this::tryAgain);
        }
        awaitingRoom.add(request.owner(), request);
    }

    private void tryAgain() {
        while (!awaitingRoom.isEmpty()) {
            Request request = awaitingRoom.remove();
            waiting.add(request.owner(), request);
        }
        readMore();
    }

    private void refuse(Request request) {
        host.monitor().count("reads_refused", 1);
        host.network().send(request.reader(), new Pieces(request.key().batch(), List.of()));
    }

    private static int bytesOf(List<Piece> pieces) {
        return pieces.stream().mapToInt(piece -> piece.data().length()).sum();
    }
}

package granary.storage;

import granary.protocol.batch.Piece;
import granary.protocol.genesis.Peer;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.Host;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Serves one kind of reader, with its own queue and its own turn at the disk, so that no other kind can crowd it out.
 * Within it readers take turns, and each has a budget. A refusal is sent at once, so that the reader can ask another.
 */
final class ServingLane {
    private static final int MAX_WAITING_EACH = 512;
    private static final int READS_PER_TASK = 16;
    /** What a request costs beyond its bytes, so that asking for tiny or unknown pieces is not free. */
    private static final int REQUEST_COST_BYTES = 1024;

    private record Request(Peer reader, Allowance allowance, BatchKey key) {}

    private final Host host;
    private final Disk disk;
    private final long bytesPerSecondEach;
    private final Map<Integer, Allowance> allowances = new HashMap<>();
    private final FairQueue<Request> waiting = new FairQueue<>();
    private boolean reading;

    ServingLane(Host host, Disk disk, long bytesPerSecondEach) {
        this.host = host;
        this.disk = disk;
        this.bytesPerSecondEach = bytesPerSecondEach;
    }

    /** The owner is whom the budget belongs to: all the connections of one member share one. */
    void serve(int owner, Peer reader, BatchKey key, @Nullable Holding cached) {
        Allowance allowance = allowances.computeIfAbsent(
                owner, _ -> new Allowance(1000, host.clock().steadyMillis()));
        var request = new Request(reader, allowance, key);
        boolean queueFull = cached == null && waiting.weightOf(owner) >= MAX_WAITING_EACH;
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
        var requests = new ArrayList<Request>();
        while (!reading && !waiting.isEmpty() && requests.size() < READS_PER_TASK) {
            Request request = waiting.remove();
            if (isAffordable(request)) {
                requests.add(request);
            } else {
                refuse(request);
            }
        }
        if (requests.isEmpty()) {
            return;
        }
        reading = true;
        List<BatchKey> keys = requests.stream().map(Request::key).toList();
        host.workers().runInBackground(() -> keys.stream().map(this::read).toList(), found -> {
            reading = false;
            for (int i = 0; i < requests.size(); i++) {
                answer(requests.get(i), found.get(i));
            }
            readMore();
        });
    }

    /** Runs as a task. */
    private List<Piece> read(BatchKey key) {
        byte[] stored = disk.get(Table.PIECES.key(key));
        return stored == null
                ? List.of()
                : DiskDamagedException.decodeStored(stored, Holding::read).pieces();
    }

    private boolean isAffordable(Request request) {
        return request.allowance().waitMillis(bytesPerSecondEach, host.clock().steadyMillis()) == 0;
    }

    private void answer(Request request, List<Piece> pieces) {
        int bytes = pieces.stream().mapToInt(piece -> piece.data().length()).sum();
        request.allowance().spend(REQUEST_COST_BYTES + bytes);
        host.network().send(request.reader(), new Pieces(request.key().batch(), pieces));
    }

    private void refuse(Request request) {
        host.monitor().count("reads_refused", 1);
        host.network().send(request.reader(), new Pieces(request.key().batch(), List.of()));
    }
}

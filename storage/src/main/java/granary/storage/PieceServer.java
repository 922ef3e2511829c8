package granary.storage;

import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;

/**
 * Hands out pieces, whatever state the node is in: a piece proves itself, and a node that waited to be ready before
 * serving would wait for others that do the same.
 */
final class PieceServer {
    private final Host host;
    private final PieceCache cache;
    private final ServingLane executors;
    private final ServingLane healers;
    private final ServingLane members;

    /**
     * A reader needs at most a twentieth of its rate from one node. So these allow an executor 320 MB of batches a second,
     * and a healer or a member's audit 160 MB.
     */
    PieceServer(Genesis genesis, Host host, Disk disk, PieceCache cache) {
        this.host = host;
        this.cache = cache;
        long scale = Math.max(1, 20 / genesis.piecesNeeded());
        executors = new ServingLane(host, disk, scale * 16_000_000);
        healers = new ServingLane(host, disk, scale * 8_000_000);
        members = new ServingLane(host, disk, scale * 8_000_000);
    }

    void onRequest(Peer reader, PieceRequest request) {
        var key = new BatchKey(request.expiryMillis(), request.batch());
        Holding cached = cache.get(key);
        switch (reader) {
            case ClientId client -> members.serve(client.member(), reader, key, cached);
            case NodeId(Layer layer, int index) -> {
                switch (layer) {
                    case EXECUTION -> executors.serve(index, reader, key, cached);
                    case STORAGE -> healers.serve(index, reader, key, cached);
                    case ORDERING -> host.monitor().blame(reader, Fault.UNEXPECTED_MESSAGE);
                }
            }
        }
    }
}

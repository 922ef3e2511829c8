package granary.storage.serve;

import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Outsider;
import granary.protocol.genesis.Peer;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.storage.store.BatchKey;

/**
 * Serves pieces to executors, repairing nodes and members, whatever state this node is in. A piece carries its own
 * Merkle proof, and nodes that waited to be ready before serving could deadlock.
 */
public final class PieceServer {
    private final Host host;
    private final PieceCache cache;
    private final PieceReadQueue executors;
    private final PieceReadQueue repairers;
    private final PieceReadQueue members;

    /**
     * A reader needs at most a twentieth of its rate from one node. So these limits allow an executor 320 MB of batches
     * a second, and a repairing node or a member's audit 160 MB. Each kind also has a total of its own. That of the
     * repairing nodes lets twenty of them keep the chain's pace of 36 MB a second beside twenty greedy ones, with a
     * quarter to spare.
     */
    public PieceServer(Epoch epoch, Host host, Disk disk, PieceCache cache) {
        this.host = host;
        this.cache = cache;
        long scale = Math.max(1, 20 / epoch.piecesNeeded());
        executors = new PieceReadQueue(host, disk, scale * 16_000_000, scale * 64_000_000);
        repairers = new PieceReadQueue(host, disk, scale * 8_000_000, scale * 96_000_000);
        members = new PieceReadQueue(host, disk, scale * 8_000_000, scale * 24_000_000);
    }

    public void onRequest(Peer reader, PieceRequest request) {
        var key = new BatchKey(request.expiryMillis(), request.batch());
        switch (reader) {
            case ClientId client -> members.serve(client.member(), reader, key, cache.get(key));
            case NodeId node -> serve(node.layer(), node.index(), reader, key);
            // A newcomer waits in a line of its own, beside that of its seat's holder.
            case Guest newcomer ->
                serve(newcomer.layer(), Committee.MAX_SIZE + newcomer.seat().index(), reader, key);
            case Outsider _ -> host.monitor().blame(reader, Fault.UNEXPECTED_MESSAGE);
        }
    }

    private void serve(Layer layer, int line, Peer reader, BatchKey key) {
        switch (layer) {
            case EXECUTION -> executors.serve(line, reader, key, cache.get(key));
            case STORAGE -> repairers.serve(line, reader, key, cache.get(key));
            case ORDERING -> host.monitor().blame(reader, Fault.UNEXPECTED_MESSAGE);
        }
    }
}

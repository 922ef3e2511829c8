package granary.execution.serve;

import granary.execution.ledger.history.SealedHead;
import granary.protocol.genesis.ClientId;
import granary.protocol.limit.SharedRate;
import granary.protocol.message.OperatorMessage.Records;
import granary.protocol.message.OperatorMessage.RecordsRequest;
import granary.protocol.port.Host;
import granary.protocol.state.ProvenBlock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Serves the newest blocks' records with Merkle proofs, so that a monitor can count what ran without any batch. */
final class BlockRecordServer {
    /** The block records in one answer. */
    private static final int MAX_BLOCKS = 256;
    /** The rate at which all members together are sent block records. */
    private static final int BLOCKS_PER_SECOND = 32 * MAX_BLOCKS;

    /** A seal weighs about as much as this many proven records. */
    private static final int SEAL_WEIGHT = 4;

    private final Host host;
    private final ReadView readView;
    private final SharedRate rate;

    /** Each connection has at most one waiting request, and the number of connections is bounded. */
    private final Map<ClientId, RecordsRequest> waiting = new LinkedHashMap<>();

    BlockRecordServer(Host host, ReadView readView) {
        this.host = host;
        this.readView = readView;
        rate = new SharedRate(host.clock(), BLOCKS_PER_SECOND, MAX_BLOCKS);
    }

    void ask(ClientId client, RecordsRequest request) {
        if (!answer(client, request)) {
            waiting.put(client, request);
        }
    }

    void disconnected(ClientId client) {
        waiting.remove(client);
    }

    void sealed() {
        waiting.entrySet().removeIf(asked -> answer(asked.getKey(), asked.getValue()));
    }

    void tick() {
        sealed();
    }

    private boolean answer(ClientId client, RecordsRequest request) {
        SealedHead sealed = readView.sealed();
        if (sealed == null || !readView.isOpen() || sealed.height() <= request.aboveHeight()) {
            return false;
        }
        long count = Math.clamp(
                sealed.height() - Math.max(request.aboveHeight(), readView.firstRecentHeight() - 1), 0, MAX_BLOCKS);
        if (!host.network().hasRoom(client) || !rate.allows(client)) {
            return false;
        }
        rate.charge(client, count + SEAL_WEIGHT);
        List<ProvenBlock> blocks = LongStream.rangeClosed(sealed.height() - count + 1, sealed.height())
                .mapToObj(height ->
                        readView.proveRecent(height, List.of(), sealed).block())
                .toList();
        host.network().send(client, new Records(request.request(), sealed.seal(), blocks));
        return true;
    }
}

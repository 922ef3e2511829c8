package granary.execution.serve;

import granary.execution.archive.Archive;
import granary.execution.catchup.PrunedOutcomes;
import granary.execution.ledger.ExecutedBlock;
import granary.execution.ledger.history.SealedHead;
import granary.protocol.genesis.ClientId;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.OperatorMessage;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.port.Network;
import granary.protocol.port.NodeIdentity;

/**
 * Dispatches clients' state reads and subscriptions to transaction outcomes to the parts of the executor that answer
 * them. It takes requests at any time, and answers them only while it is open.
 */
public final class ClientRequestHandler {
    private final Clock clock;
    private final Network network;
    private final ReadView readView;
    private final PrunedOutcomes pruned;
    private final WatchServer watches;
    private final ReadServer reads;
    private final BlockRecordServer blockRecords;
    private final RefusalServer refusals;
    private final KeyLogServer keyLogs;
    private final ListServer lists;

    public ClientRequestHandler(
            NodeIdentity identity,
            Host host,
            Archive archive,
            PrunedOutcomes pruned,
            Archive.Restored restored,
            int recentBlocks) {
        this(
                identity,
                host,
                archive,
                pruned,
                new ReadView(restored.ledger(), restored.checkpoint().finalization() != null, recentBlocks));
    }

    private ClientRequestHandler(
            NodeIdentity identity, Host host, Archive archive, PrunedOutcomes pruned, ReadView readView) {
        this.pruned = pruned;
        clock = host.clock();
        network = host.network();
        this.readView = readView;
        watches = new WatchServer(identity, host, archive, pruned, readView);
        blockRecords = new BlockRecordServer(host, readView);
        refusals = new RefusalServer(host, archive, readView);
        reads = new ReadServer(host, readView);
        keyLogs = new KeyLogServer(host, archive, readView, reads);
        lists = new ListServer(identity, host, readView);
    }

    /**
     * Returns the handler that takes this one's place in a later epoch. It has no requests, since clients repeat theirs, and
     * it answers nothing until that epoch has a seal.
     */
    public ClientRequestHandler successor(NodeIdentity identity, Host host, Archive archive) {
        readView.setSealed(null);
        return new ClientRequestHandler(identity, host, archive, pruned, readView);
    }

    public void setOpen(boolean open) {
        readView.setOpen(open);
    }

    public void watch(ClientId client, ClientMessage.Watch watch) {
        watches.watch(client, watch.keys());
    }

    public void read(ClientId client, ClientMessage.Read read) {
        reads.read(client, ReadTarget.of(read, found -> network.send(client, found)));
    }

    public void lookup(ClientId client, ClientMessage.Lookup lookup) {
        reads.read(client, ReadTarget.of(lookup, found -> network.send(client, found)));
    }

    public void leaves(ClientId client, ClientMessage.LeavesRequest request) {
        reads.read(client, new ReadTarget.Keys(request, leaves -> network.send(client, leaves)));
    }

    public void list(ClientId client, ClientMessage.ListRequest request) {
        lists.ask(client, request);
    }

    public void records(ClientId client, OperatorMessage.RecordsRequest request) {
        blockRecords.ask(client, request);
    }

    public void refusals(ClientId client, ClientMessage.RefusalsRequest request) {
        refusals.ask(client, request);
    }

    public void keyLog(ClientId client, ClientMessage.KeyLogRequest request) {
        keyLogs.ask(client, request);
    }

    public void disconnected(ClientId client) {
        blockRecords.disconnected(client);
        refusals.disconnected(client);
        watches.disconnected(client);
    }

    /** A task has applied a block, and given the id window back. */
    public void applied() {
        watches.lookUpDeferred();
    }

    public void ran(ExecutedBlock block, boolean finalizedItself) {
        readView.ran(block, finalizedItself, clock.steadyMillis());

        watches.ran(block);
        keyLogs.ran(block);
        reads.advanceWaiting();
        keyLogs.advance();
        lists.advanceWaiting();
    }

    public void sealed(SealedHead sealed) {
        readView.setSealed(sealed);
        reads.sealed(sealed);
        watches.sealed();
        blockRecords.sealed();
    }

    /** Tries again where a link had no room, or a member had to wait. Reads go first, since results may fill the link. */
    public void tick() {
        reads.advanceWaiting();
        keyLogs.advance();
        lists.advanceWaiting();
        watches.tick();
        blockRecords.tick();
    }
}

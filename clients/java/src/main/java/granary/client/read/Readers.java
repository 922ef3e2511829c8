package granary.client.read;

import granary.client.peer.ExecutorSelector;
import granary.client.peer.Floor;
import granary.client.peer.LedgerClock;
import granary.client.peer.PeerHealth;
import granary.client.peer.ResponseVerifier;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.Message;
import granary.protocol.port.Host;
import granary.protocol.verify.Verifier;

/** The parts of a client that read, for one epoch. It hands each of them its executors' replies. */
public final class Readers {
    /**
     * Requests for key logs and lists' records are numbered from here, apart from those for entries. Every executor has those, and
     * only some have the index, so each has its own failover and request numbers.
     */
    private static final long FIRST_KEY_LOG_REQUEST = 1L << 48;

    public final VerifiedReader reads;
    public final RecordReader lookups;
    public final FeedPageReader feeds;
    public final KeyLogReader keyLogs;
    public final StatementAssembler statements;
    public final RefusalReader refusals;
    public final ListReader lists;
    public final PresentHeight present;

    private final IndexerClient indexers;
    private final IndexerClient keyLogServers;
    private final AttestedKeysReader attestedKeys;

    public Readers(
            Verifier verifier,
            int member,
            Host host,
            ResponseVerifier responseVerifier,
            PeerHealth peerHealth,
            LedgerClock ledger,
            Floor floor) {
        Epoch epoch = verifier.epoch();
        var executors = new ExecutorSelector(epoch, member, peerHealth);
        reads = new VerifiedReader(verifier, host, responseVerifier, peerHealth, ledger, floor, executors);
        lookups = new RecordReader(epoch, host.clock(), reads);
        indexers = new IndexerClient(epoch, member, host, peerHealth, 0);
        keyLogServers = new IndexerClient(epoch, member, host, peerHealth, FIRST_KEY_LOG_REQUEST);
        keyLogs = new KeyLogReader(verifier, host, responseVerifier, floor, keyLogServers);
        feeds = new FeedPageReader(verifier, host, responseVerifier, floor, indexers);
        present = new PresentHeight(epoch, host.clock(), host.network(), floor, reads::fetchSeal);
        refusals = new RefusalReader(epoch, host);
        attestedKeys = new AttestedKeysReader(verifier, host, responseVerifier, peerHealth, ledger);
        lists = new ListReader(verifier, host, responseVerifier, floor, attestedKeys, keyLogServers, indexers);
        statements = new StatementAssembler(verifier, host.clock(), responseVerifier, indexers, lookups);
    }

    /** Returns false for a message that answers no kind of read. */
    public boolean take(NodeId executor, Message message) {
        switch (message) {
            case ClientMessage.Leaves ofList
            when ofList.request() >= FIRST_KEY_LOG_REQUEST -> keyLogServers.reply(executor, ofList);
            case ClientMessage.Reply reply -> reads.reply(executor, reply);
            case ChainMessage.Tip tip -> present.reply(executor, tip);
            case ClientMessage.Listed reply -> attestedKeys.reply(executor, reply);
            case ClientMessage.Refusals reply -> refusals.reply(executor, reply);
            case ClientMessage.IndexReply reply ->
                (reply.request() < FIRST_KEY_LOG_REQUEST ? indexers : keyLogServers).reply(executor, reply);
            default -> {
                return false;
            }
        }
        return true;
    }

    public void connected(NodeId executor) {
        reads.connected(executor);
        indexers.connected(executor);
        keyLogServers.connected(executor);
        refusals.connected(executor);
        attestedKeys.connected(executor);
        present.connected(executor);
    }

    public void disconnected(NodeId executor) {
        reads.disconnected(executor);
        indexers.disconnected(executor);
        keyLogServers.disconnected(executor);
    }
}

import granary.localnet.LocalNetwork;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.Message;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.register.Catalogue;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.state.Attestation;
import granary.protocol.state.Seal;
import granary.protocol.state.StateSummary;
import granary.protocol.transaction.AssetId;
import granary.runtime.ClientRuntime;

final AtomicInteger sent = new AtomicInteger();

/**
 * Has a member send every node two of the largest frames a second, and prints how many it sent. They are by turns a
 * reply that is dear to decode, and a submission of noise.
 *
 * <p>Usage: {@code granary java HeavyMember.java DIR MEMBER SECONDS}
 */
void main(String[] arguments) throws InterruptedException {
    LocalNetwork network = LocalNetwork.open(Path.of(arguments[0]));
    var key = network.keys().memberClient(Integer.parseInt(arguments[1]));
    List<NodeId> nodes = network.genesis().nodes();
    new ClientRuntime(2).host(network.genesis(), key, _ -> true, host -> new Machine() {
        @Override
        public void start() {
            keepSending(host, nodes, dearReply(), new ClientMessage.Submit(Collections.nCopies(1000, Bytes.wrap(new byte[3900]))));
        }

        @Override
        public void receive(Peer sender, Message message) {}
    });
    Thread.sleep(Duration.ofSeconds(Long.parseLong(arguments[2])));
    IO.println(sent.get());
    System.exit(0);
}

void keepSending(Host host, List<NodeId> nodes, Message now, Message next) {
    for (NodeId node : nodes) {
        if (host.network().isConnected(node) && host.network().hasRoom(node)) {
            host.network().send(node, now);
            sent.incrementAndGet();
        }
    }
    host.clock().after(500, () -> keepSending(host, nodes, next, now));
}

Message dearReply() {
    var none = new CommitteeSignatures(List.of());
    var state = new StateSummary(1, Hash.ZERO, Hash.ZERO);
    var finalized = new VoteCertificate(Vote.toFinalize(1, Hash.ZERO), none);
    var seal = new Seal(new Attestation(1, Hash.ZERO, 0, state.root(), Hash.ZERO), none, finalized, state);
    var catalogue = new Catalogue(0, Collections.nCopies(65_535, new AssetId(0, "A")));
    var leaves = Collections.nCopies(15, new RegisterLeaf(new RecordKey.OfBook(0), catalogue));
    return new ClientMessage.Found(1, seal, new ProvenRecords(LeafRange.of(0), leaves, MerklePath.EMPTY));
}

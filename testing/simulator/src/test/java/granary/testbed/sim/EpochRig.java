package granary.testbed.sim;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Decision;
import granary.protocol.chain.Handover;
import granary.protocol.chain.OpeningEcho;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.charter.Amendment;
import granary.protocol.charter.Charter;
import granary.protocol.charter.SignedAddress;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Outsider;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.Signable;
import granary.protocol.message.DirectoryContents;
import granary.protocol.message.MembershipMessage.DirectoryPage;
import granary.protocol.message.MembershipMessage.Notice;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.Host;
import granary.protocol.port.Membership;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.NodeMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** A world whose nodes have no layers. The test plays the orderers, with their keys, and all the rest is the membership machines'. */
final class EpochRig {
    final SimWorld world;

    /** Stands in for a layer, and notes what its membership tells it. */
    static final class Recorder implements NodeMachine {
        final Host host;
        final List<String> events = new ArrayList<>();
        Optional<String> obstacle = Optional.empty();
        boolean complete = true;

        Recorder(Host host) {
            this.host = host;
        }

        @Override
        public void start() {}

        @Override
        public void receive(Peer sender, Message message) {
            events.add(sender + " sent " + message.getClass().getSimpleName());
        }

        @Override
        public void connected(Peer peer) {
            events.add("up " + peer);
        }

        @Override
        public void disconnected(Peer peer) {
            events.add("down " + peer);
        }

        @Override
        public void enter(NodeIdentity identity) {
            events.add("entered " + identity.epoch().number() + " as " + identity.role());
        }

        @Override
        public void enter(Epoch epoch) {
            events.add("entered " + epoch.number());
        }

        @Override
        public Optional<String> obstacleTo(Charter charter) {
            return obstacle;
        }

        @Override
        public boolean isComplete() {
            return complete;
        }

        @Override
        public NodeStatus status() {
            return NodeStatus.verifiedAt(0);
        }
    }

    static final NodeFactory RECORDER = (_, host, _) -> new Recorder(host);

    EpochRig(long seed) {
        world = new SimWorld(seed, new TestGenesis(new NetworkSize(4, 4, 4)).atVersion(ProtocolVersions.newest()));
        world.genesis().nodes().forEach(node -> world.start(node, RECORDER));
        world.runFor(500);
    }

    static Recorder layerOf(SimNode node) {
        return node.machine(Recorder.class);
    }

    SimAmendment replacing(List<NodeId> seats) {
        var amendment = new SimAmendment(world);
        seats.forEach(seat -> amendment.replace(seat, RECORDER));
        return amendment;
    }

    Optional<Membership.Enactment> enactable() {
        return layerOf(world.node(NodeId.ordering(0))).host.membership().enactable(world.wallMillis());
    }

    SimAmendment enact(SimAmendment amendment) {
        amendment.begin();
        finish();
        return amendment;
    }

    void finish() {
        long next = world.epoch().number() + 1;
        finalizeFor(world.nodes(Layer.EXECUTION));
        world.runUntil(() -> world.processes().stream()
                .filter(process -> process.isUp() && !(process.roster().self() instanceof Outsider))
                .allMatch(process -> process.epoch().number() == next));
        world.runFor(300);
    }

    /** Finalizes the opening block once it may be proposed, and shows it to these executors only. */
    void finalizeFor(List<SimNode> executors) {
        world.runUntil(() -> enactable().isPresent());
        finalizeFor(executors, enactable().orElseThrow());
    }

    void finalizeFor(List<SimNode> executors, Membership.Enactment enactment) {
        BlockHeader last = world.verifier().opening();
        Block opening = Block.openingAfter(last, world.wallMillis(), enactment.amendment(), Reservations.FULL);
        var _ = world.verifier().charters().proposal(opening, enactment.ready()).orThrow();
        VoteCertificate finalization = finalizationOf(opening);
        executors.forEach(node ->
                node.run(() -> layerOf(node).host.membership().echo(opening, new Decision.Ordered(finalization))));
    }

    /** Makes a valid handover with the present nodes' keys, as their thief could. No node hears of it. */
    Handover handover(Amendment amendment) {
        Block opening =
                Block.openingAfter(world.verifier().opening(), world.wallMillis(), amendment, Reservations.FULL);
        return new Handover(
                opening, finalizationOf(opening), signedBy(Layer.EXECUTION, OpeningEcho.of(opening.header())));
    }

    /** Makes the node a liar that restarts, claims another directory, and gives this handover to whoever asks. */
    void announce(Handover handover, NodeId seat) {
        SimNode liar = world.node(seat);
        liar.markFaulty();
        world.links()
                .rewrite(envelope -> !envelope.from().equals(liar)
                        ? envelope.message()
                        : switch (envelope.message()) {
                            case Notice _ -> new Notice(handover.epoch(), Hash.ZERO, false, List.of(), null);
                            case DirectoryPage _ ->
                                new DirectoryPage(Hash.ZERO, new DirectoryContents(List.of(handover), null, List.of()));
                            default -> envelope.message();
                        });
        // A node sends notices only once its directory has something in it.
        liar.replaceDirectory(liar.roster()
                .directory()
                .with(SignedAddress.sign(world.genesis(), liar.identity().signer(), 1, "moved", 1)));
        liar.start();
    }

    private VoteCertificate finalizationOf(Block opening) {
        Vote vote = Vote.toFinalize(
                opening.header().parentView() + 1, opening.header().digest());
        return new VoteCertificate(vote, signedBy(Layer.ORDERING, vote));
    }

    private CommitteeSignatures signedBy(Layer layer, Signable statement) {
        var signatures = new TreeMap<Integer, Signature>();
        world.nodes(layer)
                .forEach(node ->
                        signatures.put(node.id().index(), node.identity().sign(statement)));
        return CommitteeSignatures.of(signatures);
    }
}

package granary.testbed.byzantine.support;

import granary.protocol.batch.BatchCode;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.Signable;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.ClientMessage.SubmitReply;
import granary.protocol.message.Message;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.testbed.byzantine.plan.AdversaryIdentity;
import granary.testbed.byzantine.plan.AdversaryPlan;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.LieVariant;
import granary.testbed.byzantine.plan.Tactic;
import java.util.Collection;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * What one Byzantine behaviour has to work with: the key, the ports, the adversary plan, and the means to send and
 * deliver messages.
 *
 * @param place of this behaviour among those that a message passes
 */
public record AdversaryContext(Lie lie, int place, AdversaryIdentity adversary, Host host, InterceptorChain chain) {
    public Principal self() {
        return adversary.self();
    }

    /** For a lie that only nodes tell. */
    public NodeIdentity identity() {
        return new NodeIdentity((NodeId) self(), adversary.signer(), adversary.verifier());
    }

    public Genesis genesis() {
        return adversary.verifier().genesis();
    }

    public BatchCode code() {
        return adversary.verifier().batches().code();
    }

    public Signature sign(Signable statement) {
        return adversary.signer().sign(genesis().bytesToSign(statement));
    }

    public RandomGenerator random() {
        return host.random();
    }

    public long wallMillis() {
        return host.clock().wallMillis();
    }

    public AdversaryPlan adversaryPlan() {
        return chain.adversaryPlan();
    }

    public Tactic tactic() {
        return adversaryPlan().tacticOf(self(), lie).orElseGet(() -> Tactic.usual(lie));
    }

    /** Whether the tactic names this variant, or leaves the liar to mix them. */
    public boolean uses(LieVariant variant) {
        return tactic().variant().orElse(variant) == variant;
    }

    /** The variant that the tactic names, or else the one of these whose turn it is. */
    public LieVariant variant(long turn, List<LieVariant> mix) {
        return tactic().variant().orElse(mix.get(Math.floorMod(turn, mix.size())));
    }

    /** The tactic's percentage of that amount. */
    public long share(long whole) {
        return whole * tactic().percent() / 100;
    }

    /** Whether the peer is telling the same lie. */
    public boolean isAccomplice(Peer peer) {
        return adversaryPlan().tells(peer.principal(), lie);
    }

    /** The rest of this node's own layer. */
    public List<NodeId> peers() {
        NodeId node = identity().self();
        return genesis().committee(node.layer()).nodesExcept(node);
    }

    public void told() {
        host.monitor().count(lie.toldMetric(), 1);
    }

    /** Toward the honest machine. */
    public void deliver(Peer sender, Message message) {
        chain.deliverPast(place, sender, message);
    }

    /** Makes the client as patient as a disperser's word can, whatever becomes of the parcel. */
    public void promise(Peer client, Submit submit) {
        if (genesis().version() >= ProtocolVersions.THIRD) {
            send(client, new SubmitReply(SubmitReply.Intent.PROMISED, List.of(submit.parcel())));
        }
    }

    public void send(Peer to, Message message) {
        send(List.of(to), message);
    }

    public void send(Collection<? extends Peer> to, Message message) {
        if (!to.isEmpty()) {
            chain.sendPast(place, to, message);
        }
    }

    public void sendAfter(long delayMillis, Collection<? extends Peer> to, Message message) {
        host.clock().after(delayMillis, () -> send(to, message));
    }
}

package granary.testbed.bounds;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Signed;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.port.NodeIdentity;
import granary.testbed.byzantine.support.Forgery;
import granary.testbed.byzantine.support.SeenLeaders;
import java.util.HashSet;
import java.util.Set;

/**
 * A faulty orderer that never votes to finalize. It proposes the heaviest block that is not refused unchecked, and answers each
 * request for blocks late, with a whole frame of junk.
 */
final class HeavyOrderer implements Machine {
    private static final long ANSWER_DELAY_MILLIS = 2000;

    private final Host host;
    private final NodeIdentity identity;
    private final Genesis genesis;
    private final Blocks junk;
    private final AvailabilityCertificate padding;
    private final Set<Peer> unanswered = new HashSet<>();
    private final SeenLeaders leaders = new SeenLeaders();
    private boolean seconding;

    HeavyOrderer(Host host, NodeIdentity identity) {
        this.host = host;
        this.identity = identity;
        genesis = identity.genesis();
        junk = HeavyJunk.blocks(genesis);
        padding = HeavyJunk.certificate(AvailabilityCertificate.maxBytes(genesis.storage()));
    }

    /** From now on it repeats the others' votes to notarize and to nullify, so that views pass with one of them away. */
    void secondVotes() {
        seconding = true;
    }

    @Override
    public void start() {}

    @Override
    public void receive(Peer sender, Message message) {
        leaders.note(message);
        if (message instanceof BlocksRequest && unanswered.add(sender)) {
            host.clock().after(ANSWER_DELAY_MILLIS, () -> {
                unanswered.remove(sender);
                host.network().send(sender, junk);
            });
        } else if (message instanceof Proposal(Block block, Signed<Vote> vote)) {
            second(vote.statement());
            proposeIfNext(block.header());
        } else if (message instanceof Cast(Signed<Vote> vote)) {
            second(vote.statement());
        }
    }

    private void second(Vote vote) {
        if (seconding && vote.choice() != Vote.Choice.FINALIZE) {
            host.network().sendToAll(genesis.ordering().nodesExcept(identity.self()), new Cast(identity.signed(vote)));
        }
    }

    private void proposeIfNext(BlockHeader parent) {
        long view = parent.view() + 1;
        if (leaders.leaderOf(genesis, view).equals(identity.self())) {
            Block block = Block.after(parent, view, host.clock().wallMillis(), padding, Reservations.FULL);
            host.network()
                    .sendToAll(genesis.ordering().nodesExcept(identity.self()), Forgery.proposal(identity, block));
        }
    }
}

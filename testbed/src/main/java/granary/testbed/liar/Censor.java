package granary.testbed.liar;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Vote;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.BlockRequest;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.HistoryRequest;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.StorageMessage.Available;
import java.util.List;

/**
 * Proposes on time and votes as it should, but its blocks name no honest disperser's batch, and it forwards none to
 * other leaders. To those who follow the chain or back-fill from it, it shows no block, and says that there is none.
 * As collector it keeps the certificates to itself.
 */
final class Censor extends Liar {
    /** Its own vote for a block that it then replaced would give it away. */
    private final Recent<Vote, Boolean> replaced = new Recent<>(16);

    Censor(Scene scene) {
        super(scene);
    }

    @Override
    void onIncoming(Peer sender, Message message) {
        switch (message) {
            case BlocksRequest _, HistoryRequest _, BlockRequest _ -> scene.told();
            case TipRequest(long nonce) -> {
                scene.told();
                scene.send(sender, new Tip(nonce, BlockHeader.first(scene.genesis()), null));
            }
            default -> scene.deliver(sender, message);
        }
    }

    @Override
    void onOutgoing(List<Peer> to, Message message) {
        switch (message) {
            case Proposal proposal -> scene.send(to, censored(proposal));
            case Available _, Certified _ -> scene.told();
            case Cast(var vote) when replaced.has(vote.statement()) -> {}
            default -> scene.send(to, message);
        }
    }

    private Proposal censored(Proposal proposal) {
        Block block = proposal.block();
        List<AvailabilityCertificate> kept = block.certificates().stream()
                .filter(certificate ->
                        scene.plot().isLying(NodeId.storage(certificate.header().disperser())))
                .toList();
        if (kept.size() == block.certificates().size()) {
            return proposal;
        }
        scene.told();
        replaced.put(proposal.vote().statement(), true);
        return Forgery.proposal(
                scene.identity(), Forgery.instead(block, block.header().timeMillis(), kept));
    }
}

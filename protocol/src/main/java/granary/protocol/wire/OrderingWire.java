package granary.protocol.wire;

import static granary.protocol.wire.Fields.pack;
import static granary.protocol.wire.Fields.unpack;

import granary.protocol.chain.Block;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.wire.generated.OrderingProto.Ordering;

final class OrderingWire {
    private OrderingWire() {}

    static Ordering.Builder encode(OrderingMessage message) {
        Ordering.Builder out = Ordering.newBuilder();
        return switch (message) {
            case Proposal(var block, var vote) ->
                out.setProposal(
                        Ordering.Proposal.newBuilder().setBlock(pack(block)).setVote(pack(vote)));
            case Cast(var vote) -> out.setCast(pack(vote));
            case Certified(var certificate) -> out.setCertified(pack(certificate));
        };
    }

    static OrderingMessage decode(Ordering in) {
        return switch (in.getKindCase()) {
            case PROPOSAL ->
                new Proposal(
                        unpack(in.getProposal().getBlock(), Block::read),
                        unpack(in.getProposal().getVote(), Vote::readSigned));
            case CAST -> new Cast(unpack(in.getCast(), Vote::readSigned));
            case CERTIFIED -> new Certified(unpack(in.getCertified(), VoteCertificate::read));
            case KIND_NOT_SET -> throw Fields.unknownKind();
        };
    }
}

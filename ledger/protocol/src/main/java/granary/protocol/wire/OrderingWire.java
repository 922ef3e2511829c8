package granary.protocol.wire;

import static granary.protocol.wire.ProtobufFields.pack;
import static granary.protocol.wire.ProtobufFields.packAll;
import static granary.protocol.wire.ProtobufFields.unpack;
import static granary.protocol.wire.ProtobufFields.unpackAll;

import granary.protocol.batch.Piece;
import granary.protocol.chain.Block;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.charter.ReadySignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.OrderingMessage.BlockBody;
import granary.protocol.message.OrderingMessage.BlockRequest;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.CertificatesRequest;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.Echo;
import granary.protocol.message.OrderingMessage.EchoRequest;
import granary.protocol.message.OrderingMessage.History;
import granary.protocol.message.OrderingMessage.HistoryRequest;
import granary.protocol.message.OrderingMessage.OpeningProposal;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.OrderingMessage.ProposalPiece;
import granary.protocol.message.OrderingMessage.RepeatedProposal;
import granary.protocol.message.OrderingMessage.StartAnswer;
import granary.protocol.message.OrderingMessage.StartRequest;
import granary.protocol.wire.generated.OrderingProto.Ordering;

/** Converts an {@link OrderingMessage} to and from Protobuf. */
final class OrderingWire {
    private OrderingWire() {}

    static Ordering.Builder encode(OrderingMessage message) {
        Ordering.Builder out = Ordering.newBuilder();
        return switch (message) {
            case Proposal(var block, var vote) ->
                out.setProposal(
                        Ordering.Proposal.newBuilder().setBlock(pack(block)).setVote(pack(vote)));
            case OpeningProposal(var block, var vote, var ready) ->
                out.setOpeningProposal(Ordering.OpeningProposal.newBuilder()
                        .setBlock(pack(block))
                        .setVote(pack(vote))
                        .setReady(pack(ready)));
            case RepeatedProposal(var block, var vote, long baseView) ->
                out.setRepeatedProposal(Ordering.RepeatedProposal.newBuilder()
                        .setBlock(pack(block))
                        .setVote(pack(vote))
                        .setBaseView(baseView));
            case ProposalPiece(var vote, var root, int length, var piece) ->
                out.setProposalPiece(Ordering.ProposalPiece.newBuilder()
                        .setVote(pack(vote))
                        .setRoot(pack(root))
                        .setLength(length)
                        .setPiece(pack(piece)));
            case Cast(var vote) -> out.setCast(pack(vote));
            case Certified(var certificate) -> out.setCertified(pack(certificate));
            case CertificatesRequest(long afterView, long throughView) ->
                out.setCertificatesRequest(Ordering.CertificatesRequest.newBuilder()
                        .setAfterView(afterView)
                        .setThroughView(throughView));
            case BlockRequest(var digest) -> out.setBlockRequest(pack(digest));
            case BlockBody(var block) -> out.setBlockBody(pack(block));
            case HistoryRequest(long fromHeight, long throughHeight) ->
                out.setHistoryRequest(Ordering.HistoryRequest.newBuilder()
                        .setFromHeight(fromHeight)
                        .setThroughHeight(throughHeight));
            case History(var segment) -> out.setHistory(pack(segment));
            case EchoRequest(long number) -> out.setEchoRequest(number);
            case Echo(long number, long handlingMillis, long proposedView, boolean findsDelay) ->
                out.setEcho(Ordering.Echo.newBuilder()
                        .setNumber(number)
                        .setHandlingMillis(handlingMillis)
                        .setProposedView(proposedView)
                        .setFindsDelay(findsDelay));
            case StartRequest(long nonce) -> out.setStartRequest(nonce);
            case StartAnswer(long nonce, boolean intact, var certificates, var yourVotes) ->
                out.setStartAnswer(Ordering.StartAnswer.newBuilder()
                        .setNonce(nonce)
                        .setIntact(intact)
                        .addAllCertificates(packAll(certificates))
                        .addAllYourVotes(packAll(yourVotes)));
        };
    }

    static OrderingMessage decode(Ordering in) {
        return switch (in.getKindCase()) {
            case PROPOSAL ->
                new Proposal(
                        unpack(in.getProposal().getBlock(), Block::read),
                        unpack(in.getProposal().getVote(), Vote::readSigned));
            case OPENING_PROPOSAL -> decode(in.getOpeningProposal());
            case REPEATED_PROPOSAL -> decode(in.getRepeatedProposal());
            case PROPOSAL_PIECE -> decode(in.getProposalPiece());
            case CAST -> new Cast(unpack(in.getCast(), Vote::readSigned));
            case CERTIFIED -> new Certified(unpack(in.getCertified(), VoteCertificate::read));
            case CERTIFICATES_REQUEST ->
                new CertificatesRequest(
                        in.getCertificatesRequest().getAfterView(),
                        in.getCertificatesRequest().getThroughView());
            case BLOCK_REQUEST -> new BlockRequest(unpack(in.getBlockRequest(), Hash::read));
            case BLOCK_BODY -> new BlockBody(unpack(in.getBlockBody(), Block::read));
            case HISTORY_REQUEST ->
                new HistoryRequest(
                        in.getHistoryRequest().getFromHeight(),
                        in.getHistoryRequest().getThroughHeight());
            case HISTORY -> new History(unpack(in.getHistory(), ChainSegment::read));
            case ECHO_REQUEST -> new EchoRequest(in.getEchoRequest());
            case ECHO -> decode(in.getEcho());
            case START_REQUEST -> new StartRequest(in.getStartRequest());
            case START_ANSWER -> decode(in.getStartAnswer());
            case KIND_NOT_SET -> throw ProtobufFields.unknownKind();
        };
    }

    private static OpeningProposal decode(Ordering.OpeningProposal in) {
        return new OpeningProposal(
                unpack(in.getBlock(), Block::read),
                unpack(in.getVote(), Vote::readSigned),
                unpack(in.getReady(), ReadySignatures::read));
    }

    private static RepeatedProposal decode(Ordering.RepeatedProposal in) {
        return new RepeatedProposal(
                unpack(in.getBlock(), Block::read), unpack(in.getVote(), Vote::readSigned), in.getBaseView());
    }

    private static ProposalPiece decode(Ordering.ProposalPiece in) {
        return new ProposalPiece(
                unpack(in.getVote(), Vote::readSigned),
                unpack(in.getRoot(), Hash::read),
                in.getLength(),
                unpack(in.getPiece(), Piece::read));
    }

    private static Echo decode(Ordering.Echo in) {
        return new Echo(in.getNumber(), in.getHandlingMillis(), in.getProposedView(), in.getFindsDelay());
    }

    private static StartAnswer decode(Ordering.StartAnswer in) {
        return new StartAnswer(
                in.getNonce(),
                in.getIntact(),
                unpackAll(in.getCertificatesList(), VoteCertificate::read),
                unpackAll(in.getYourVotesList(), Vote::readSigned));
    }
}

package granary.protocol.wire;

import static granary.protocol.wire.ProtobufFields.pack;
import static granary.protocol.wire.ProtobufFields.packAll;
import static granary.protocol.wire.ProtobufFields.unpack;
import static granary.protocol.wire.ProtobufFields.unpackAll;
import static granary.protocol.wire.ProtobufFields.unpackIfAny;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ChainMessage.Ancestors;
import granary.protocol.message.ChainMessage.AncestorsRequest;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ChainMessage.Headers;
import granary.protocol.message.ChainMessage.HeadersRequest;
import granary.protocol.message.ChainMessage.Notarized;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
import granary.protocol.wire.generated.ChainProto.Chain;

/** Converts a {@link ChainMessage} to and from Protobuf. */
final class ChainWire {
    private ChainWire() {}

    static Chain.Builder encode(ChainMessage message) {
        Chain.Builder out = Chain.newBuilder();
        return switch (message) {
            case BlocksRequest(var fromHeight) -> out.setBlocksRequest(fromHeight);
            case Blocks(var segment) -> out.setBlocks(pack(segment));
            case HeadersRequest(var fromHeight, var throughHeight) ->
                out.setHeadersRequest(heights(fromHeight, throughHeight));
            case AncestorsRequest(var fromHeight, var throughHeight) ->
                out.setAncestorsRequest(heights(fromHeight, throughHeight));
            case Ancestors(var segment) -> out.setAncestors(pack(segment));
            case Headers(var headers) ->
                out.setHeaders(Chain.Headers.newBuilder().addAllHeaders(packAll(headers)));
            case Notarized(var block, var notarization) ->
                out.setNotarized(
                        Chain.Notarized.newBuilder().setBlock(pack(block)).setNotarization(pack(notarization)));
            case TipRequest(var nonce) -> out.setTipRequest(nonce);
            case Tip(var nonce, var header, var finalization, var latest) ->
                out.setTip(Chain.Tip.newBuilder()
                        .setNonce(nonce)
                        .setHeader(pack(header))
                        .setFinalization(pack(finalization))
                        .setLatest(pack(latest)));
        };
    }

    private static Chain.Heights.Builder heights(long fromHeight, long throughHeight) {
        return Chain.Heights.newBuilder().setFromHeight(fromHeight).setThroughHeight(throughHeight);
    }

    static ChainMessage decode(Chain in) {
        return switch (in.getKindCase()) {
            case BLOCKS_REQUEST -> new BlocksRequest(in.getBlocksRequest());
            case BLOCKS -> new Blocks(unpack(in.getBlocks(), ChainSegment::read));
            case HEADERS_REQUEST ->
                new HeadersRequest(
                        in.getHeadersRequest().getFromHeight(),
                        in.getHeadersRequest().getThroughHeight());
            case ANCESTORS_REQUEST ->
                new AncestorsRequest(
                        in.getAncestorsRequest().getFromHeight(),
                        in.getAncestorsRequest().getThroughHeight());
            case ANCESTORS -> new Ancestors(unpack(in.getAncestors(), ChainSegment::read));
            case HEADERS -> new Headers(unpackAll(in.getHeaders().getHeadersList(), BlockHeader::read));
            case NOTARIZED ->
                new Notarized(
                        unpack(in.getNotarized().getBlock(), Block::read),
                        unpack(in.getNotarized().getNotarization(), VoteCertificate::read));
            case TIP_REQUEST -> new TipRequest(in.getTipRequest());
            case TIP ->
                new Tip(
                        in.getTip().getNonce(),
                        unpack(in.getTip().getHeader(), BlockHeader::read),
                        unpackIfAny(in.getTip().getFinalization(), VoteCertificate::read),
                        unpackIfAny(in.getTip().getLatest(), VoteCertificate::read));
            case KIND_NOT_SET -> throw ProtobufFields.unknownKind();
        };
    }
}

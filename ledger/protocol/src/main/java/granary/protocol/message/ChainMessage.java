package granary.protocol.message;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.codec.MalformedException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages with which nodes and clients follow the finalized chain. Anybody may ask an orderer or an executor. */
public sealed interface ChainMessage extends Message {
    /**
     * Asks for the blocks from this height on. A node that has none yet keeps each peer's latest request, and answers
     * it when it has.
     */
    record BlocksRequest(long fromHeight) implements ChainMessage {}

    /** Carries as many blocks as fit in about a megabyte. */
    record Blocks(ChainSegment segment) implements ChainMessage {}

    /** Asks for the blocks between these heights. If they do not all fit, the highest come first. */
    record AncestorsRequest(long fromHeight, long throughHeight) implements ChainMessage {}

    /** Carries about a megabyte of blocks, which end at the height that was asked for. */
    record Ancestors(ChainSegment segment) implements ChainMessage {}

    /** Asks for the headers of the final blocks between these heights. If they do not all fit, the highest come first. */
    record HeadersRequest(long fromHeight, long throughHeight) implements ChainMessage {}

    /** Carries consecutive headers, lowest first. Only a header above them that is known to be final can prove them. */
    record Headers(List<BlockHeader> headers) implements ChainMessage {
        public static final int MAX_HEADERS = 4096;

        public Headers {
            headers = List.copyOf(headers);
            MalformedException.require(
                    !headers.isEmpty() && headers.size() <= MAX_HEADERS, "a page has no headers, or too many");
        }

        /** Returns the headers below that one, or none if the page does not reach up to its parent. */
        public List<BlockHeader> below(BlockHeader above) {
            long count = above.height() - headers.getFirst().height();
            return count > 0 && count <= headers.size() ? headers.subList(0, (int) count) : List.of();
        }
    }

    /** An orderer tells executors, unasked, of a notarized block that is late in becoming final. */
    record Notarized(Block block, VoteCertificate notarization) implements ChainMessage {}

    record TipRequest(long nonce) implements ChainMessage {}

    /**
     * The highest finalized block that an orderer knows, or the last that an executor has echoed. The finalization is absent only for block 0.
     *
     * @param latest a certificate of the highest view that it has one of, if that is above the block's. Others may have
     *     seen that view become final
     */
    record Tip(
            long nonce,
            BlockHeader header,
            @Nullable VoteCertificate finalization,
            @Nullable VoteCertificate latest) implements ChainMessage {}
}

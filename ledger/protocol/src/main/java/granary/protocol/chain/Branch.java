package granary.protocol.chain;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Consecutive headers, lowest first, with the finalization of the last. Once verified, it proves that all of them are final. */
public record Branch(List<BlockHeader> headers, VoteCertificate finalization) implements Encodable {
    public static final int MAX_HEADERS = 8192;

    public Branch {
        headers = List.copyOf(headers);
        MalformedException.require(
                !headers.isEmpty() && headers.size() <= MAX_HEADERS, "a branch has no headers, or too many");
    }

    /** Returns nothing for a segment that is detached, or too long. */
    public static Optional<Branch> of(ChainSegment segment) {
        List<BlockHeader> headers = Stream.concat(
                        segment.blocks().stream().map(Block::header), segment.bridge().stream())
                .toList();
        return segment.isDetached() || headers.size() > MAX_HEADERS
                ? Optional.empty()
                : Optional.of(new Branch(headers, segment.finalization()));
    }

    public static Branch read(LayoutReader in) {
        return new Branch(in.each(in.u16(), BlockHeader::read), VoteCertificate.read(in));
    }

    public BlockHeader first() {
        return headers.getFirst();
    }

    @Override
    public void write(LayoutWriter out) {
        out.u16(headers.size()).each(headers).put(finalization);
    }
}

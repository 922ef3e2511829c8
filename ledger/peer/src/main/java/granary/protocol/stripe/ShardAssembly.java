package granary.protocol.stripe;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.message.StorageMessage;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Joins the parts of one holder's answer, which may come in any order and more than once. */
final class ShardAssembly {
    private final SortedMap<Integer, Bytes> byOffset = new TreeMap<>();
    private int totalBytes;
    private int heldBytes;

    /** Returns the answer once it is whole. A part of another length of answer begins it again. */
    Optional<byte[]> add(StorageMessage.ShardPart part) {
        if (part.totalBytes() != totalBytes) {
            totalBytes = part.totalBytes();
            heldBytes = 0;
            byOffset.clear();
        }
        if (byOffset.put(part.offset(), part.data()) == null) {
            heldBytes += part.data().length();
        }
        if (heldBytes < totalBytes) {
            return Optional.empty();
        }
        var whole = new LayoutWriter(totalBytes);
        byOffset.values().forEach(data -> whole.raw(data.array()));
        return Optional.of(whole.toArray());
    }
}

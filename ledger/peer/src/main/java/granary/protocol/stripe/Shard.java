package granary.protocol.stripe;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.message.StorageMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a holder sends of a stripe. It sends no manifest only if it lacks one, and the reader has said that it has one. */
public record Shard(@Nullable StripeManifest manifest, Bytes data) implements Encodable {
    public static Shard read(LayoutReader in) {
        return new Shard(in.flag() ? StripeManifest.read(in) : null, Bytes.wrap(in.raw(in.remaining())));
    }

    /** Returns the messages that answer the request with this number. */
    public List<StorageMessage.ShardPart> inParts(long request) {
        byte[] whole = encode();
        var parts = new ArrayList<StorageMessage.ShardPart>();
        for (int offset = 0; offset < whole.length; offset += StorageMessage.ShardPart.MAX_BYTES) {
            byte[] part = Arrays.copyOfRange(
                    whole, offset, Math.min(whole.length, offset + StorageMessage.ShardPart.MAX_BYTES));
            parts.add(new StorageMessage.ShardPart(request, offset, whole.length, Bytes.wrap(part), 0));
        }
        return parts;
    }

    @Override
    public void write(LayoutWriter out) {
        out.flag(manifest != null);
        if (manifest != null) {
            out.put(manifest);
        }
        out.raw(data.array());
    }
}

package granary.execution.ledger.history;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.state.Result;
import java.util.Objects;
import java.util.function.BiConsumer;

/** One block's encoded results, packed into one array, as they are hashed, stored and sent in state sync. */
public record PackedResults(long height, Bytes bytes) {
    /** The body's hash follows the origin and the id. */
    private static final int BODY_HASH_OFFSET = 3 * Long.BYTES;

    public PackedResults {
        MalformedException.require(bytes.length() % Result.BYTES == 0, "the results are cut short");
    }

    public int count() {
        return bytes.length() / Result.BYTES;
    }

    public Result get(int position) {
        int offset = Objects.checkIndex(position, count()) * Result.BYTES;
        return Result.read(new LayoutReader(bytes.array(), offset, Result.BYTES));
    }

    public Hash bodyHash(int position) {
        return Hash.at(bytes.array(), position * Result.BYTES + BODY_HASH_OFFSET);
    }

    public void forEach(BiConsumer<Result, ResultLocation> action) {
        var in = new LayoutReader(bytes.array());
        for (int position = 0; position < count(); position++) {
            action.accept(Result.read(in), new ResultLocation(height, position));
        }
    }
}

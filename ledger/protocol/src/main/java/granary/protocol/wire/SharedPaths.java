package granary.protocol.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.Result;
import java.util.ArrayList;
import java.util.List;

/**
 * Packs a block's proven results for the wire. A member's results lie together, so each path mostly ends as the one before
 * it does. That end is sent only as a count, which makes a result a quarter as long.
 */
final class SharedPaths {
    /** This is above the height of any block's tree, and bounds what one byte can make a reader allocate. */
    private static final int MOST_SHARED = 24;

    private SharedPaths() {}

    static List<ByteString> pack(List<ProvenResult> results) {
        var packed = new ArrayList<ByteString>(results.size());
        List<Hash> before = List.of();
        for (ProvenResult proven : results) {
            List<Hash> siblings = proven.path().siblings();
            int own = siblings.size() - sharedEnd(before, siblings);
            var out = new LayoutWriter(Result.BYTES + Integer.BYTES + 2 + own * Hash.BYTES);
            out.put(proven.result())
                    .i32(proven.position())
                    .u8(siblings.size() - own)
                    .u8(own)
                    .each(siblings.subList(0, own));
            packed.add(UnsafeByteOperations.unsafeWrap(out.toArray()));
            before = siblings;
        }
        return packed;
    }

    static List<ProvenResult> unpack(List<ByteString> fields) {
        var results = new ArrayList<ProvenResult>(fields.size());
        for (ByteString field : fields) {
            List<Hash> before =
                    results.isEmpty() ? List.of() : results.getLast().path().siblings();
            results.add(ProtobufFields.unpack(
                    field, in -> new ProvenResult(Result.read(in), in.i32(), readPath(in, before))));
        }
        return List.copyOf(results);
    }

    private static MerklePath readPath(LayoutReader in, List<Hash> before) {
        int shared = in.u8();
        int own = in.u8();
        MalformedException.require(
                shared <= Math.min(MOST_SHARED, before.size()) && own + shared <= 0xff,
                "a path shares too many hashes");
        var siblings = new Hash[own + shared];
        for (int i = 0; i < siblings.length; i++) {
            siblings[i] = i < own ? Hash.read(in) : before.get(before.size() - siblings.length + i);
        }
        return new MerklePath(List.of(siblings));
    }

    private static int sharedEnd(List<Hash> before, List<Hash> siblings) {
        int most = Math.min(MOST_SHARED, Math.min(before.size(), siblings.size()));
        int shared = 0;
        while (shared < most
                && before.get(before.size() - 1 - shared).equals(siblings.get(siblings.size() - 1 - shared))) {
            shared++;
        }
        return shared;
    }
}

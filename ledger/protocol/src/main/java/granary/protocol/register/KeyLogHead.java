package granary.protocol.register;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.MerkleFrontier;
import org.jspecify.annotations.Nullable;

/** The register's commitment to one of a member's key logs. It is filed when the log gets its first entry. */
public record KeyLogHead(RecordKey.OfKeyLog key, MerkleFrontier frontier) implements RegisterRecord {
    /** Returns the frontier of a log, given what the register holds under its key. */
    public static MerkleFrontier frontierIn(@Nullable RegisterRecord filed) {
        return filed instanceof KeyLogHead head ? head.frontier : MerkleFrontier.EMPTY;
    }

    /** Returns the frontier of a log, given the one leaf that covers its key. */
    public static MerkleFrontier frontierIn(RecordKey.OfKeyLog log, ProvenRecords covering) {
        RegisterRecord record = covering.leaves().getFirst().record();
        return frontierIn(record.key().equals(log) ? record : null);
    }

    static KeyLogHead read(RecordKey.OfKeyLog key, LayoutReader in) {
        return new KeyLogHead(key, MerkleFrontier.read(in));
    }

    /** How many entries the log has. */
    public long size() {
        return frontier.size();
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(key).put(frontier);
    }
}

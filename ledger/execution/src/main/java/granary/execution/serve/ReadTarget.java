package granary.execution.serve;

import granary.execution.ledger.register.Register;
import granary.protocol.message.ClientMessage;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import java.util.function.Function;
import java.util.function.Predicate;

/** The target of a read, which is the leaf that covers a key or a range of leaves. */
record ReadTarget(
        long request, long floorHeight, Function<Register, LeafRange> range, Predicate<ProvenRecords> answeredBy) {
    /** A read is weighed in leaves of about this size. */
    private static final int LEAF_BYTES = 128;

    /** A Merkle path and a seal cost as much as this many leaves, since each step of the path misses the cache. */
    private static final int PATH_WEIGHT = 128;

    static ReadTarget of(ClientMessage.Read read) {
        return new ReadTarget(read.request(), read.floorHeight(), _ -> read.range(), _ -> true);
    }

    /** The leaf that covers the key now may not be the one that did so some blocks ago. */
    static ReadTarget of(ClientMessage.Lookup lookup) {
        return new ReadTarget(
                lookup.request(),
                lookup.floorHeight(),
                register -> LeafRange.of(register.slotCovering(lookup.key())),
                proven -> proven.answers(lookup.key()));
    }

    /** Returns the cost of the read's answer, in leaves. */
    int weight(Register register) {
        return Math.ceilDiv(register.provenBytes(range.apply(register)), LEAF_BYTES) + PATH_WEIGHT;
    }
}

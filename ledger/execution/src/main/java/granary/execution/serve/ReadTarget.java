package granary.execution.serve;

import granary.execution.ledger.register.Register;
import granary.execution.ledger.register.RegisterChange;
import granary.protocol.message.ClientMessage;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.state.Seal;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** The target of a read, which is a range of leaves or those that cover some keys, and who gets the answer. */
sealed interface ReadTarget {
    /** A read is weighed in leaves of about this size. */
    int LEAF_BYTES = 128;

    /** A Merkle path and a seal cost as much as this many leaves, since each step of the path misses the cache. */
    int PATH_WEIGHT = 128;

    /** A proof that waits for its seal, and what it cost in leaves. */
    record Proof(int weight, Consumer<Seal> answer) {}

    static ReadTarget of(ClientMessage.Read read, Consumer<? super ClientMessage.Found> taker) {
        return new Range(read.request(), read.floorHeight(), _ -> read.range(), _ -> true, taker);
    }

    static ReadTarget of(ClientMessage.Lookup lookup, Consumer<? super ClientMessage.Found> taker) {
        return new Range(
                lookup.request(),
                lookup.floorHeight(),
                register -> LeafRange.of(register.slotCovering(lookup.key())),
                proven -> proven.answers(lookup.key()),
                taker);
    }

    long floorHeight();

    /** Returns how many of its member's waiting reads it counts as. */
    int places();

    /** Estimates the cost of the answer, in leaves, at far less than that cost. */
    int weight(Register register);

    /** Proves the target as it was before these changes. It is empty if the leaves that cover a key now did not do so then. */
    Optional<Proof> prove(Register register, List<RegisterChange> latest);

    record Range(
            long request,
            long floorHeight,
            Function<Register, LeafRange> range,
            Predicate<ProvenRecords> answeredBy,
            Consumer<? super ClientMessage.Found> taker)
            implements ReadTarget {
        @Override
        public int places() {
            return 1;
        }

        @Override
        public int weight(Register register) {
            return weight(register, range.apply(register));
        }

        private static int weight(Register register, LeafRange leaves) {
            return Math.ceilDiv(register.provenBytes(leaves), LEAF_BYTES) + PATH_WEIGHT;
        }

        @Override
        public Optional<Proof> prove(Register register, List<RegisterChange> latest) {
            return Optional.of(register.proveBefore(latest, range.apply(register)))
                    .filter(answeredBy)
                    .map(proven -> new Proof(
                            weight(register, proven.range()),
                            seal -> taker.accept(new ClientMessage.Found(request, seal, proven))));
        }
    }

    record Keys(ClientMessage.LeavesRequest request, Consumer<? super ClientMessage.Leaves> taker)
            implements ReadTarget {
        /** This many keys take the memory of one waiting read. */
        private static final int KEYS_PER_PLACE = 16;

        /** Finding a key's leaf, or one of the path's hashes, costs as much as this many leaves of a range. */
        private static final int SCATTERED_WEIGHT = 3;

        @Override
        public long floorHeight() {
            return request.floorHeight();
        }

        @Override
        public int places() {
            return 1 + request.keys().size() / KEYS_PER_PLACE;
        }

        /** A key is taken to need four hashes of the path. */
        @Override
        public int weight(Register register) {
            return 5 * SCATTERED_WEIGHT * request.keys().size() + PATH_WEIGHT;
        }

        @Override
        public Optional<Proof> prove(Register register, List<RegisterChange> latest) {
            return Optional.of(register.proveBefore(latest, request.keys()))
                    .filter(proven -> latest.isEmpty() || proven.answers(request.keys()))
                    .map(proven -> new Proof(
                            SCATTERED_WEIGHT
                                            * (request.keys().size()
                                                    + proven.path().siblings().size())
                                    + PATH_WEIGHT,
                            seal -> taker.accept(new ClientMessage.Leaves(request.request(), seal, proven))));
        }
    }
}

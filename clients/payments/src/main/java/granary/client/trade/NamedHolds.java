package granary.client.trade;

import granary.client.trade.TradeException.Reason;
import granary.protocol.register.RecordKey;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the holds that a body pays out or ends. */
final class NamedHolds {
    private NamedHolds() {}

    /** Returns those that its clearings end, apart from any that it places itself. */
    static List<RecordKey> cleared(TransactionBody body) {
        return body.operations().stream()
                .filter(Operation.Clear.class::isInstance)
                .flatMap(NamedHolds::in)
                .filter(hold -> hold.origin() != body.origin() || !hold.id().equals(body.id()))
                .<RecordKey>map(RecordKey.OfHold::new)
                .distinct()
                .toList();
    }

    /**
     * A hold is named after the body that places it. So a name with an id of the series means the draft's own hold in one body, and in
     * all the others whatever hold another transaction has placed under that id.
     */
    static void requireNoneOfSeries(List<TransactionBody> bodies) {
        TransactionBody first = bodies.getFirst();
        Set<TransactionId> ids = bodies.stream().map(TransactionBody::id).collect(Collectors.toSet());
        if (first.operations().stream()
                .flatMap(NamedHolds::in)
                .anyMatch(hold -> hold.origin() == first.origin() && ids.contains(hold.id()))) {
            throw Reason.MALFORMED.because("a draft with a deadline cannot name a hold that it places itself");
        }
    }

    private static Stream<HoldId> in(Operation operation) {
        return switch (operation) {
            case Operation.PostHold post -> Stream.of(post.hold());
            case Operation.ReleaseHold release -> Stream.of(release.hold());
            case Operation.Clear clear -> clear.positions().stream().flatMap(position -> position.hold().stream());
            default -> Stream.empty();
        };
    }
}

package granary.backoffice.files;

import granary.backoffice.files.TransferCheck.Result;
import granary.backoffice.files.TransferCheck.Unsignable;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * All that the journal said at one moment about a file's payments. Nothing here reads the journal again.
 *
 * @param checked the payments as they were first checked, in the file's order
 * @param unrepeated the same, with a rejection in place of each that an earlier file has paid, or still may
 */
record Precedents(List<Result> checked, List<Result> unrepeated, FileBodies bodies) {
    boolean agreeWith(Precedents earlier) {
        return unrepeated.equals(earlier.unrepeated) && bodies.remembersTheSameAs(earlier.bodies);
    }

    /** Returns the payments as they would be signed or rejected. It may wait for the ledger. */
    List<Result> toPay(FileRouting routing) {
        return IntStream.range(0, checked.size())
                .mapToObj(place -> toPay(place, routing))
                .toList();
    }

    /** A forgotten file's payment keeps its own outcome, whatever later files have done with it. */
    private Result toPay(int place, FileRouting routing) {
        Result asked = checked.get(place);
        Optional<Result> repeat = bodies.asRepeat(place, asked)
                .or(() -> Optional.of(unrepeated.get(place)).filter(result -> !result.equals(asked)));
        if (repeat.isPresent() && !bodies.traces().usedId()) {
            return repeat.get();
        }
        Result routed = routing.route(
                asked instanceof Unsignable unsignable ? unsignable.rejected() : asked, bodies::ranBefore);
        if (bodies.ranBefore(routed)) {
            return routed;
        }
        bodies.requireNotPaidByThisFile(place, asked);
        return repeat.orElse(routed);
    }
}

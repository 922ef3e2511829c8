package granary.backoffice.files;

import granary.backoffice.files.TransferCheck.Result;
import granary.backoffice.files.TransferCheck.Unsignable;
import java.util.List;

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
        return bodies.unlessForgotten(
                checked,
                unrepeated.stream()
                        .map(result -> result instanceof Unsignable unsignable ? unsignable.rejected() : result)
                        .map(routing::route)
                        .toList());
    }
}

/**
 * Judges a run by what its clients sent and got back, and by nothing else.
 *
 * <p>It was written from the promises in {@code docs/promises.md}, without reading the layers or the client, and uses
 * none of their code. So a mistake of theirs, in a threshold or in the rules of a transfer, is not repeated here.
 *
 * <p>It raises no false alarm: where the record leaves room for doubt, as an {@code unknown} transfer does, it accepts
 * whatever a correct ledger could have answered. A receipt names its transfer's place, so no search for an order is
 * needed, and the work is linear but for the sorting.
 */
@NullMarked
package granary.testbed.history;

import org.jspecify.annotations.NullMarked;

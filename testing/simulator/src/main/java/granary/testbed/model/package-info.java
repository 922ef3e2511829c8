/**
 * The rules of the ledger a second time, written from the documents by somebody who had not read the execution layer,
 * except for those of payment keys, whose author had. It is slow and plain, and forgets nothing. The simulator and the history checker both judge by it.
 */
@NullMarked
package granary.testbed.model;

import org.jspecify.annotations.NullMarked;

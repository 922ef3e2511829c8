/**
 * The side load: trades, holds, account changes, reads of the register, feeds and statements, through the same clients as
 * the plain transfers. It opens accounts and assets of its own, so it never changes the verdict on a plain transfer.
 */
@NullMarked
package granary.testbed.bench.side;

import org.jspecify.annotations.NullMarked;

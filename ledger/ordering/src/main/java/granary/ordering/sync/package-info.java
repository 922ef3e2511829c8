/**
 * Exchanging missing certificates and blocks. The {@code BackfillClient} and the {@code BackfillServer} deal with
 * recent views. {@code BlockSync} fetches final blocks for an orderer that is far behind.
 */
@NullMarked
package granary.ordering.sync;

import org.jspecify.annotations.NullMarked;

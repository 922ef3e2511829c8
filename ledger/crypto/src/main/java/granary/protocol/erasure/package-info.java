/**
 * The erasure code that turns a batch into pieces, so that any large enough set of them rebuilds it.
 *
 * <p>The code repairs missing pieces, not wrong ones. Callers check each piece against the batch's root before
 * decoding, and re-encode afterwards to learn whether the disperser coded honestly.
 */
@NullMarked
package granary.protocol.erasure;

import org.jspecify.annotations.NullMarked;

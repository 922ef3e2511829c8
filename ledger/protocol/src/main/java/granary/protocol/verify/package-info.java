/**
 * The verification of every signature, certificate and proof that one party receives from another. Only this package
 * can construct a {@link granary.protocol.verify.Verified}, so code that takes one cannot be handed something
 * unchecked. The verifiers hold no state, and are safe to call from any thread.
 */
@NullMarked
package granary.protocol.verify;

import org.jspecify.annotations.NullMarked;

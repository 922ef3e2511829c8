/** Proofs of Byzantine behaviour, such as equivocation, that anybody can check with the genesis file alone. */
@NullMarked
package granary.protocol.evidence;

import org.jspecify.annotations.NullMarked;

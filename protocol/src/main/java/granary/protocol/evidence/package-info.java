/** Misbehaviour that anybody can check with the genesis file alone. */
@NullMarked
package granary.protocol.evidence;

import org.jspecify.annotations.NullMarked;

/** The blocks that the ordering layer agrees on, and the Simplex votes that prove it did. */
@NullMarked
package granary.protocol.chain;

import org.jspecify.annotations.NullMarked;

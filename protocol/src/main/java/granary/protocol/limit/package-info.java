/** The means by which a node shares out its work among peers that may be greedy. */
@NullMarked
package granary.protocol.limit;

import org.jspecify.annotations.NullMarked;

/** The store and the server for verified evidence of Byzantine behaviour, which nodes of every layer use. */
@NullMarked
package granary.protocol.evidence.store;

import org.jspecify.annotations.NullMarked;

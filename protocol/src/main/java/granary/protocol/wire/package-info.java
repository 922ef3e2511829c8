/** Messages as Protobuf envelopes, one class for each family. What is hashed or signed rides inside in its fixed layout. */
@NullMarked
package granary.protocol.wire;

import org.jspecify.annotations.NullMarked;

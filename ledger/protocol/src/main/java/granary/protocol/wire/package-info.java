/**
 * The wire format: messages as Protobuf envelopes, with one class for each family. What is hashed or signed is embedded
 * in its fixed layout.
 */
@NullMarked
package granary.protocol.wire;

import org.jspecify.annotations.NullMarked;

/**
 * The canonical binary encoding, or fixed layout, of everything that is hashed or signed: big-endian integers, and
 * counts before lists. Each value has exactly one encoding. {@code docs/formats.md} lists the layouts.
 */
@NullMarked
package granary.protocol.codec;

import org.jspecify.annotations.NullMarked;

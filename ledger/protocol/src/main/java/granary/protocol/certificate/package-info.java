/**
 * Batch headers, acknowledgements and availability certificates, which are all that the ordering layer learns of a
 * batch.
 */
@NullMarked
package granary.protocol.certificate;

import org.jspecify.annotations.NullMarked;

/** All that the ordering layer ever learns of a batch: its header, and who promised to keep it. */
@NullMarked
package granary.protocol.certificate;

import org.jspecify.annotations.NullMarked;

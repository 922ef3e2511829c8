/**
 * The behaviours of Byzantine storage nodes and dispersers: withholding, corrupting, miscoding, flooding and hoarding.
 */
@NullMarked
package granary.testbed.byzantine.storage;

import org.jspecify.annotations.NullMarked;

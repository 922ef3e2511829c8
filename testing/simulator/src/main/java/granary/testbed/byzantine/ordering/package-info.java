/**
 * The behaviours of Byzantine orderers: equivocating, censoring, stalling, staying silent and proposing invalid blocks.
 */
@NullMarked
package granary.testbed.byzantine.ordering;

import org.jspecify.annotations.NullMarked;

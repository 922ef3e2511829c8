/**
 * What every Byzantine behaviour is built from: its base class, its access to the key and the network, and ways to
 * forge data.
 */
@NullMarked
package granary.testbed.byzantine.support;

import org.jspecify.annotations.NullMarked;

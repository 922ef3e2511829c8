/**
 * A production node: its configuration file, its JVM's options and its process. Nothing here knows the testbed, which
 * holds the Byzantine nodes.
 */
@NullMarked
package granary.member.node;

import org.jspecify.annotations.NullMarked;

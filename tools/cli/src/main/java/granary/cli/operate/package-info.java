/** The commands that found, start, stop and watch a network and its nodes. */
@NullMarked
package granary.cli.operate;

import org.jspecify.annotations.NullMarked;

/**
 * Demonstrates one grain trade on a running network. Every step is a command that anybody could type, and whatever the
 * demonstration claims is checked against what the ledger has proven.
 */
@NullMarked
package granary.testbed.demo;

import org.jspecify.annotations.NullMarked;

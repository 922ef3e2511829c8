/**
 * The ledger's promises, each checked as it could be broken. A checker believes no machine: it sees only what is sent,
 * what is on the disks, and what clients are told. It knows no layer's disk layout, and imports no layer.
 */
@NullMarked
package granary.testbed.sim.check;

import org.jspecify.annotations.NullMarked;

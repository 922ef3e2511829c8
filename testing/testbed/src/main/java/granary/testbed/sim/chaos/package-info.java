/**
 * Chaos runs, each drawn from a seed. A run begins with a period of faults, in which anything may happen that the
 * ledger claims to survive, and only safety is asked of it. Then as many nodes as each layer can bear stay broken for
 * good, the rest are restored, and every transaction must get its outcome and every sound node become ready.
 */
@NullMarked
package granary.testbed.sim.chaos;

import org.jspecify.annotations.NullMarked;

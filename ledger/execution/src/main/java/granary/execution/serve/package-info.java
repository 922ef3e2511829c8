/**
 * An executor's service to clients: outcomes, absences, and reads of records. Every answer but a signed denial is
 * proven up to a seal. Each member has its own bounds on memory and work, and nothing is prepared for a client that is
 * not reading.
 */
@NullMarked
package granary.execution.serve;

import org.jspecify.annotations.NullMarked;

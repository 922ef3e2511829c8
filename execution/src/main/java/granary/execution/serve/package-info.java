/**
 * What an executor tells clients: outcomes, absences, rows and records. Every answer but a denial hangs from a seal. Each
 * member has its own bounds on memory and work, and nothing is prepared for a client that is not reading.
 */
@NullMarked
package granary.execution.serve;

import org.jspecify.annotations.NullMarked;

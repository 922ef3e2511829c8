/**
 * Decides how a command ends. Once a request has or could have a lasting name, which is an id, a key, a run, a file or a
 * draft, some other try may have paid under that name, or may yet. Every failure then means "unknown". Only an
 * {@link granary.cli.ending.Ending}, made from the ledger's answer about the name, says "refused".
 */
@NullMarked
package granary.cli.ending;

import org.jspecify.annotations.NullMarked;

/**
 * Decides how a command ends. Once a request has or could have a lasting name, which is an id, a key, a run, a file or a
 * draft, some other try may have paid under that name, or may yet. Every failure then means "unknown", though
 * {@link granary.cli.ending.ThisTry} knows what this very try has sent. Only an
 * {@link granary.cli.ending.Ending}, made from the ledger's answer about the name, says "refused".
 */
@NullMarked
package granary.cli.ending;

import org.jspecify.annotations.NullMarked;

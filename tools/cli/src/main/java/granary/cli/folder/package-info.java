/**
 * Connects a command to the ledger that {@code --dir} names, with that folder's keys. No read is answered from below
 * the height that the folder has seen.
 */
@NullMarked
package granary.cli.folder;

import org.jspecify.annotations.NullMarked;

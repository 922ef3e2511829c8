/**
 * The ledger as a command reaches it from {@code --dir}: with that folder's keys, and never below the height that the
 * folder has seen.
 */
@NullMarked
package granary.cli.folder;

import org.jspecify.annotations.NullMarked;

/**
 * Checkpoint files, each of which has a ledger's whole state after one block: the head, the register, and the windows of ids and
 * payment keys. A replay or an audit starts from one in place of genesis.
 *
 * <p>After the head, a file's parts are the answers of state sync, in an order that follows from the head. So each part is
 * verified by those before it, and all executors' files of one height have the same parts. A file proves nothing about its head:
 * whoever takes one from another party must have that vouched for.
 */
@NullMarked
package granary.execution.checkpoint;

import org.jspecify.annotations.NullMarked;

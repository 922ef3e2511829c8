/**
 * The state machine that takes a node or a client from one epoch to the next. It stands between the links and the machine of a
 * layer or a client, which therefore hears from one epoch at a time.
 *
 * <ol>
 *   <li>Everybody keeps a {@link granary.protocol.membership.Directory}, and names its hash in a notice to each peer. Whoever
 *       hears another hash asks for that directory, and takes what is newer in it.
 *   <li>Members submit an amendment to the nodes. With enough signatures it enters the directory, and its newcomers may link.
 *   <li>Each node of the charter puts <i>ready</i> in its notice. A leader that has enough of those proposes the opening block.
 *   <li>Each executor puts its echo of the final block in its notice. Any node with the block and n − f echoes makes the handover.
 *   <li>The directory is synced with the handover in it. Only then are the links sorted anew, and the machine enters the epoch.
 *   <li>A leaver retires once n − f nodes of its layer say that they are complete.
 * </ol>
 *
 * <p>No peer is trusted, since all of a directory proves itself. A directory only grows newer, and nothing acts on one that is
 * not yet synced. In a network that has never changed, no notice is sent and no timer runs.
 */
@NullMarked
package granary.protocol.membership;

import org.jspecify.annotations.NullMarked;

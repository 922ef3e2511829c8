/**
 * The executors' own copy of the chain, and the echo by which they agree on it whatever ordering does.
 *
 * <p>An executor syncs each final block in its {@code BlockLog}, and then echoes it to its peers. A block and its ancestors
 * are <b>confirmed</b> once n − f executors have echoed it, or more than f have attested it. A log only grows, except that it
 * may restart from a confirmed block. Two sets of n − f share an honest executor, so all confirmed blocks lie on one chain.
 *
 * <p>{@code EchoedChain} holds these rules, and {@code LogReader} is the only way by which a block reaches a ledger.
 */
@NullMarked
package granary.execution.chain;

import org.jspecify.annotations.NullMarked;

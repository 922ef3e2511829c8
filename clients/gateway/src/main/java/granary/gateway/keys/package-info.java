/**
 * Maps the gateway's requests to payment keys, so that each has one outcome through any number of gateways.
 *
 * <ul>
 *   <li>An {@code Idempotency-Key} names a chain of payment keys, and almost always only the first is used. A use that
 *       decides nothing passes on to the next link: the refusal of an account number that the gateway chose, or the note
 *       that release 0.4 wrote for a mistake. Like any use, it defeats every attempt that is still in flight under that link.
 *   <li>The first use that does not pass on is the request's, for ever. For a bulk that is a note, and each transfer
 *       then has a key of its own.
 *   <li>Requests of release 0.2 lie under keys of other kinds, which are looked up before a first link is used.
 * </ul>
 */
@NullMarked
package granary.gateway.keys;

import org.jspecify.annotations.NullMarked;

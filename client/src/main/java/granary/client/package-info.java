/**
 * The verifying client. {@link granary.client.GranaryClient} is what applications call, and {@link
 * granary.client.ClientMachine} is its logic, which the simulator runs too.
 *
 * <p>Transactions leave in parcels. Each parcel is submitted to one disperser and watched at one executor, and is taken
 * to more of either only when something is overdue. {@code Oversight} decides when a disperser has failed, and {@code
 * DisperserChoice} where to go then. Sending twice is harmless, because an id runs at most once. What may not run yet waits in
 * {@code Postponed}, and what others send is watched by the {@code Lookout}.
 *
 * <p>The client believes nobody. What a disperser says, and how promptly an executor speaks, only decide whom to ask
 * next. Its invariants:
 *
 * <ul>
 *   <li>Every submission and every read is answered exactly once, by its deadline.
 *   <li>Settled and refused rest on a receipt under a seal that this client verified; expired, on a quorum of signed
 *       absences; invalid, on its own check of the bytes. Everything else is unknown.
 *   <li>A read is proven at or above every height that this client had seen saved or read when the read began.
 *   <li>No peer can make it hold or send without bound.
 * </ul>
 */
@NullMarked
package granary.client;

import org.jspecify.annotations.NullMarked;

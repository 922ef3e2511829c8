/**
 * Rate limits and fair queues for the work that peers can ask of a node. Work is charged after it is done, by what it
 * really cost, and each kind has one rate that the requesting peers share evenly. {@code SECURITY.md} lists which limit
 * covers which message.
 */
@NullMarked
package granary.protocol.limit;

import org.jspecify.annotations.NullMarked;

/**
 * Vectorised curve arithmetic for the batch verification of Ed25519 signatures. Nothing here ever sees a secret, so
 * nothing here runs in constant time, and none of it may be used to sign.
 *
 * <p>Every value is several values side by side, one in each lane of the processor's vectors. From the bottom up:
 * {@link granary.protocol.curve.Field} is the only class that uses the Vector API; {@link granary.protocol.curve.VectorLane}
 * reaches into one lane; {@link granary.protocol.curve.Points} and {@link granary.protocol.curve.PointDecoder} are the
 * group; {@link granary.protocol.curve.WeightedSum} adds up multiples of points, in its thread's {@link granary.protocol.curve.Workspace}; {@link
 * granary.protocol.curve.BatchEquation} is the check.
 *
 * <p>The package needs the Vector API (see {@link granary.protocol.curve.VectorSupport}), and is hundreds of times slower
 * until the optimising compiler has compiled {@code Field}. It checks equations only: which encodings are allowed is
 * the caller's rule.
 */
@NullMarked
package granary.protocol.curve;

import org.jspecify.annotations.NullMarked;

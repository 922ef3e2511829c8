/**
 * A node's HTTP endpoints for its own operator: Prometheus metrics, health and readiness. Everything here runs on a
 * thread of its own, and only when somebody asks. It never waits for the node or its disk without a deadline, and the
 * node never waits for it.
 */
@NullMarked
package granary.runtime.metrics;

import org.jspecify.annotations.NullMarked;

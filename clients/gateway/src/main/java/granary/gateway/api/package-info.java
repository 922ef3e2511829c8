/** The gateway's HTTP routes, which pay, draft and read, and the caches behind them. */
@NullMarked
package granary.gateway.api;

import org.jspecify.annotations.NullMarked;

/** Who a caller is, what it may have done, its share of the gateway, and the log of what it asked. It knows no HTTP. */
@NullMarked
package granary.gateway.access;

import org.jspecify.annotations.NullMarked;

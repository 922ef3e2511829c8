/** The gateway's authentication, authorization, fair shares of places, memory and disk, and access log. Nothing here depends on HTTP. */
@NullMarked
package granary.gateway.access;

import org.jspecify.annotations.NullMarked;

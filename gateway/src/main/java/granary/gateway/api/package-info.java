/** The routes that pay, draft and read. */
@NullMarked
package granary.gateway.api;

import org.jspecify.annotations.NullMarked;

/** The HTTP handling that all routes share: admission control, request parsing and error responses. */
@NullMarked
package granary.gateway.http;

import org.jspecify.annotations.NullMarked;

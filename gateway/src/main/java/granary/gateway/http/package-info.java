/** What every route shares: who is let in, how a request is read, and how an error is told. It knows no route. */
@NullMarked
package granary.gateway.http;

import org.jspecify.annotations.NullMarked;

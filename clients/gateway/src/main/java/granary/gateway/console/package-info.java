/** The read-only routes behind the web console, and the policy under which its pages run. */
@NullMarked
package granary.gateway.console;

import org.jspecify.annotations.NullMarked;

/**
 * The state and the timers of the views near the current one. Nothing here bears on safety, so nothing here is stored.
 */
@NullMarked
package granary.ordering.view;

import org.jspecify.annotations.NullMarked;

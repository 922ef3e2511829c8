/** The rules of time zones, by which days begin: for daily limits, for a payment's date and for a statement. */
@NullMarked
package granary.backoffice.time;

import org.jspecify.annotations.NullMarked;

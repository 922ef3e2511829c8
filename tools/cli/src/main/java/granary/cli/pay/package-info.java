/**
 * The commands that pay a file, and that ask about a payment or cancel it. They read and check the file, sign and report.
 * What makes each payment happen once lies below them, in {@link granary.backoffice.runs} and
 * {@link granary.backoffice.files}.
 */
@NullMarked
package granary.cli.pay;

import org.jspecify.annotations.NullMarked;

package granary.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows a bug which is still open. The test runs, and passes only while it fails for the stated
 * reason, so whoever fixes the bug has to remove the mark. The README lists every marked bug under "Known issues".
 *
 * <p>A control, which shows that the same set-up passes without the bug's trigger, is either a test with no mark or
 * one of the first {@link #controls} cases.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("known-bug")
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
    /** The bug's number, such as {@code B12}. */
    String value();

    /** Text that the message of the failure must contain. Any other failure fails the test as usual. */
    String failsWith();

    /** How many of a parameterized test's first cases are controls, which must pass like any unmarked test. */
    int controls() default 0;
}

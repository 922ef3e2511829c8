package granary.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Asks {@code ./granary test --all} for more or fewer cores than such a class usually gets. Give fewer only to a test
 * that makes no node fail and times nothing. Tests that are marked
 * {@code @Execution(ExecutionMode.CONCURRENT)} then run side by side, one on each core, and the heap grows to match.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.SOURCE)
public @interface Cores {
    int value();
}

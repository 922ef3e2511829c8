package granary.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;

/** Marks a test that {@code ./granary test} leaves out, to stay short. {@code --all} and plain Maven run it. */
@Target({ElementType.TYPE, ElementType.METHOD})
@Retention(RetentionPolicy.RUNTIME)
@Tag("slow")
public @interface Slow {
    /** About how long it takes. The longest tests start first, so give this for any that takes over a minute. */
    int seconds() default 30;
}

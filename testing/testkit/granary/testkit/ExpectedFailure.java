package granary.testkit;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Turns the result of a {@link KnownBug} test around. Failures in its set-up and tear-down methods stay failures. */
public final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        expect(method.getExecutable().getAnnotation(KnownBug.class), test);
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        KnownBug bug = method.getExecutable().getAnnotation(KnownBug.class);
        int caseNumber = Integer.parseInt(context.getUniqueId().replaceFirst(".*#(\\d+)]$", "$1"));
        if (caseNumber <= bug.controls()) {
            test.proceed();
        } else {
            expect(bug, test);
        }
    }

    /** Returns normally only if the test fails for the bug's stated reason. */
    public static void expect(KnownBug bug, Invocation<Void> test) throws Throwable {
        if (bug.failsWith().isBlank()) {
            throw new AssertionError(bug.value() + " states no reason for its failure");
        }
        try {
            test.proceed();
        } catch (AssertionError | Exception failure) {
            if (String.valueOf(failure.getMessage()).contains(bug.failsWith())) {
                return;
            }
            throw failure;
        }
        throw new AssertionError(bug.value() + " no longer shows. If it is fixed, remove the test's mark and the"
                + " README's entry. If not, the test has stopped reaching it.");
    }
}

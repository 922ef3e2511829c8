package granary.architecture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.testkit.ExpectedFailure;
import granary.testkit.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The README's known issues are exactly the bugs whose tests are expected to fail. */
class KnownIssuesTest {
    private static final Path ROOT = Path.of("../..");
    private static final Pattern MARK =
            Pattern.compile("(?m)^ *(?:@KnownBug\\(\\s*value = \"|knownBug\\(\\s*')(B\\d+)");
    private static final Pattern ENTRY = Pattern.compile("(?m)^- \\*\\*(B\\d+)\\.");
    private static final KnownBug EXAMPLE = Example.class.getDeclaredMethods()[0].getAnnotation(KnownBug.class);

    private interface Example {
        @KnownBug(value = "example", failsWith = "paid twice")
        void shows();
    }

    @Test
    void theReadmeListsEveryMarkedBugAndNoOther() throws IOException {
        String readme = Files.readString(ROOT.resolve("README.md"));
        String section = readme.split("\n## Known issues\n")[1].split("\n## ")[0];

        assertThat(numbersIn(section, ENTRY)).containsExactlyElementsOf(markedBugs());
    }

    @Test
    void aMarkedTestPassesWhileItFailsForItsReason() throws Throwable {
        ExpectedFailure.expect(EXAMPLE, () -> {
            throw new AssertionError("the invoice was paid twice");
        });
    }

    @Test
    void aMarkedTestFailsForAnyOtherReason() {
        var other = new AssertionError("the network did not start");

        assertThatThrownBy(() -> ExpectedFailure.expect(EXAMPLE, () -> {
                    throw other;
                }))
                .isSameAs(other);
    }

    @Test
    void aMarkedTestFailsOnceItsBugIsGone() {
        assertThatThrownBy(() -> ExpectedFailure.expect(EXAMPLE, () -> null)).hasMessageContaining("no longer shows");
    }

    private static Set<String> markedBugs() throws IOException {
        var marked = new TreeSet<String>();
        try (Stream<Path> modules = Files.walk(ROOT, 2)) {
            for (Path tests : modules.flatMap(
                            module -> Stream.of(module.resolve("src/test/java"), module.resolve("test")))
                    .filter(Files::isDirectory)
                    .toList()) {
                try (Stream<Path> files = Files.walk(tests)) {
                    for (Path file : files.filter(Files::isRegularFile).toList()) {
                        marked.addAll(numbersIn(Files.readString(file), MARK));
                    }
                }
            }
        }
        return marked;
    }

    private static Set<String> numbersIn(String text, Pattern pattern) {
        var numbers = new TreeSet<String>();
        pattern.matcher(text).results().forEach(match -> numbers.add(match.group(1)));
        return numbers;
    }
}

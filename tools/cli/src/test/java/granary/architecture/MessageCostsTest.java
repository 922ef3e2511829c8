package granary.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.message.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Whoever adds a message must say in {@code SECURITY.md} who may send it, what it can cost, and what limits that. */
class MessageCostsTest {
    private static final String HEADING = "## What a message can cost";
    private static final Pattern NAME = Pattern.compile("`(\\w+)`");
    private static final Pattern FULL_ROW = Pattern.compile("\\| `[^|]+(\\| [^| ][^|]+){3}\\|");

    @Test
    void theTableHasOneFullRowForEveryMessageAndForNothingElse() throws IOException {
        List<String> listed = Files.readAllLines(Path.of("../..", "SECURITY.md")).stream()
                .dropWhile(line -> !line.equals(HEADING))
                .takeWhile(line -> line.equals(HEADING) || !line.startsWith("## "))
                .filter(FULL_ROW.asMatchPredicate())
                .flatMap(row ->
                        NAME.matcher(row.substring(0, row.indexOf('|', 1))).results())
                .map(name -> name.group(1))
                .toList();

        assertThat(listed)
                .containsExactlyInAnyOrderElementsOf(kindsOf(Message.class)
                        .distinct()
                        .map(Class::getSimpleName)
                        .toList());
    }

    private static Stream<Class<?>> kindsOf(Class<?> family) {
        return family.isSealed()
                ? Arrays.stream(family.getPermittedSubclasses()).flatMap(MessageCostsTest::kindsOf)
                : Stream.of(family);
    }
}

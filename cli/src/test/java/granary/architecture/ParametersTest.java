package granary.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Whoever adds or changes a timer, a rate or a bound must say so in {@code docs/parameters.md}. */
class ParametersTest {
    private static final Pattern PACKAGES = Pattern.compile("""
            granary\\.( storage.*
                      | ordering.*
                      | execution(?!\\.ledger|\\.index\\.store).*
                      | client(\\.(peer|submit|outcome|read))?
                      | protocol\\.(dispersal|follow.*) )
            """, Pattern.COMMENTS);

    /** Markers and scales of arithmetic, which tune nothing. */
    private static final Set<String> NOT_PARAMETERS = Set.of("NEVER", "NO_GOAL", "SCALE");

    private static final Pattern ROW = Pattern.compile("(?m)^\\| `(\\w+\\.\\w+)` \\| ([^|]+) \\| [^| ][^|]+\\|$");

    @Test
    void everyConstantHasOneRowWithItsValueAndItsMeaning() throws IOException {
        List<String> documented = ROW.matcher(Files.readString(Path.of("..", "docs", "parameters.md")))
                .results()
                .map(row -> row.group(1) + " = " + row.group(2))
                .toList();
        List<String> declared = Codebase.CLASSES.stream()
                .filter(JavaClass::isTopLevelClass)
                .filter(type -> PACKAGES.matcher(type.getPackageName()).matches())
                .flatMap(type -> Stream.of(type.reflect().getDeclaredFields()))
                .filter(ParametersTest::isParameter)
                .map(field -> field.getDeclaringClass().getSimpleName() + "." + field.getName() + " = " + shown(field))
                .toList();

        assertThat(documented).isNotEmpty().containsExactlyInAnyOrderElementsOf(declared);
    }

    private static boolean isParameter(Field field) {
        return Modifier.isStatic(field.getModifiers())
                && (field.getType() == int.class || field.getType() == long.class)
                && !NOT_PARAMETERS.contains(field.getName());
    }

    private static String shown(Field field) {
        long value = valueOf(field);
        if (!field.getName().contains("BYTES") || value % 1024 != 0) {
            return String.format(Locale.ROOT, "%,d", value);
        }
        return value % (1 << 20) == 0
                ? String.format(Locale.ROOT, "%,d MiB", value >> 20)
                : String.format(Locale.ROOT, "%,d KiB", value >> 10);
    }

    private static long valueOf(Field field) {
        try {
            field.setAccessible(true);
            return field.getLong(null);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }
}

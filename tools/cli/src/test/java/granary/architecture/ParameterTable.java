package granary.architecture;

import static java.util.stream.Collectors.joining;

import com.tngtech.archunit.core.domain.JavaClass;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One table of {@code docs/parameters.md}, made from the constants of some of a module's packages. */
record ParameterTable(String title, String module, String subpackages) {
    /** Markers and scales of arithmetic, which tune nothing. */
    private static final Set<String> NOT_PARAMETERS = Set.of("NEVER", "NO_GOAL", "SCALE");

    String markdown() {
        return "\n## " + title + "\n\n| Class | Constants |\n|---|---|\n"
                + classes().map(this::row).collect(joining());
    }

    Stream<String> constantsWithoutJavadoc() {
        return classes()
                .flatMap(type -> parametersOf(type).stream()
                        .filter(field -> !Pattern.compile("\\*/\\s*[a-z ]+ " + field.getName() + "\\s*=")
                                .matcher(source(type))
                                .find())
                        .map(field -> type.getSimpleName() + "." + field.getName()));
    }

    private Stream<Class<?>> classes() {
        return Codebase.CLASSES.stream()
                .filter(JavaClass::isTopLevelClass)
                .filter(type -> type.getPackageName().matches("granary\\." + module + subpackages))
                .sorted(Comparator.comparing(JavaClass::getName))
                .<Class<?>>map(JavaClass::reflect)
                .filter(type -> !parametersOf(type).isEmpty());
    }

    private String row(Class<?> type) {
        String constants = parametersOf(type).stream()
                .map(field -> "`" + field.getName() + "` " + shown(field))
                .collect(joining("; "));
        return "| [`%s`](../%s) | %s |\n".formatted(type.getSimpleName(), path(type), constants);
    }

    /** Returns the path from the repository's root. */
    private Path path(Class<?> type) {
        String folder = switch (module) {
            case "client" -> "clients/java";
            case "protocol" -> "ledger/peer";
            default -> "ledger/" + module;
        };
        return Path.of(folder, "src/main/java", type.getName().replace('.', '/') + ".java");
    }

    private String source(Class<?> type) {
        try {
            return Files.readString(Path.of("../..").resolve(path(type)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<Field> parametersOf(Class<?> type) {
        return Stream.of(type.getDeclaredFields())
                .filter(field -> Modifier.isStatic(field.getModifiers()))
                .filter(field -> field.getType() == int.class || field.getType() == long.class)
                .filter(field -> !NOT_PARAMETERS.contains(field.getName()))
                .sorted(Comparator.comparing(Field::getName))
                .toList();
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

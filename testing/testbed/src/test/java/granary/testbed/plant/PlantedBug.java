package granary.testbed.plant;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** A file of {@code scripts/planted-bugs}: in one source file, each {@code find} is replaced by its {@code put}. */
record PlantedBug(String name, List<String> lines) {
    static PlantedBug read(Path file) throws IOException {
        return new PlantedBug(file.getFileName().toString().replace(".bug", ""), Files.readAllLines(file));
    }

    /** Each is a class and a method, which should fail once the bug is planted. */
    List<String> tests() {
        return values("test");
    }

    /** Compiles a changed copy of the source into the folder. The source itself is never touched. */
    void plantIn(Path scratch) throws IOException {
        Path original = Path.of("../..", values("file").getFirst());
        String source = Files.readString(original);
        for (int i = 0; i < values("find").size(); i++) {
            source = replaceOnce(source, values("find").get(i), values("put").get(i));
        }
        Path copy = Files.writeString(scratch.resolve(original.getFileName()), source);
        String[] arguments = {"-proc:none", "-parameters", "-nowarn", "-d", scratch.toString(), copy.toString()};
        if (ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments) != 0) {
            throw new IllegalStateException(name + " no longer compiles");
        }
    }

    /** Ignores white space, so that formatting does not make a bug stale. */
    private String replaceOnce(String source, String find, String put) {
        Pattern pattern = Pattern.compile(
                Stream.of(find.split("\\s+")).map(Pattern::quote).collect(Collectors.joining("\\s*")));
        long places = pattern.matcher(source).results().count();
        if (places != 1) {
            throw new IllegalStateException(name + " is stale: '" + find + "' occurs " + places + " times");
        }
        return pattern.matcher(source).replaceFirst(Matcher.quoteReplacement(put));
    }

    private List<String> values(String field) {
        return lines.stream()
                .filter(line -> line.startsWith(field + ":"))
                .map(line -> line.substring(field.length() + 1).strip())
                .toList();
    }
}

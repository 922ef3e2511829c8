package granary.files.settings;

import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.OtherProtocolException;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.tomlj.Toml;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseResult;
import org.tomlj.TomlPosition;

/** Reads a flat TOML file, and reports all its mistakes together, each with its line and its fix. */
public final class TomlSettings {
    private static final int NO_LINE = Integer.MAX_VALUE;

    public record Key(String name, String exampleValue) {
        public String exampleLine() {
            return name + " = " + exampleValue;
        }
    }

    private record Mistake(int line, String words) {}

    private final Path file;
    private final TomlParseResult toml;
    private final List<Mistake> mistakes = new ArrayList<>();

    private TomlSettings(Path file, TomlParseResult toml) {
        this.file = file;
        this.toml = toml;
    }

    /** Syntax errors are thrown at once, since the keys that they swallow would seem to be missing. */
    public static TomlSettings read(Path file, List<Key> known) {
        String text = contents(file);
        var settings = new TomlSettings(file, Toml.parse(text));
        settings.toml.errors().forEach(error -> settings.badSyntax(error, text, known));
        settings.requireNoMistakes();
        settings.toml.keySet().stream()
                .filter(name -> known.stream().noneMatch(key -> key.name().equals(name)))
                .forEach(name -> settings.unknown(name, known));
        return settings;
    }

    /** Reads a required path, relative to the file's folder. */
    public Optional<Path> path(Key key) {
        if (!toml.contains(key.name())) {
            blame(key.name(), "'%s' is missing. Add a line such as: %s".formatted(key.name(), key.exampleLine()));
        }
        return text(key).flatMap(checking(key, this::besideFile));
    }

    public Optional<String> text(Key key) {
        return value(key, String.class, "text in quotes");
    }

    public Optional<Boolean> flag(Key key) {
        return value(key, Boolean.class, "true or false, without quotes");
    }

    /** Wraps a step so that its exception is recorded as a mistake on the key's line. */
    public <A, B> Function<A, Optional<B>> checking(Key key, Function<A, B> step) {
        return value -> {
            try {
                return Optional.of(step.apply(value));
            } catch (OtherProtocolException noMistakeOfTheFile) {
                throw noMistakeOfTheFile;
            } catch (SetupException | MalformedException | InvalidPathException e) {
                blame(key.name(), key.name() + ": " + e.getMessage());
                return Optional.empty();
            }
        };
    }

    public void requireNoMistakes() {
        if (!mistakes.isEmpty()) {
            throw new SetupException(mistakes.stream()
                    .sorted(Comparator.comparingInt(Mistake::line))
                    .map(found ->
                            file + (found.line() == NO_LINE ? "" : ", line " + found.line()) + ": " + found.words())
                    .collect(Collectors.joining("\n")));
        }
    }

    private Path besideFile(String path) {
        MalformedException.require(!path.isBlank(), "the path is empty. Name a file or folder");
        return file.toAbsolutePath().resolveSibling(path);
    }

    private <T> Optional<T> value(Key key, Class<T> type, String typeInWords) {
        Object value = toml.get(key.name());
        if (value != null && !type.isInstance(value)) {
            blame(key.name(), "'%s' must be %s, such as: %s".formatted(key.name(), typeInWords, key.exampleLine()));
        }
        return Optional.ofNullable(value).filter(type::isInstance).map(type::cast);
    }

    private void badSyntax(TomlParseError error, String text, List<Key> known) {
        int line = error.position().line();
        String written = text.lines().skip(line - 1L).findFirst().orElse("").strip();
        Key meant = known.stream()
                .filter(key -> written.startsWith(key.name()))
                .findFirst()
                .orElse(known.getFirst());
        String fix = "Give each setting once, on a line such as: " + meant.exampleLine();
        mistakes.add(new Mistake(line, error.getMessage() + ". " + fix));
    }

    private void unknown(String name, List<Key> known) {
        String names = known.stream().map(Key::name).collect(Collectors.joining(", "));
        blame(
                name,
                toml.isTable(List.of(name))
                        ? "this file has no sections. Remove '%s', and keep only: %s".formatted(name, names)
                        : "there is no setting '%s'. Remove it, or write one of: %s".formatted(name, names));
    }

    private void blame(String name, String words) {
        TomlPosition position = toml.inputPositionOf(List.of(name));
        mistakes.add(new Mistake(position == null ? NO_LINE : position.line(), words));
    }

    private static String contents(Path file) {
        try {
            return Files.readString(file);
        } catch (NoSuchFileException e) {
            throw new SetupException("there is no file " + file + ". deploy/node.toml is an example of one", e);
        } catch (CharacterCodingException e) {
            throw new SetupException(file + " is not text. Save it as UTF-8", e);
        } catch (IOException e) {
            throw new SetupException("cannot read " + file + ": " + e, e);
        }
    }
}

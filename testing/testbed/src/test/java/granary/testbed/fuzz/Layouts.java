package granary.testbed.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ExecutionNode;
import granary.ordering.OrderingNode;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Genesis;
import granary.protocol.port.Disk;
import granary.protocol.rows.ClosedHistory;
import granary.storage.StorageNode;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Every fixed layout, of the network or of a disk. They are found by their static {@code read(Reader)}, so a new one is
 * fuzzed without being listed. Each input is given to all of them.
 */
final class Layouts {
    static final List<Method> READERS = Stream.of(
                    LayoutReader.class,
                    Genesis.class,
                    Disk.class,
                    ClosedHistory.class,
                    StorageNode.class,
                    OrderingNode.class,
                    ExecutionNode.class)
            .flatMap(module -> classesBeside(module).stream())
            .flatMap(type -> Stream.of(type.getDeclaredMethods()))
            .filter(Layouts::readsALayout)
            .sorted(Comparator.comparing(Method::toString))
            .toList();

    static final Target ALL = Target.decoder(
            Layouts::seeds, MalformedException.class, input -> READERS.forEach(reader -> check(reader, input)));

    private Layouts() {}

    /** One value has one spelling, or two transactions or votes that mean the same would hash differently. */
    private static void check(Method reader, byte[] input) {
        var in = new LayoutReader(input);
        try {
            reader.setAccessible(true);
            byte[] again = ((Encodable) reader.invoke(null, in)).encode();
            assertThat(again).as("%s, written again", reader).isEqualTo(Arrays.copyOf(input, in.position()));
        } catch (InvocationTargetException e) {
            if (!(e.getCause() instanceof MalformedException)) {
                throw new AssertionError(reader + " threw", e.getCause());
            }
        } catch (IllegalAccessException | MalformedException e) {
            throw new AssertionError(reader + " read what cannot be written", e);
        }
    }

    private static List<byte[]> seeds() {
        Recording run = Recording.ONE;
        Stream<Bytes> sent = Stream.concat(
                        run.messages.stream(),
                        Stream.of(run.receipt, run.receipt.transaction().body()))
                .flatMap(Layouts::layoutsIn);
        Stream<Bytes> stored = Stream.of(run.ledger.storage(), run.ledger.ordering(), run.ledger.execution())
                .flatMap(layer -> Recoveries.tablesOf(layer.getLast()).stream())
                .map(table -> table.getLast().value());
        return Stream.of(sent, stored, Trades.layouts().map(Bytes::wrap))
                .flatMap(Function.identity())
                .distinct()
                .map(Bytes::array)
                .toList();
    }

    private static Stream<Bytes> layoutsIn(Object value) {
        return switch (value) {
            case Bytes bytes -> Stream.of(bytes);
            case List<?> list -> list.stream().limit(1).flatMap(Layouts::layoutsIn);
            case Record record ->
                Stream.concat(
                        record instanceof Encodable layout ? Stream.of(Bytes.wrap(layout.encode())) : Stream.empty(),
                        Stream.of(record.getClass().getRecordComponents())
                                .flatMap(component -> layoutsIn(valueOf(component, record))));
            case null, default -> Stream.empty();
        };
    }

    private static Object valueOf(RecordComponent component, Record record) {
        try {
            return component.getAccessor().invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static boolean readsALayout(Method method) {
        return Modifier.isStatic(method.getModifiers())
                && !method.isSynthetic()
                && List.of(method.getParameterTypes()).equals(List.of(LayoutReader.class))
                && Encodable.class.isAssignableFrom(method.getReturnType());
    }

    /** A module is a folder or a jar, according to how far the build has gone. */
    private static List<Class<?>> classesBeside(Class<?> type) {
        try {
            Path module = Path.of(
                    type.getProtectionDomain().getCodeSource().getLocation().toURI());
            try (FileSystem jar = Files.isDirectory(module) ? null : FileSystems.newFileSystem(module)) {
                return classesUnder(jar == null ? module : jar.getPath("/"));
            }
        } catch (IOException | URISyntaxException | ClassNotFoundException e) {
            throw new IllegalStateException(e);
        }
    }

    private static List<Class<?>> classesUnder(Path root) throws IOException, ClassNotFoundException {
        var classes = new ArrayList<Class<?>>();
        try (Stream<Path> files = Files.walk(root)) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(".class")).toList()) {
                String name = root.relativize(file)
                        .toString()
                        .replaceFirst("\\.class$", "")
                        .replace('/', '.');
                classes.add(Class.forName(name, false, Layouts.class.getClassLoader()));
            }
        }
        return classes;
    }
}

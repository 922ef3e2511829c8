import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds every module's test classes, and divides those that were asked for into parts. */
final class Catalogue {
    /** Their tests compute, in simulated time, on one thread. Those of any other module have limits in real time. */
    private static final Set<String> SIMULATED =
            Set.of("crypto", "protocol", "peer", "history", "storage", "ordering", "execution", "simulator", "testbed");

    /** Nearly every test of a whole ledger is slow, be it real or simulated. The quick run has only these. */
    private static final Set<String> QUICK_LEDGER_TESTS =
            Set.of("LocalNetworkIT", "WholeLedgerTest", "CheckersTest", "FailOverTest");

    private static final Set<String> SCRIPTS_OF_ALL = Set.of("static", "spec", "typescript", "readme");

    /** When the release is checked too, these run with the archive's Java and jars instead of the checkout's. */
    private static final Set<String> AGAINST_ARCHIVE =
            Set.of("epochs", "members", "InterbankIT", "BankFilesIT", "FollowIT", "HsmKeysIT");

    private static final int NETWORK_CORES = 4;
    private static final int HEAP_GIB = 3;
    private static final int SECONDS_PER_CLASS = 10;

    private static final Pattern ARTIFACT = Pattern.compile("(?m)^  <artifactId>(.*)</artifactId>");
    private static final Pattern MODULE = Pattern.compile("<module>(.*)</module>");
    private static final Pattern SLOW_SECONDS = Pattern.compile("@Slow\\(seconds = (\\d+)\\)");
    private static final Pattern CORES = Pattern.compile("@Cores\\((\\d+)\\)");

    private final Path root;
    private final int cores;
    private final List<String> properties;

    private record TestClass(Path module, String name, String source) {
        String simpleName() {
            return name.substring(name.lastIndexOf('.') + 1);
        }

        String moduleName() {
            return ARTIFACT.matcher(read(module.resolve("pom.xml")))
                    .results()
                    .findFirst()
                    .orElseThrow()
                    .group(1);
        }

        boolean startsProcesses() {
            return name.endsWith("IT");
        }

        boolean runsWholeLedgers() {
            return startsProcesses() || moduleName().equals("testbed");
        }

        Optional<Integer> declared(Pattern annotation) {
            return annotation
                    .matcher(source)
                    .results()
                    .map(found -> Integer.valueOf(found.group(1)))
                    .max(Comparator.naturalOrder());
        }
    }

    Catalogue(Path root, int cores, List<String> properties) {
        this.root = root;
        this.cores = cores;
        this.properties = properties;
    }

    /** With no names and without {@code all}, that is the quick tests. The longest parts come first. */
    List<Part> parts(boolean all, Set<String> names) throws IOException {
        boolean quick = !all && names.isEmpty();
        var unknown = new TreeSet<>(names);
        var parts = new ArrayList<Part>();
        for (Part script : scripts()) {
            if (unknown.remove(script.name()) || all && SCRIPTS_OF_ALL.contains(script.name())) {
                parts.add(script);
            }
        }
        for (Path module : modules()) {
            var shortOnes = new ArrayList<TestClass>();
            for (TestClass test : classesOf(module)) {
                List<String> itsNames = List.of(test.simpleName(), test.moduleName());
                unknown.removeAll(itsNames);
                boolean isWanted = quick
                        ? !test.runsWholeLedgers() || QUICK_LEDGER_TESTS.contains(test.simpleName())
                        : all || itsNames.stream().anyMatch(names::contains);
                boolean runsAlone = test.startsProcesses()
                        || !quick
                                && (test.source().contains("@Slow")
                                        || test.source().contains("@Cores"));
                if (isWanted && runsAlone) {
                    parts.add(junit(test.simpleName(), List.of(test), quick));
                } else if (isWanted) {
                    shortOnes.add(test);
                }
            }
            parts.addAll(batches(shortOnes, quick));
        }
        if (!unknown.isEmpty()) {
            throw new IllegalArgumentException("no test class, module or check is named " + String.join(", ", unknown));
        }
        if (names.contains(Part.RELEASE)) {
            parts.replaceAll(part -> AGAINST_ARCHIVE.contains(part.name()) ? againstArchive(part) : part);
        }
        parts.sort(Comparator.comparingInt(Part::seconds).reversed());
        if (cores <= NETWORK_CORES) {
            // A part that needs the whole machine would wait for the one before it, with the other cores idle.
            parts.sort(Comparator.comparingInt(Part::cores).reversed());
        }
        if (names.contains(Part.RELEASE)) {
            parts.addFirst(script(
                    Part.ARCHIVE, Part.Kind.DOWNLOADING_SCRIPT, NETWORK_CORES, 200, "scripts/check-release install"));
        }
        return parts;
    }

    private Part againstArchive(Part part) {
        Path home = root.resolve("target/release/installed");
        var command = new ArrayList<>(part.command());
        if (part.kind() == Part.Kind.JUNIT) {
            command.set(0, home.resolve("runtime/bin/java").toString());
            int classPath = command.indexOf("-cp") + 1;
            command.set(classPath, home.resolve("lib/*") + ":" + command.get(classPath));
        } else {
            command.addAll(0, List.of("env", "GRANARY_HOME=" + home));
        }
        String rerun = Part.RELEASE + " " + part.rerun();
        return new Part(part.name(), rerun, part.kind(), part.cores(), part.seconds(), part.folder(), command);
    }

    private List<Part> scripts() {
        return List.of(
                script("static", Part.Kind.DOWNLOADING_SCRIPT, 2, 150, "mvn -B --fail-at-end compile spotless:check"),
                script("spec", Part.Kind.SCRIPT, 1, 150, "scripts/check-model"),
                script("typescript", Part.Kind.DOWNLOADING_SCRIPT, NETWORK_CORES, 150, "scripts/check-typescript"),
                script("readme", Part.Kind.DOWNLOADING_SCRIPT, NETWORK_CORES, 200, "scripts/check-readme"),
                script("epochs", Part.Kind.SCRIPT, NETWORK_CORES, 200, "scripts/check-epochs"),
                script("members", Part.Kind.SCRIPT, NETWORK_CORES, 200, "scripts/check-epochs members"),
                script("upgrades", Part.Kind.DOWNLOADING_SCRIPT, NETWORK_CORES, 450, "scripts/check-epochs upgrades"),
                script("next-upgrade", Part.Kind.SCRIPT, NETWORK_CORES, 400, "scripts/check-epochs next-upgrade"),
                script("lint", Part.Kind.SCRIPT, 1, 10, "scripts/lint"),
                script("nemesis", Part.Kind.SCRIPT, NETWORK_CORES, 300, "scripts/check-under-faults"),
                script(Part.RELEASE, Part.Kind.DOWNLOADING_SCRIPT, NETWORK_CORES, 300, "scripts/check-release try"));
    }

    private Part script(String name, Part.Kind kind, int wantedCores, int seconds, String command) {
        String rerun = name.equals(Part.ARCHIVE) ? Part.RELEASE : name;
        return new Part(name, rerun, kind, Math.min(wantedCores, cores), seconds, root, List.of(command.split(" ")));
    }

    /** Each new JVM must warm up, which costs more than most classes do. So fewer cores get fewer, larger batches. */
    private List<Part> batches(List<TestClass> tests, boolean quick) {
        int count = Math.min(tests.size(), Math.ceilDiv(tests.size() * cores, 200));
        return IntStream.range(0, count)
                .mapToObj(batch -> junit(
                        tests.getFirst().moduleName() + "-" + (batch + 1),
                        IntStream.iterate(batch, i -> i < tests.size(), i -> i + count)
                                .mapToObj(tests::get)
                                .toList(),
                        quick))
                .toList();
    }

    private Part junit(String name, List<TestClass> tests, boolean quick) {
        TestClass first = tests.getFirst();
        Path target = first.module().resolve("target/quick");
        Optional<Integer> declaredCores = quick ? Optional.empty() : first.declared(CORES);
        int usualCores = first.startsProcesses() ? NETWORK_CORES : SIMULATED.contains(first.moduleName()) ? 1 : 2;
        int itsCores = Math.min(declaredCores.orElse(usualCores), cores);
        int threads = first.source().contains("ExecutionMode.CONCURRENT") && declaredCores.isPresent() ? itsCores : 1;
        // Nodes start on the tests' class path, and a JVM caches classes only from jars.
        String ownCode = first.startsProcesses() ? first.moduleName() + ".jar" : "classes";

        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + root.resolve("testing/testkit/jvm.options"),
                "-Xmx" + HEAP_GIB * threads + "g",
                "-Dgranary.root=" + root,
                "-Dbasedir=" + first.module(),
                "-cp",
                target.resolve("test-classes") + ":" + target.resolve(ownCode) + ":"
                        + read(target.resolve("tests.classpath"))));
        command.addAll(properties);
        command.addAll(List.of(
                "org.junit.platform.console.ConsoleLauncher",
                "execute",
                "--disable-banner",
                "--disable-ansi-colors",
                "--details=testfeed",
                "--reports-dir=" + TestRun.logs(root).resolve(name),
                "--config=jqwik.database=" + target.resolve("jqwik-" + name),
                "--config=jqwik.reporting.onlyfailures=true",
                "--config=junit.jupiter.execution.parallel.enabled=" + (threads > 1),
                "--config=junit.jupiter.execution.parallel.config.strategy=fixed",
                "--config=junit.jupiter.execution.parallel.config.fixed.parallelism=" + threads,
                "--config=junit.jupiter.execution.parallel.config.fixed.max-pool-size=" + threads));
        if (quick) {
            command.add("--exclude-tag=slow");
        }
        tests.forEach(test -> command.add("--select-class=" + test.name()));

        // A rough guess will do, since it only decides what starts first.
        int guessedSeconds = first.startsProcesses()
                ? 60 + (int) first.source().lines().count() / 3
                : SECONDS_PER_CLASS * tests.size() * (first.runsWholeLedgers() || tests.size() == 1 ? 2 : 1);
        int seconds = quick ? guessedSeconds : first.declared(SLOW_SECONDS).orElse(guessedSeconds);
        String rerun = tests.stream().map(TestClass::simpleName).collect(Collectors.joining(" "));
        return new Part(name, rerun, Part.Kind.JUNIT, itsCores, seconds, first.module(), command);
    }

    private List<Path> modules() {
        return MODULE.matcher(read(root.resolve("pom.xml")))
                .results()
                .map(found -> root.resolve(found.group(1)))
                .toList();
    }

    private static List<TestClass> classesOf(Path module) throws IOException {
        Path sources = module.resolve("src/test/java");
        if (!Files.isDirectory(sources)) {
            return List.of();
        }
        try (Stream<Path> files = Files.walk(sources)) {
            return files.filter(file -> file.toString().matches(".*(Tests?|IT)\\.java"))
                    .sorted()
                    .map(file -> new TestClass(
                            module,
                            sources.relativize(file)
                                    .toString()
                                    .replace(".java", "")
                                    .replace('/', '.'),
                            read(file)))
                    .toList();
        }
    }

    private static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

package granary.member.node;

import granary.execution.index.IndexMode;
import granary.files.settings.HostAndPort;
import granary.files.settings.TomlSettings;
import granary.protocol.genesis.GenesisFile;
import granary.runtime.NodeFiles;
import granary.runtime.SetupException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.tomlj.Toml;

/**
 * A node's configuration, as read from its TOML file.
 *
 * @param listen empty for where {@link HostAndPort#forCallers} says
 * @param metrics where it serves metrics and health checks; empty for the usual place on loopback
 * @param sharedMachine whether other nodes run beside it, so that it should use less memory and compile less
 * @param indexing whether an executor keeps the index behind statements and feeds
 */
public record NodeConfig(
        NodeFiles files,
        Optional<HostAndPort> listen,
        Optional<HostAndPort> metrics,
        boolean sharedMachine,
        IndexMode indexing) {
    private static final TomlSettings.Key GENESIS = new TomlSettings.Key("genesis", "\"genesis.json\"");
    private static final TomlSettings.Key KEY = new TomlSettings.Key("key", "\"node.key\"");
    private static final TomlSettings.Key DATA = new TomlSettings.Key("data", "\"data\"");
    private static final TomlSettings.Key MARK = new TomlSettings.Key("mark", "\"mark\"");
    private static final TomlSettings.Key LISTEN = new TomlSettings.Key("listen", "\"0.0.0.0:7100\"");
    private static final TomlSettings.Key METRICS = new TomlSettings.Key("metrics", "\"127.0.0.1:13100\"");
    private static final TomlSettings.Key SHARED_MACHINE = new TomlSettings.Key("shared_machine", "true");
    private static final TomlSettings.Key INDEX = new TomlSettings.Key("index", "\"keep\"");

    private static final List<TomlSettings.Key> KEYS =
            List.of(GENESIS, KEY, DATA, LISTEN, METRICS, SHARED_MACHINE, INDEX, MARK);

    /** Reads only the paths, and opens none of them, so that it needs no access to the key. */
    public static NodeFiles pathsIn(Path file) {
        var settings = TomlSettings.read(file, KEYS);
        Optional<Path> genesisFile = settings.path(GENESIS);
        Optional<Path> keyFile = settings.path(KEY);
        Optional<Path> dataDir = settings.path(DATA);
        Optional<Path> markDir = settings.text(MARK).flatMap(_ -> settings.path(MARK));
        settings.requireNoMistakes();
        return new NodeFiles(genesisFile.orElseThrow(), keyFile.orElseThrow(), dataDir.orElseThrow(), markDir);
    }

    /** Throws a {@link SetupException} that names every mistake, in the file or in what it points to, by its line. */
    public static NodeConfig read(Path file) {
        var settings = TomlSettings.read(file, KEYS);
        Optional<Path> genesisFile = settings.path(GENESIS);
        Optional<Path> keyFile = settings.path(KEY);
        Optional<Path> dataDir = settings.path(DATA);
        Optional<Path> markDir = settings.text(MARK).flatMap(_ -> settings.path(MARK));
        Optional<HostAndPort> listen = settings.text(LISTEN).flatMap(settings.checking(LISTEN, HostAndPort::parse));
        Optional<HostAndPort> metrics = settings.text(METRICS).flatMap(settings.checking(METRICS, HostAndPort::parse));
        // Gains a smaller heap and less compiling: with 104 nodes on one machine, the optimising compiler fell from 41%
        // of all samples to 0.2 cores in ordering and storage. Off because a node with a machine of its own has room
        // for the full compiler and a larger heap, whose gain was not measured. Turn it on when several nodes share a
        // machine. See journal/one-machine.md.
        boolean sharedMachine = settings.flag(SHARED_MACHINE).orElse(false);
        // The index gains statements and feeds from this executor. Off because it costs 124 bytes a transfer and 11 to
        // 12% more processor time, and only f + 1 executors need it. Turn it on at that many or more, as 'node create'
        // and 'up' do. See journal/index-layout.md.
        IndexMode indexing = settings.text(INDEX)
                .flatMap(settings.checking(INDEX, IndexMode::parse))
                .orElse(IndexMode.OFF);

        var genesis = genesisFile.flatMap(settings.checking(GENESIS, GenesisFile::readAgreed));
        var signer = keyFile.flatMap(settings.checking(KEY, NodeFiles::signer));
        var _ = genesis.flatMap(network -> signer.flatMap(settings.checking(KEY, key -> {
            var files = new NodeFiles(genesisFile.orElseThrow(), keyFile.orElseThrow(), dataDir.orElse(file), markDir);
            return NodeFiles.holderOf(
                    key, files.naming(key, files.directoryOf(network).directory()));
        })));
        var _ = dataDir.flatMap(settings.checking(DATA, NodeConfig::requireFolder));
        settings.requireNoMistakes();
        return new NodeConfig(
                new NodeFiles(genesisFile.orElseThrow(), keyFile.orElseThrow(), dataDir.orElseThrow(), markDir),
                listen,
                metrics,
                sharedMachine,
                indexing);
    }

    /** The paths are written as they are, so relative ones will be taken from the file's folder. */
    public String toToml() {
        return """
                # One node of Granary Ledger. Run it with: granary node run --config THIS_FILE
                # Relative paths start from the folder that holds this file.

                # The genesis file, signed by every member. An executor also needs accounts.bin beside it.
                genesis = "%s"

                # The node's private key, readable by its owner alone. The key says which node this is.
                key = "%s"

                # The node's data. The folder must exist. If it is empty, the node recovers as one that has lost its disk.
                data = "%s"

                # The folder of the vote mark and the directory, if not "mark" beside the key, as on a read-only mount. It must outlast
                # the process, lie outside the data, and never be restored from a backup. Move the mark there before you change this.
                %s

                # Where to listen, if not at the IP address that peers dial, or on every interface if they dial a name.
                %s

                # Where to serve /metrics, /health and /ready, if not on loopback at 6000 above this node's port.
                # Whoever can reach this address can read them: there is no password.
                %s

                # Set to true if other nodes run on this machine: the node then takes less memory and compiles less.
                shared_machine = %s

                # For an executor: "keep" the index that statements and feeds come from, or leave it "off". See docs/statements.md.
                index = "%s"
                """.formatted(
                        Toml.tomlEscape(files.genesisFile().toString()),
                        Toml.tomlEscape(files.keyFile().toString()),
                        Toml.tomlEscape(files.dataDir().toString()),
                        lineFor(MARK, files.markDir().map(folder -> Toml.tomlEscape(folder.toString()))),
                        lineFor(LISTEN, listen),
                        lineFor(METRICS, metrics),
                        sharedMachine,
                        indexing);
    }

    private static String lineFor(TomlSettings.Key key, Optional<?> value) {
        return value.map(chosen -> key.name() + " = \"" + chosen + "\"").orElse("# " + key.exampleLine());
    }

    /** A mistyped path or a disk that is not mounted must not pass for a lost disk, which costs a recovery. */
    private static Path requireFolder(Path dataDir) {
        if (!Files.isDirectory(dataDir)) {
            throw new SetupException("there is no folder " + dataDir
                    + ". Correct the path or mount the disk; or, if the data is really lost, make an empty folder");
        }
        return dataDir;
    }
}

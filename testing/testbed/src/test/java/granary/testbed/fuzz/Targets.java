package granary.testbed.fuzz;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;

/** Everything that is fuzzed, and the entry points that {@code scripts/fuzz} uses. */
public enum Targets {
    FRAMES(Messages.FRAMES),
    WIRE(Messages.WIRE),
    LAYOUTS(Layouts.ALL),
    BATCH(Messages.BATCH),
    RULES(Trades.RULES),
    NAMES(Trades.NAMES),
    GENESIS(TextFiles.GENESIS),
    RECEIPT(TextFiles.RECEIPT),
    EVIDENCE(TextFiles.EVIDENCE),
    KEY(TextFiles.KEY),
    PLAN(TextFiles.PLAN),
    TRACE(TextFiles.TRACE),
    FAULTS(TextFiles.FAULTS),
    MACHINES(Machines.TARGET),
    CHUNKS(Recoveries.CHUNKS),
    DISKS(Recoveries.DISKS);

    private static Target chosen;

    final Target target;

    Targets(Target target) {
        this.target = target;
    }

    /** With no arguments, lists the targets. With a target and a folder, writes the starting inputs there. */
    public static void main(String[] arguments) throws IOException {
        if (arguments.length == 0) {
            List.of(values()).forEach(System.out::println);
            return;
        }
        List<byte[]> inputs = named(arguments[0]).startingInputs();
        for (int i = 0; i < inputs.size(); i++) {
            Files.write(Path.of(arguments[1], "seed-" + i), inputs.get(i));
        }
    }

    public static void fuzzerInitialize(String[] arguments) {
        chosen = named(arguments[0]).target;
    }

    public static void fuzzerTestOneInput(byte[] input) {
        chosen.check().accept(input);
    }

    /** The seeds, and every input that once found a bug: one a line, in hexadecimal, in a file named for the target. */
    List<byte[]> startingInputs() throws IOException {
        var inputs = new ArrayList<>(target.seeds().get());
        try (InputStream kept = Targets.class.getResourceAsStream(this + ".inputs")) {
            if (kept != null) {
                new String(kept.readAllBytes(), StandardCharsets.UTF_8)
                        .lines()
                        .filter(line -> !line.startsWith("#"))
                        .forEach(line -> inputs.add(HexFormat.of().parseHex(line)));
            }
        }
        return inputs;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }

    private static Targets named(String name) {
        return valueOf(name.toUpperCase(Locale.ROOT));
    }
}

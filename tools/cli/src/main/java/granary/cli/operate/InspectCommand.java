package granary.cli.operate;

import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TextTable;
import granary.runtime.SetupException;
import granary.runtime.disk.DiskFailedException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code inspect} command reports what a stopped node's database holds and whether it is damaged. */
@Command(
        name = "inspect",
        description = {
            "Read a stopped node's folder, without changing it.",
            "Tells whose it is, how far it came, what it holds and owes, and whether it is damaged or unreadable (exit code 1)."
        })
public final class InspectCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FOLDER|NODE", description = NodeData.NAMING)
    String target;

    // Saves reading the whole store. The gain was not measured. Off because damage then goes unseen. Turn it on when
    // you want only the summary of a large folder. See journal/bugs/B4-hole-in-the-store.md for what the full reading
    // finds.
    @Option(names = "--quick", description = "Do not read every record to count it and look for damage.")
    boolean quick;

    @Mixin
    CommonOptions common;

    @Override
    public Integer call() {
        NodeData node = NodeData.named(target, common);
        try {
            var found = new DatabaseInspection(node.database(), node.files(), !quick);
            common.print(asJson(found), forPeople(found));
            return found.damage().isEmpty()
                            && found.damagedFiles().isEmpty()
                            && found.unreadable().isEmpty()
                    ? ExitCode.DONE
                    : ExitCode.REFUSED;
        } catch (DiskFailedException e) {
            throw new SetupException(String.valueOf(e.getMessage()), e);
        }
    }

    private static Map<String, @Nullable Object> asJson(DatabaseInspection found) {
        var json = new LinkedHashMap<String, @Nullable Object>(found.facts());
        json.put("tables", found.tables());
        json.put("evidence", found.evidence());
        json.put("set_aside", found.setAside());
        json.put(
                "damage",
                Stream.concat(found.damage().stream(), found.damagedFiles().stream())
                        .toList());
        json.put("unreadable", found.unreadable());
        return json;
    }

    private String forPeople(DatabaseInspection found) {
        var lines = new ArrayList<String>();
        found.facts().forEach((name, value) -> lines.add("  %-24s%s".formatted(name.replace('_', ' '), shown(value))));
        if (!found.tables().isEmpty()) {
            TextTable sizes = new TextTable().row("HOLDS", "RECORDS", "BYTES").setRight(1, 2);
            found.tables()
                    .forEach((name, size) ->
                            sizes.row(name.replace('_', ' '), shown(size.records()), shown(size.bytes())));
            lines.add("\n" + sizes.toString().stripTrailing());
        }
        lines.add(found.evidence().isEmpty() ? "" : "\nIt holds evidence against:");
        found.evidence().forEach(item -> lines.add("  " + item));
        found.setAside()
                .forEach((path, bytes) -> lines.add("Set aside as damaged: %s, %,d bytes".formatted(path, bytes)));
        found.damage().forEach(problem -> lines.add("DAMAGED: " + problem));
        found.damagedFiles().forEach(problem -> lines.add("DAMAGED: " + problem));
        found.unreadable().forEach(problem -> lines.add("UNREADABLE by this release: " + problem));
        if (!found.damage().isEmpty() && found.isSetAside()) {
            lines.add("This copy was set aside, and the node does not run on it.");
        } else if (!found.damage().isEmpty()) {
            lines.add(
                    "Check the disk, delete nothing, and start the node. It will salvage what is sound, and fetch the rest.");
        } else if (!found.unreadable().isEmpty()) {
            lines.add("No checksum has failed, so keep this data. See 'Unreadable data' in docs/operations.md.");
        } else if (!found.damagedFiles().isEmpty()) {
            lines.add(
                    "Check the disk, move away any file that is not this node's, and start the node. It will repair these files from its peers.");
        } else {
            lines.add(quick ? "No damage was met, but few records were read." : "No damage was found.");
        }
        return String.join("\n", lines);
    }

    private static String shown(@Nullable Object value) {
        return value instanceof Long number ? "%,d".formatted(number) : value == null ? "-" : value.toString();
    }
}

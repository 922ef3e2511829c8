package granary.testbed.commands;

import granary.testbed.bench.fault.FaultFile;
import granary.testbed.sim.load.LoadReport;
import granary.testbed.sim.search.AttackSearch;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Keeps each attack of a search as a faults file, beside its report, as soon as its run has ended. */
final class SimSearchOutput {
    private static final int SHOWN = 5;

    private record Kept(Path file, String faults, LoadReport report) {
        double worstMillis() {
            return report.worst().p99Millis();
        }

        String headline() {
            return "%s: worst p99 %.0f ms, of member %d"
                    .formatted(file, worstMillis(), report.worst().member());
        }
    }

    private final Path folder;
    private final List<Kept> measured = new ArrayList<>();
    private final List<String> failed = new ArrayList<>();

    SimSearchOutput(Path folder) {
        this.folder = folder;
    }

    /** Returns a line of progress. */
    String keep(AttackSearch.Outcome outcome) {
        String name = "attack-%04d".formatted(measured.size() + failed.size());
        String faults = FaultFile.format(outcome.faults());
        Path file = write(name + ".csv", faults);
        return switch (outcome) {
            case AttackSearch.Measured(var _, LoadReport report) -> {
                write(name + ".txt", new SimLoadOutput(report).forPeople());
                measured.add(new Kept(file, faults, report));
                yield measured.getLast().headline();
            }
            case AttackSearch.Failed(var _, Throwable cause) -> {
                var stack = new StringWriter();
                cause.printStackTrace(new PrintWriter(stack));
                write(name + ".txt", stack.toString());
                failed.add(file + ": FAILED with " + cause);
                yield failed.getLast();
            }
        };
    }

    boolean anyFailed() {
        return !failed.isEmpty();
    }

    Map<String, Object> json() {
        var json = new LinkedHashMap<String, Object>();
        json.put("runs", measured.size() + failed.size());
        json.put("failures", failed);
        json.put(
                "worst",
                worst().stream()
                        .map(kept -> Map.of(
                                "faults", kept.file().toString(), "report", new SimLoadOutput(kept.report()).json()))
                        .toList());
        return json;
    }

    String forPeople() {
        return worst().stream()
                        .map(kept -> kept.headline() + "\n" + kept.faults().indent(2))
                        .collect(Collectors.joining())
                + failed.stream().map(line -> line + "\n").collect(Collectors.joining())
                + "%d attacks were measured, and %d runs failed.".formatted(measured.size(), failed.size());
    }

    private List<Kept> worst() {
        return measured.stream()
                .sorted(Comparator.comparingDouble(Kept::worstMillis).reversed())
                .limit(SHOWN)
                .toList();
    }

    private Path write(String name, String text) {
        try {
            return Files.writeString(Files.createDirectories(folder).resolve(name), text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

package granary.testbed.bench.fault;

import granary.localnet.NetworkPlan;
import granary.protocol.genesis.Layer;
import granary.testbed.bench.load.CsvInput;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.Tactic;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads a faults file, and checks it against the sizes of the layers. Its lines may come in any order. */
public final class FaultFile {
    private static final List<String> COLUMNS = List.of("at_ms", "action", "target", "duration_ms");
    private static final Pattern LEADER = Pattern.compile("ordering:leader(?:\\+(\\d{1,6}))?");
    private static final Pattern RANGE = Pattern.compile("([a-z]+):(\\d{1,6})(?:-(\\d{1,6}))?");
    private static final Pattern LINK_FAULT =
            Pattern.compile("delay:(?<millis>\\d{1,6})|throttle:(?<megabits>[1-9]\\d{0,5})");

    /** Some thirty years: for ever, yet small enough to count in nanoseconds. */
    private static final long MAX_MILLIS = 1_000_000_000_000L;

    private static final int MAX_VIEWS = 1_000_000;

    private FaultFile() {}

    public static List<PlannedFault> read(Path file, ToIntFunction<Layer> sizeOf) {
        var faults = new ArrayList<PlannedFault>();
        new CsvInput(file, COLUMNS).forEachLine(line -> {
            long at = line.integer("at_ms", 0, MAX_MILLIS);
            FaultTarget target = target(line, sizeOf);
            faults.add(new PlannedFault(at, action(line, target), target, line.integer("duration_ms", 0, MAX_MILLIS)));
        });
        faults.sort(Comparator.comparingLong(PlannedFault::atMillis));
        return List.copyOf(faults);
    }

    /** The text that {@link #read} turns into these faults. */
    public static String format(List<PlannedFault> faults) {
        return faults.stream()
                .map(fault -> fault.atMillis() + "," + fault.action().word() + "," + fault.target() + ","
                        + fault.durationMillis() + "\n")
                .collect(Collectors.joining("", String.join(",", COLUMNS) + "\n", ""));
    }

    private static FaultTarget target(CsvInput.Line line, ToIntFunction<Layer> sizeOf) {
        Matcher leader = LEADER.matcher(line.text("target"));
        if (leader.matches()) {
            int others = leader.group(1) == null ? 0 : Integer.parseInt(leader.group(1));
            int mostOthers = sizeOf.applyAsInt(Layer.ORDERING) - 1;
            if (others > mostOthers) {
                throw line.mustBe("target", "at most " + new FaultTarget.Leader(mostOthers));
            }
            return new FaultTarget.Leader(others);
        }
        Matcher range = RANGE.matcher(line.text("target"));
        String kind = range.matches() ? range.group(1) : "";
        if (kind.equals("member")) {
            return within(NetworkPlan.MEMBERS, line, range, FaultTarget.MemberRange::new);
        }
        if (kind.equals("view")) {
            return within(MAX_VIEWS, line, range, FaultTarget.Views::new);
        }
        TargetRole role = Arrays.stream(TargetRole.values())
                .filter(candidate -> candidate.toString().equals(kind))
                .findFirst()
                .orElseThrow(() -> line.mustBe(
                        "target", "like storage:0-18, execution:3, ordering:leader, disperser:0 or member:31-44"));
        return within(
                sizeOf.applyAsInt(role.layer()),
                line,
                range,
                (first, last) -> new FaultTarget.Range(role, first, last));
    }

    private static FaultTarget within(
            int size, CsvInput.Line line, Matcher range, BiFunction<Integer, Integer, FaultTarget> of) {
        int first = Integer.parseInt(range.group(2));
        int last = range.group(3) == null ? first : Integer.parseInt(range.group(3));
        if (first > last || last >= size) {
            throw line.mustBe("target", "a rising range within " + of.apply(0, size - 1));
        }
        return of.apply(first, last);
    }

    private static FaultAction action(CsvInput.Line line, FaultTarget target) {
        Matcher link = LINK_FAULT.matcher(line.text("action"));
        if (link.matches()) {
            return link.group("millis") != null
                    ? new LinkFault.Delay(Long.parseLong(link.group("millis")))
                    : new LinkFault.RateLimit(Long.parseLong(link.group("megabits")));
        }
        List<FaultAction> possible = switch (target) {
            case FaultTarget.Range range -> actionsOn(range.role());
            case FaultTarget.Leader _, FaultTarget.Views _ -> actionsOn(TargetRole.ORDERING);
            case FaultTarget.MemberRange _ ->
                lies().filter(lying -> Lie.OF_MEMBERS.contains(lying.lie()))
                        .<FaultAction>map(lie -> lie)
                        .toList();
        };
        for (FaultAction action : possible) {
            if (action.word().equals(line.text("action"))) {
                return action;
            }
            if (action instanceof LieFault usual) {
                Optional<Tactic> tactic = Tactic.parse(usual.lie(), usual.word(), line.text("action"));
                if (tactic.isPresent()) {
                    return new LieFault(tactic.get());
                }
            }
        }
        List<String> words = possible.stream().map(FaultAction::word).distinct().toList();
        throw line.mustBe(
                "action", "one of " + String.join(", ", words) + ", delay:MS or throttle:MBIT for that target");
    }

    /** A storage node can tell a disperser's lies and the other way round. Where a name is both, the target decides. */
    private static List<FaultAction> actionsOn(TargetRole role) {
        Stream<LieFault> lies = lies().filter(lie -> lie.role().layer() == role.layer())
                .sorted(Comparator.comparing(lie -> lie.role() != role));
        return Stream.<FaultAction>concat(Arrays.stream(NodeFault.values()), lies)
                .toList();
    }

    private static Stream<LieFault> lies() {
        return Arrays.stream(Lie.values()).map(LieFault::new);
    }
}

package granary.testbed.trial;

import granary.localnet.NetworkPlan;
import granary.protocol.genesis.Layer;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One host of a {@link MultiHostTrial}, with its number of nodes in each layer. A host with no nodes sends load. */
public record TrialHost(String name, String address, Map<Layer, Integer> counts) {
    private static final String HEADER = "name,address,ordering,storage,execution";
    private static final Pattern LINE = Pattern.compile("(\\w[\\w.-]*),([^,]+),(\\d{1,3}),(\\d{1,3}),(\\d{1,3})");

    /** The header may be left out. Blank lines and those that begin with # are skipped. */
    public static List<TrialHost> readAll(Path file) {
        List<String> lines;
        try {
            lines = Files.readAllLines(file);
        } catch (IOException e) {
            throw SetupException.unreadable(file, e);
        }
        var hosts = new LinkedHashMap<String, TrialHost>();
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index).replaceAll("\\s", "");
            if (!line.isEmpty() && !line.startsWith("#") && !line.equals(HEADER)) {
                String place = file + ", line " + (index + 1);
                TrialHost host = parse(line, place);
                if (hosts.put(host.name(), host) != null) {
                    throw new SetupException(place + ": another host is named " + host.name());
                }
            }
        }
        return List.copyOf(hosts.values());
    }

    /** Returns the network size that the hosts' nodes add up to. */
    public static NetworkPlan.Size sizeOf(List<TrialHost> hosts) {
        List<Integer> totals = Stream.of(Layer.values())
                .map(layer -> hosts.stream().mapToInt(host -> host.count(layer)).sum())
                .toList();
        return Stream.of(NetworkPlan.Size.values())
                .filter(size -> Stream.of(Layer.values()).map(size::of).toList().equals(totals))
                .findFirst()
                .orElseThrow(() -> new SetupException(
                        "the hosts have %d/%d/%d ordering, storage and execution nodes; make that 4/4/4 or 31/60/13"
                                .formatted(totals.get(0), totals.get(1), totals.get(2))));
    }

    int count(Layer layer) {
        return counts.getOrDefault(layer, 0);
    }

    private static TrialHost parse(String line, String place) {
        Matcher fields = LINE.matcher(line);
        if (!fields.matches()) {
            throw new SetupException(place + ": expected " + HEADER + ", such as silo,192.0.2.7,2,4,0");
        }
        return new TrialHost(
                fields.group(1),
                fields.group(2),
                Map.of(
                        Layer.ORDERING, Integer.parseInt(fields.group(3)),
                        Layer.STORAGE, Integer.parseInt(fields.group(4)),
                        Layer.EXECUTION, Integer.parseInt(fields.group(5))));
    }
}

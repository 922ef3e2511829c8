package granary.testbed.bench.measure;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * What the processes used in the measured period.
 *
 * @param blocks how many blocks were finalized, and {@code views} how many views passed
 */
public record Usage(double seconds, List<Party> parties, List<Moment> timeline, long blocks, long views) {
    public static final String CLIENT = "client";
    public static final List<String> LAYERS = List.of("ordering", "storage", "execution", CLIENT);

    /** The counter in which a node or a client adds up the sizes of its batches, before coding. */
    public static final String DISPERSED_BYTES = "dispersed_bytes";

    /** One node, or the process of all clients. Its figures are how much each grew. */
    public record Party(
            String name,
            String layer,
            long cpuMillis,
            long maxRssBytes,
            long diskBytes,
            SortedMap<String, Long> figures) {
        public long sentBytes() {
            return figures.getOrDefault("sent_bytes", 0L);
        }
    }

    /** The totals so far, with a place in each list for each of {@link #LAYERS}. */
    public record Moment(double seconds, List<Long> cpuMillis, List<Long> sentBytes, List<Long> maxRssBytes) {}

    /** A stage of a transfer's journey, as the layer that it passes through timed it. */
    public record Stage(String layer, String name, long count, double meanMillis) {}

    /** Of one run as several load machines saw it: the nodes as the first saw them, and all the machines' clients. */
    public static Usage joined(List<Usage> machines) {
        Usage first = machines.getFirst();
        var parties = new ArrayList<>(first.parties());
        parties.removeIf(party -> party.layer().equals(CLIENT));
        for (int machine = 0; machine < machines.size(); machine++) {
            Party own = machines.get(machine).partiesOf(CLIENT).getFirst();
            parties.add(
                    new Party(CLIENT + ":" + machine, CLIENT, own.cpuMillis(), own.maxRssBytes(), 0, own.figures()));
        }
        List<Moment> timeline = first.timeline().stream()
                .map(moment -> joined(
                        machines.stream()
                                .map(usage -> usage.nearest(moment.seconds()))
                                .toList(),
                        moment.seconds()))
                .toList();
        double seconds = machines.stream().mapToDouble(Usage::seconds).max().orElseThrow();
        return new Usage(seconds, parties, timeline, first.blocks(), first.views());
    }

    private static Moment joined(List<Moment> moments, double seconds) {
        return new Moment(
                seconds,
                joined(moments, Moment::cpuMillis, Long::sum),
                joined(moments, Moment::sentBytes, Long::sum),
                joined(moments, Moment::maxRssBytes, Math::max));
    }

    private static List<Long> joined(
            List<Moment> moments, Function<Moment, List<Long>> byLayer, BinaryOperator<Long> join) {
        int place = LAYERS.indexOf(CLIENT);
        var joined = new ArrayList<>(byLayer.apply(moments.getFirst()));
        joined.set(
                place,
                moments.stream()
                        .map(moment -> byLayer.apply(moment).get(place))
                        .reduce(join)
                        .orElseThrow());
        return joined;
    }

    public Moment nearest(double atSeconds) {
        return Collections.min(timeline, Comparator.comparingDouble(moment -> Math.abs(moment.seconds() - atSeconds)));
    }

    public long total(String layer, ToLongFunction<Party> measure) {
        return partiesOf(layer).stream().mapToLong(measure).sum();
    }

    public long largest(String layer, ToLongFunction<Party> measure) {
        return partiesOf(layer).stream().mapToLong(measure).max().orElse(0);
    }

    /** One figure, summed over all parties. */
    public long figure(String name) {
        return parties.stream()
                .mapToLong(party -> party.figures().getOrDefault(name, 0L))
                .sum();
    }

    /** The layer's sums of the figures that start with the prefix, named without it. Those that stayed 0 are left out. */
    public SortedMap<String, Long> figures(String layer, String prefix) {
        var sums = new TreeMap<String, Long>();
        for (Party party : partiesOf(layer)) {
            party.figures().forEach((name, value) -> {
                if (name.startsWith(prefix) && value != 0) {
                    sums.merge(name.substring(prefix.length()), value, Long::sum);
                }
            });
        }
        return sums;
    }

    public List<Stage> stages() {
        return LAYERS.stream().flatMap(layer -> stagesOf(layer).stream()).toList();
    }

    private List<Stage> stagesOf(String layer) {
        SortedMap<String, Long> times = figures(layer, "time.");
        return times.entrySet().stream()
                .filter(figure -> figure.getKey().endsWith(".count"))
                .map(count -> {
                    String name = count.getKey().substring(0, count.getKey().lastIndexOf('.'));
                    double sum = (double) times.getOrDefault(name + ".sum", 0L);
                    return new Stage(layer, name, count.getValue(), sum / count.getValue());
                })
                .toList();
    }

    private List<Party> partiesOf(String layer) {
        return parties.stream().filter(party -> party.layer().equals(layer)).toList();
    }
}

package granary.testbed.bench.load;

import granary.localnet.NetworkPlan;
import granary.runtime.SetupException;
import java.util.List;

/** How many transfers a generated load offers, and when. */
public record LoadShape(double rate, double seconds, List<Burst> bursts, List<Dump> dumps) {
    private static final double MAX_ROWS = 500e6;

    /** For a while, another rate in place of the usual one. Where bursts overlap, the one given last counts. */
    public record Burst(double atSeconds, double seconds, double rate) {
        public static Burst parse(String text) {
            double[] numbers = threeNumbers(text, "--burst takes AT:SECONDS:RATE");
            return new Burst(numbers[0], numbers[1], numbers[2]);
        }

        double endSeconds() {
            return atSeconds + seconds;
        }
    }

    /** One member hands over this many transfers at once, on top of the rest. */
    public record Dump(double atSeconds, int member, int count) {
        public static Dump parse(String text) {
            String usage = "--dump takes AT:MEMBER:COUNT, with a member from 0 to " + (NetworkPlan.MEMBERS - 1);
            double[] numbers = threeNumbers(text, usage);
            if (numbers[1] >= NetworkPlan.MEMBERS || numbers[1] % 1 != 0 || numbers[2] % 1 != 0) {
                throw new SetupException(usage + ", not '" + text + "'");
            }
            return new Dump(numbers[0], (int) numbers[1], (int) numbers[2]);
        }
    }

    public LoadShape {
        bursts = List.copyOf(bursts);
        dumps = List.copyOf(dumps);
        if (!(rate >= 0 && seconds > 0)) {
            throw new SetupException("--rate cannot be negative, and --duration must be above 0");
        }
        if (bursts.stream().anyMatch(burst -> burst.atSeconds() >= seconds)
                || dumps.stream().anyMatch(dump -> dump.atSeconds() >= seconds)) {
            throw new SetupException("a burst or a dump must start before the end of --duration");
        }
        if (!(rowsAtMost(rate, seconds, bursts, dumps) <= MAX_ROWS)) {
            throw new SetupException("a run holds at most 500 million transfers");
        }
    }

    public double rateAt(double atSeconds) {
        return bursts.reversed().stream()
                .filter(burst -> burst.atSeconds() <= atSeconds && atSeconds < burst.endSeconds())
                .findFirst()
                .map(Burst::rate)
                .orElse(rate);
    }

    /** The next moment at which the rate may change or a dump is due, or else the end. */
    public double nextChangeAfter(double atSeconds) {
        double next = seconds;
        for (Burst burst : bursts) {
            next = burst.atSeconds() > atSeconds ? Math.min(next, burst.atSeconds()) : next;
            next = burst.endSeconds() > atSeconds ? Math.min(next, burst.endSeconds()) : next;
        }
        for (Dump dump : dumps) {
            next = dump.atSeconds() > atSeconds ? Math.min(next, dump.atSeconds()) : next;
        }
        return next;
    }

    /** The expected number of rows, or more. */
    double rowsAtMost() {
        return rowsAtMost(rate, seconds, bursts, dumps);
    }

    private static double rowsAtMost(double rate, double seconds, List<Burst> bursts, List<Dump> dumps) {
        return rate * seconds
                + bursts.stream()
                        .mapToDouble(burst -> burst.rate() * Math.min(burst.seconds(), seconds))
                        .sum()
                + dumps.stream().mapToDouble(Dump::count).sum();
    }

    private static double[] threeNumbers(String text, String usage) {
        if (!text.matches("\\d+(\\.\\d+)?(:\\d+(\\.\\d+)?){2}")) {
            throw new SetupException(usage + ", not '" + text + "'");
        }
        return List.of(text.split(":")).stream()
                .mapToDouble(Double::parseDouble)
                .toArray();
    }
}

package granary.testbed.bench.report;

import granary.testbed.bench.fault.ExecutedFault;
import granary.testbed.bench.fault.LieFault;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.bench.measure.LateTransfers;
import granary.testbed.bench.measure.Latencies;
import granary.testbed.bench.measure.ReadRecord;
import granary.testbed.bench.measure.Statistics;
import granary.testbed.bench.measure.Usage;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The measured results of a run. */
public final class Summary {
    /** JSON has no word for infinity. Readers take this number for it, and unlike null it passes no limit. */
    private static final BigDecimal INFINITY = new BigDecimal("1e999");

    private static final int MAX_VIOLATIONS_SHOWN = 10;

    private final RunRecord run;
    private final List<String> violations;
    private final List<String> notJudged;
    private final Usage usage;
    private final Statistics statistics;
    private final Optional<Statistics> trades;
    private final Latencies latencies;
    private final Latencies readLatencies;
    private final Latencies waitToSend;
    private final Statistics.Worst worst;
    private final List<Latencies> byMember;
    private final double longestGapMillis;
    private final LateTransfers late;

    /** How often liars told a lie, and how often others blamed somebody for what that lie does. */
    record LieCount(String name, long told, long caught) {}

    public Summary(RunRecord run, List<String> violations, List<String> notJudged) {
        this.run = run;
        this.violations = List.copyOf(violations);
        this.notJudged = List.copyOf(notJudged);
        RunRecord.Measured measured = run.measured();
        usage = measured.usage();
        Set<Integer> liars = PlannedFault.lyingMembersAmong(
                run.end().faults().stream().map(ExecutedFault::planned).toList());
        statistics = new Statistics(measured.transfers(), measured.loadMicros(), liars);
        latencies = statistics.latencies();
        readLatencies = Latencies.of(measured.reads().stream()
                .filter(read -> !liars.contains(read.member()))
                .mapToLong(ReadRecord::latencyMicros)
                .toArray());
        waitToSend = statistics.waitToSend();
        trades = measured.trades().map(log -> new Statistics(log, measured.loadMicros(), liars));
        worst = Stream.concat(Stream.of(statistics), trades.stream())
                .map(Statistics::worst)
                .max(Comparator.comparingDouble(Statistics.Worst::p99Millis))
                .orElseThrow();
        byMember = statistics.byMember();
        longestGapMillis = statistics.longestGapMillis(measured.endMicros());
        late = statistics.lateWithin(run.genesis().capacity());
    }

    public List<String> violations() {
        return violations;
    }

    public boolean hasBalances() {
        return run.end().balances().isPresent();
    }

    public ObjectNode json() {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        addHeadline(json);
        addTransfers(json);
        trades.ifPresent(measured -> addTrades(json.putObject("lien_trades"), measured));
        addWork(json);
        addFaults(json);
        addProcesses(json);
        if (!run.end().sideLoad().isEmpty()) {
            run.end().sideLoad().forEach(json.putObject("side_load")::put);
        }
        return json;
    }

    public String prettyJson() {
        return json().toPrettyString() + "\n";
    }

    public String forPeople() {
        var lines = new ArrayList<String>();
        lines.add("Saved %,d of %,d transfers, %,.0f a second; %,d unanswered."
                .formatted(
                        statistics.saved(),
                        statistics.offered(),
                        statistics.savedPerSecond(),
                        statistics.unanswered()));
        lines.add("Latency: median %s, p99 %s, worst member's p99 %s, slowest %s. Longest gap %s. Reads: p99 %s."
                .formatted(
                        Units.millis(latencies.p50Millis()),
                        Units.millis(latencies.p99Millis()),
                        Units.millis(worst.p99Millis()),
                        Units.millis(latencies.maxMillis()),
                        Units.millis(longestGapMillis),
                        Units.millis(readLatencies.p99Millis())));
        lines.add(late.forPeople());
        trades.ifPresent(measured -> lines.add("Trades: %,d of %,d settled; median %s, worst member's p99 %s."
                .formatted(
                        measured.outcomes().getOrDefault("settled", 0),
                        measured.offered(),
                        Units.millis(measured.latencies().p50Millis()),
                        Units.millis(measured.worst().p99Millis()))));
        lines.add("Cores: "
                + String.join(
                        ", ",
                        Usage.LAYERS.stream()
                                .map(layer -> "%s %.1f".formatted(layer, cpuSeconds(layer) / usage.seconds()))
                                .toList())
                + ".");
        lies().forEach(lie ->
                lines.add("Lie %s: told %,d, caught %,d.".formatted(lie.name(), lie.told(), lie.caught())));
        SortedMap<String, Long> side = run.end().sideLoad();
        if (!side.isEmpty()) {
            lines.add(
                    "Side load: %,d settled, %,d unknown; %,d reads, %,d statements, %,d entries in feeds, %,d feeds behind."
                            .formatted(Stream.of(
                                            "settled",
                                            "unknown",
                                            "record_reads",
                                            "statements",
                                            "feed_entries",
                                            "feeds_behind")
                                    .map(name -> side.getOrDefault(name, 0L))
                                    .toArray()));
        }
        if (!run.end().notReady().isEmpty()) {
            lines.add("Dead or not ready at the end: " + run.end().notReady());
        }
        notJudged.forEach(skipped -> lines.add("NOT JUDGED: " + skipped));
        lines.add(violations.isEmpty() ? "No violation." : violations.size() + " VIOLATIONS:");
        violations.stream().limit(MAX_VIOLATIONS_SHOWN).forEach(violation -> lines.add("  " + violation));
        return String.join("\n", lines);
    }

    List<String> notJudged() {
        return notJudged;
    }

    RunRecord run() {
        return run;
    }

    Statistics statistics() {
        return statistics;
    }

    Latencies latencies() {
        return latencies;
    }

    Latencies readLatencies() {
        return readLatencies;
    }

    Statistics.Worst worst() {
        return worst;
    }

    List<Latencies> byMember() {
        return byMember;
    }

    double longestGapMillis() {
        return longestGapMillis;
    }

    double cpuSeconds(String layer) {
        return usage.total(layer, Usage.Party::cpuMillis) / 1000.0;
    }

    double cpuSecondsPerMillion() {
        return Usage.LAYERS.stream().mapToDouble(this::cpuSeconds).sum() * 1e6 / Math.max(1, statistics.saved());
    }

    List<Usage.Stage> stages() {
        var stages = new ArrayList<Usage.Stage>();
        stages.add(new Usage.Stage(
                Usage.CLIENT, "waiting_to_send", waitToSend.count(), statistics.meanWaitToSendMillis()));
        stages.add(new Usage.Stage(
                Usage.CLIENT, "signing", waitToSend.count(), run.measured().meanSigningMillis()));
        stages.addAll(usage.stages());
        return stages;
    }

    List<LieCount> lies() {
        Usage whole = run.end().usage();
        return run.end().faults().stream()
                .map(fault -> fault.planned().action())
                .filter(LieFault.class::isInstance)
                .map(action -> ((LieFault) action).lie())
                .distinct()
                .map(lie -> new LieCount(
                        lie.toString(),
                        whole.figure(lie.toldMetric()),
                        lie.caughtMetrics().stream().mapToLong(whole::figure).sum()))
                .toList();
    }

    private void addHeadline(ObjectNode json) {
        json.put("offered", statistics.offered())
                .put("saved", statistics.saved())
                .put("unanswered", statistics.unanswered())
                .put("saved_per_second", number(statistics.savedPerSecond()))
                .put("p50_ms", number(latencies.p50Millis()))
                .put("p99_ms", number(latencies.p99Millis()))
                .put("max_ms", number(latencies.maxMillis()))
                .put("worst_p99_ms", number(worst.p99Millis()))
                .put("longest_gap_ms", number(longestGapMillis))
                .put("late_per_million", number(statistics.latePerMillion()))
                .put("over_5_s", statistics.overFiveSeconds())
                .put("read_p99_ms", number(readLatencies.p99Millis()))
                .put("signatures", run.measured().signatures());
        decimalsByLayer(json.putObject("cpu_seconds"), this::cpuSeconds);
        byLayer(json.putObject("sent_bytes"), layer -> usage.total(layer, Usage.Party::sentBytes));
        byLayer(json.putObject("max_rss_bytes"), layer -> usage.largest(layer, Usage.Party::maxRssBytes));
        json.put("transaction_bytes", ByteTotals.ofTransactions(run.measured().transfers(), run.transactionBytes()))
                .put(
                        "dispersed_bytes",
                        ByteTotals.dispersed(run.end().usage(), run.end().faults()));
        byLayer(json.putObject("disk_bytes"), layer -> run.end().usage().total(layer, Usage.Party::diskBytes));
        json.put("violations", violations.size());
        violations.forEach(json.putArray("violation_details")::add);
        notJudged.forEach(json.putArray("not_judged")::add);
    }

    private void addTransfers(ObjectNode json) {
        json.put("measured_seconds", number(usage.seconds()))
                .put("saved_per_second_during_load", number(statistics.savedPerSecondDuringLoad()))
                .put("p90_ms", number(latencies.p90Millis()))
                .put("p999_ms", number(latencies.p999Millis()))
                .put("wait_to_send_p99_ms", number(waitToSend.p99Millis()))
                .put("worst_member", worst.member())
                .put("worst_from_second", worst.fromSeconds())
                .put("reads", run.measured().reads().size())
                .put(
                        "reads_unanswered",
                        run.measured().reads().stream()
                                .filter(read -> !read.isAnswered())
                                .count())
                .put("read_p50_ms", number(readLatencies.p50Millis()))
                .put("load_machines", run.machines().count())
                .put("clock_skew_ms", number(run.machines().skewMicros() / 1000.0))
                .put("balances_checked", hasBalances());
        json.set("within_reservations", JsonMapper.shared().valueToTree(late.json()));
        statistics.outcomes().forEach(json.putObject("outcomes")::put);
        ArrayNode members = json.putArray("member_p99_ms");
        byMember.forEach(member -> members.add(number(member.p99Millis())));
    }

    private static void addTrades(ObjectNode json, Statistics trades) {
        json.put("offered", trades.offered())
                .put("p50_ms", number(trades.latencies().p50Millis()))
                .put("p99_ms", number(trades.latencies().p99Millis()))
                .put("worst_p99_ms", number(trades.worst().p99Millis()));
        trades.outcomes().forEach(json.putObject("outcomes")::put);
    }

    private void addWork(ObjectNode json) {
        json.put("cpu_seconds_per_million", number(cpuSecondsPerMillion()))
                .put("batches_per_second", number(usage.figure("batches_cut") / usage.seconds()))
                .put("blocks_per_second", number(usage.blocks() / usage.seconds()))
                .put("views_per_second", number(usage.views() / usage.seconds()));
        decimalsByLayer(json.putObject("cores"), layer -> cpuSeconds(layer) / usage.seconds());
        decimalsByLayer(
                json.putObject("max_node_cores"),
                layer -> usage.largest(layer, Usage.Party::cpuMillis) / 1000.0 / usage.seconds());
        decimalsByLayer(
                json.putObject("max_node_sent_bytes_per_second"),
                layer -> usage.largest(layer, Usage.Party::sentBytes) / usage.seconds());
        ObjectNode stages = json.putObject("stages");
        for (Usage.Stage stage : stages()) {
            stages.putObject(stage.layer() + "." + stage.name())
                    .put("count", stage.count())
                    .put("mean_ms", number(stage.meanMillis()));
        }
    }

    private void addFaults(ObjectNode json) {
        json.set("faults", RecordFiles.faults(run.end().faults()));
        ObjectNode lies = json.putObject("lies");
        lies().forEach(lie -> lies.putObject(lie.name()).put("told", lie.told()).put("caught", lie.caught()));
        ArrayNode notReady = json.putArray("not_ready");
        run.end().notReady().forEach(node -> notReady.add(node.toString()));
    }

    private void addProcesses(ObjectNode json) {
        ObjectNode byKind = json.putObject("sent_bytes_by_kind");
        ObjectNode counters = json.putObject("counters");
        for (String layer : Usage.LAYERS) {
            usage.figures(layer, "sent_bytes.").forEach(byKind.putObject(layer)::put);
            var figures = usage.figures(layer, "");
            figures.keySet().removeIf(name -> name.matches("(time\\.|process\\.|sent_bytes).*"));
            figures.forEach(counters.putObject(layer)::put);
        }
        ObjectNode processes = json.putObject("processes");
        for (Usage.Party party : usage.parties()) {
            processes
                    .putObject(party.name())
                    .put("cpu_seconds", number(party.cpuMillis() / 1000.0))
                    .put("sent_bytes", party.sentBytes())
                    .put("max_rss_bytes", party.maxRssBytes());
        }
    }

    private static void byLayer(ObjectNode json, ToLongFunction<String> figure) {
        Usage.LAYERS.forEach(layer -> json.put(layer, figure.applyAsLong(layer)));
    }

    private static void decimalsByLayer(ObjectNode json, ToDoubleFunction<String> figure) {
        Usage.LAYERS.forEach(layer -> json.put(layer, number(figure.applyAsDouble(layer))));
    }

    static BigDecimal number(double value) {
        return Double.isFinite(value) ? BigDecimal.valueOf(value).setScale(3, RoundingMode.HALF_EVEN) : INFINITY;
    }
}

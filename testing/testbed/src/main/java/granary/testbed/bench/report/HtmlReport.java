package granary.testbed.bench.report;

import granary.protocol.genesis.Genesis;
import granary.testbed.bench.fault.ExecutedFault;
import granary.testbed.bench.measure.Latencies;
import granary.testbed.bench.measure.Statistics;
import granary.testbed.bench.measure.Statistics.Step;
import granary.testbed.bench.measure.Usage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One page that needs nothing else: no script, no font and no network. */
public final class HtmlReport {
    private static final int WIDE = 1080;
    private static final int NARROW = 520;
    private static final int MAX_KINDS = 14;

    private final Summary summary;
    private final RunRecord run;
    private final Usage usage;
    private final List<Step> steps;

    public HtmlReport(Summary summary) {
        this.summary = summary;
        run = summary.run();
        usage = run.measured().usage();
        steps = summary.statistics().timeline();
    }

    public String render() throws IOException {
        String body = heading()
                + tiles()
                + violations()
                + wide("Transfers a second", rates())
                + wide("Latency, by when the transfer was due", latencies())
                + faults()
                + card(
                        "CPU by layer, in cores",
                        growth(Usage.Moment::cpuMillis, 1e-3).linear(Units::brief))
                + card(
                        "Bytes sent by layer, a second",
                        growth(Usage.Moment::sentBytes, 1).linear(Units::bytes))
                + wide("Layers", layers())
                + card("Time by stage", stages())
                + card("Bytes by kind of message", kinds())
                + card("Peak memory of the largest process", memory())
                + card("p99 by member", members());
        try (InputStream page = Objects.requireNonNull(HtmlReport.class.getResourceAsStream("page.html"))) {
            return new String(page.readAllBytes(), StandardCharsets.UTF_8).replace("<!-- report -->", body);
        }
    }

    private String heading() {
        Genesis genesis = run.genesis();
        String verdict = summary.violations().isEmpty()
                ? "<p class='verdict good'>No violation"
                        + (summary.notJudged().isEmpty() ? "" : ", but not all was judged") + "</p>"
                : "<p class='verdict bad'>" + summary.violations().size() + " violations</p>";
        return String.format(
                Locale.ROOT,
                "<header><div><h1>Granary Ledger benchmark</h1><p>%d ordering, %d storage and %d execution nodes &middot;"
                        + " %,d accounts &middot; %d-byte transactions &middot; signing: %s &middot; %.1f s</div>%s</header>",
                genesis.ordering().size(),
                genesis.storage().size(),
                genesis.execution().size(),
                run.plan().accounts(),
                run.transactionBytes(),
                run.plan().signing(),
                usage.seconds(),
                verdict);
    }

    private String tiles() {
        Statistics statistics = summary.statistics();
        Latencies all = summary.latencies();
        Statistics.Worst worst = summary.worst();
        return "<div class=tiles>"
                + tile(
                        "Saved a second",
                        Units.brief(statistics.savedPerSecond()),
                        Units.brief(statistics.saved()) + " of " + Units.brief(statistics.offered()))
                + tile("p99", Units.millis(all.p99Millis()), "median " + Units.millis(all.p50Millis()))
                + tile(
                        "Worst p99",
                        Units.millis(worst.p99Millis()),
                        "member " + worst.member() + ", from " + worst.fromSeconds() + " s")
                + tile(
                        "Longest gap",
                        Units.millis(summary.longestGapMillis()),
                        Units.brief(statistics.unanswered()) + " unanswered")
                + tile(
                        "Read p99",
                        Units.millis(summary.readLatencies().p99Millis()),
                        Units.brief(summary.readLatencies().count()) + " reads")
                + tile("CPU", Units.brief(summary.cpuSecondsPerMillion()) + " s", "a million transfers")
                + "</div>";
    }

    private String violations() {
        return listed("Violations", summary.violations()) + listed("Not judged", summary.notJudged());
    }

    private String listed(String title, List<String> items) {
        return items.isEmpty()
                ? ""
                : wide(
                        title,
                        items.stream()
                                .map(item -> "<li>" + Units.escaped(item))
                                .collect(Collectors.joining("", "<ol>", "</ol>")));
    }

    /** The last step is cut short by the run's end, and would look like a collapse. */
    private String rates() {
        List<Step> whole = steps.subList(0, Math.max(1, steps.size() - 1));
        return chart(WIDE)
                .line("offered", "faint", whole, Step::seconds, Step::offeredPerSecond)
                .line("saved", "ordering", whole, Step::seconds, Step::savedPerSecond)
                .linear(Units::brief);
    }

    private String latencies() {
        List<Step> busy =
                steps.stream().filter(step -> step.latencies().count() > 0).toList();
        return chart(WIDE)
                .line(
                        "slowest (a dot at the top: never)",
                        "faint",
                        busy,
                        Step::seconds,
                        step -> step.latencies().maxMillis())
                .line(
                        "p99",
                        "storage",
                        busy,
                        Step::seconds,
                        step -> step.latencies().p99Millis())
                .line(
                        "median",
                        "ordering",
                        busy,
                        Step::seconds,
                        step -> step.latencies().p50Millis())
                .logarithmic(Units::millis);
    }

    private String faults() {
        List<ExecutedFault> faults = run.end().faults();
        if (faults.isEmpty()) {
            return "";
        }
        var table = new HtmlTable("Fault", "Target", "Nodes", "From", "Until");
        for (int index = 0; index < faults.size(); index++) {
            ExecutedFault fault = faults.get(index);
            table.row(
                    "<b class=mark>" + (index + 1) + "</b> "
                            + fault.planned().action().word(),
                    fault.planned().target().toString(),
                    fault.nodes().size() == 1
                            ? fault.nodes().getFirst().toString()
                            : fault.nodes().size() + " nodes",
                    Units.brief(fault.startMicros() / 1e6) + " s",
                    Units.brief(fault.endMicros() / 1e6) + " s");
        }
        var lies = new HtmlTable("Lie", "Told", "Caught");
        summary.lies()
                .forEach(lie ->
                        lies.row(lie.name(), Units.brief((double) lie.told()), Units.brief((double) lie.caught())));
        return wide("Faults", table + (summary.lies().isEmpty() ? "" : lies.toString()));
    }

    /** How fast a total grew from each sample to the next. */
    private TimeChart growth(Function<Usage.Moment, List<Long>> totals, double scale) {
        List<Usage.Moment> moments = usage.timeline();
        List<Integer> ends = IntStream.range(1, moments.size()).boxed().toList();
        TimeChart chart = chart(NARROW);
        for (String layer : Usage.LAYERS) {
            int place = Usage.LAYERS.indexOf(layer);
            chart.line(layer, layer, ends, end -> moments.get(end).seconds(), end -> {
                Usage.Moment before = moments.get(end - 1);
                Usage.Moment after = moments.get(end);
                long grown =
                        totals.apply(after).get(place) - totals.apply(before).get(place);
                return scale * grown / (after.seconds() - before.seconds());
            });
        }
        return chart;
    }

    private String memory() {
        TimeChart chart = chart(NARROW);
        for (String layer : Usage.LAYERS) {
            int place = Usage.LAYERS.indexOf(layer);
            chart.line(
                    layer,
                    layer,
                    usage.timeline(),
                    Usage.Moment::seconds,
                    moment -> moment.maxRssBytes().get(place).doubleValue());
        }
        return chart.linear(Units::bytes);
    }

    private String layers() {
        var table = new HtmlTable(
                "Layer", "CPU seconds", "Cores", "Busiest process", "Sent", "Busiest sender", "Peak memory");
        for (String layer : Usage.LAYERS) {
            table.row(
                    HtmlTable.swatch(layer, layer),
                    Units.brief(summary.cpuSeconds(layer)),
                    Units.brief(summary.cpuSeconds(layer) / usage.seconds()),
                    Units.brief(usage.largest(layer, Usage.Party::cpuMillis) / 1000.0 / usage.seconds()) + " cores",
                    Units.bytes((double) usage.total(layer, Usage.Party::sentBytes)),
                    Units.bytes(usage.largest(layer, Usage.Party::sentBytes) / usage.seconds()) + "/s",
                    Units.bytes((double) usage.largest(layer, Usage.Party::maxRssBytes)));
        }
        return table
                + "<p class=note>%s batches, %s blocks and %s views a second. The members made %s signatures."
                        .formatted(
                                Units.brief(usage.figure("batches_cut") / usage.seconds()),
                                Units.brief(usage.blocks() / usage.seconds()),
                                Units.brief(usage.views() / usage.seconds()),
                                Units.brief((double) run.measured().signatures()));
    }

    private String stages() {
        List<Usage.Stage> stages = summary.stages();
        double longest =
                stages.stream().mapToDouble(Usage.Stage::meanMillis).max().orElse(0);
        var table = new HtmlTable("Stage", "Mean", "", "Times");
        stages.forEach(stage -> table.row(
                HtmlTable.swatch(stage.layer(), stage.name().replace('_', ' ')),
                Units.millis(stage.meanMillis()),
                HtmlTable.bar(stage.layer(), stage.meanMillis(), longest),
                Units.brief((double) stage.count())));
        return table + "<p class=note>As each layer timed them. Stages overlap, so they do not add up.";
    }

    private String kinds() {
        record Kind(String layer, String name, double bytes) {}
        List<Kind> kinds = Usage.LAYERS.stream()
                .flatMap(layer -> usage.figures(layer, "sent_bytes.").entrySet().stream()
                        .map(kind ->
                                new Kind(layer, kind.getKey(), kind.getValue().doubleValue())))
                .sorted(Comparator.comparingDouble(Kind::bytes).reversed())
                .limit(MAX_KINDS)
                .toList();
        var table = new HtmlTable("Message", "A second", "");
        kinds.forEach(kind -> table.row(
                HtmlTable.swatch(kind.layer(), kind.name()),
                Units.bytes(kind.bytes() / usage.seconds()),
                HtmlTable.bar(kind.layer(), kind.bytes(), kinds.getFirst().bytes())));
        return table.toString();
    }

    private String members() {
        List<Latencies> members = summary.byMember();
        double slowest =
                members.stream().mapToDouble(Latencies::p99Millis).max().orElse(0);
        var html = new StringBuilder("<div class=columns>");
        for (int member = 0; member < members.size(); member++) {
            double p99 = members.get(member).p99Millis();
            html.append(String.format(
                    Locale.ROOT,
                    "<b style='height:%.1f%%' title='member %d: %s'></b>",
                    p99 >= slowest ? 100 : 100 * p99 / slowest,
                    member,
                    Units.millis(p99)));
        }
        return html + "</div><p class=note>Members 0 to " + (members.size() - 1)
                + ", over the whole run. The tallest is " + Units.millis(slowest) + ".";
    }

    private TimeChart chart(int width) {
        return new TimeChart(width, usage.seconds(), run.end().faults());
    }

    private static String tile(String title, String figure, String note) {
        return "<div><h2>" + title + "</h2><strong>" + figure + "</strong><p>" + note + "</div>";
    }

    private static String card(String title, String content) {
        return "<section><h2>" + title + "</h2>" + content + "</section>\n";
    }

    private static String wide(String title, String content) {
        return "<section class=wide><h2>" + title + "</h2>" + content + "</section>\n";
    }
}

package granary.testbed.bench.report;

import granary.localnet.NetworkPlan;
import granary.protocol.genesis.Layer;
import granary.protocol.transaction.Operation;
import granary.runtime.SetupException;
import granary.testbed.bench.fault.ExecutedFault;
import granary.testbed.bench.measure.Latencies;
import granary.testbed.bench.measure.ReadRecord;
import granary.testbed.bench.measure.SignedRoots;
import granary.testbed.bench.measure.Statistics;
import granary.testbed.bench.measure.TransferLog;
import granary.testbed.bench.measure.Usage;
import granary.testbed.bench.side.SideLog;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Writes what the members sent and got back, into the files that are the history checker's only input. */
public final class RecordFiles {
    public static final String SUMMARY = "summary.json";
    public static final String REPORT = "report.html";

    private static final String TIMELINE = "timeline.csv";
    private static final String TRANSFERS = "transfers.csv";
    private static final String READS = "reads.csv";
    private static final String ROOTS = "roots.csv";
    private static final String BALANCES = "balances.csv";
    private static final String START_BALANCES = "start-balances.csv";
    private static final String REGISTER = "register.csv";
    private static final String START_REGISTER = "start-register.csv";
    private static final String RUN = "run.json";

    private static final List<String> ALL = List.of(
            TRANSFERS,
            READS,
            ROOTS,
            BALANCES,
            START_BALANCES,
            REGISTER,
            START_REGISTER,
            RUN,
            SUMMARY,
            REPORT,
            TIMELINE);

    /** A long table is formatted on all cores, so many rows at a time. */
    private static final int ROWS_PER_PART = 16_384;

    private RecordFiles() {}

    public static void write(RunRecord run, Path out) throws IOException {
        TransferLog log = run.measured().transfers();
        table(
                out.resolve(TRANSFERS),
                "id,from,to,amount,due_us,sent_us,saved_us,outcome,height,position",
                log.rows(),
                row -> transfer(log, row));
        List<ReadRecord> reads = run.measured().reads();
        table(
                out.resolve(READS),
                "member,account,sent_us,done_us,height,balance",
                reads.size(),
                row -> read(reads.get(row)));
        List<SignedRoots.Root> roots = run.end().roots();
        table(out.resolve(ROOTS), "node,height,state_root", roots.size(), row -> root(roots.get(row)));
        balances(
                out.resolve(BALANCES),
                run.end().balances().map(RunRecord.Balances::byAccount).orElse(new long[0]));
        register(
                out.resolve(REGISTER),
                run.end().balances().map(RunRecord.Balances::register).orElse(List.of()));
        if (run.start().balances().isPresent()) {
            balances(out.resolve(START_BALANCES), run.start().balances().get().byAccount());
            register(out.resolve(START_REGISTER), run.start().balances().get().register());
        }
        Files.writeString(out.resolve(RUN), setting(run).toPrettyString() + "\n");
    }

    public static void write(Summary summary, Path out) throws IOException {
        Files.writeString(out.resolve(SUMMARY), summary.prettyJson());
        Files.writeString(out.resolve(REPORT), new HtmlReport(summary).render());
        List<Statistics.Step> steps = summary.statistics().timeline();
        Usage usage = summary.run().measured().usage();
        table(
                out.resolve(TIMELINE),
                "second,offered_per_second,saved_per_second,p50_ms,p99_ms,max_ms,"
                        + Usage.LAYERS.stream()
                                .map(layer -> layer + "_max_rss_bytes")
                                .collect(Collectors.joining(",")),
                steps.size(),
                row -> step(steps.get(row), usage));
    }

    /** An earlier run's files must not pass for this one's if it fails. */
    public static void clear(Path out) {
        try {
            Files.createDirectories(out);
            for (String name :
                    Stream.concat(ALL.stream(), SideLog.FILES.stream()).toList()) {
                Files.deleteIfExists(out.resolve(name));
            }
        } catch (IOException e) {
            throw new SetupException("cannot write to the folder " + out, e);
        }
        if (!Files.isWritable(out)) {
            throw new SetupException("cannot write to the folder " + out);
        }
    }

    static ArrayNode faults(List<ExecutedFault> faults) {
        ArrayNode list = JsonNodeFactory.instance.arrayNode();
        for (ExecutedFault fault : faults) {
            ObjectNode entry = list.addObject()
                    .put("action", fault.planned().action().word())
                    .put("target", fault.planned().target().toString())
                    .put("planned_us", fault.planned().atMillis() * 1000)
                    .put("start_us", fault.startMicros())
                    .put("struck_us", fault.struckMicros())
                    .put("released_us", fault.releasedMicros())
                    .put("end_us", fault.endMicros());
            ArrayNode nodes = entry.putArray("nodes");
            fault.nodes().forEach(node -> nodes.add(node.toString()));
        }
        return list;
    }

    private static ObjectNode setting(RunRecord run) {
        Optional<RunRecord.Balances> balances = run.end().balances();
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("network", run.genesis().network().toString())
                .put("accounts", run.plan().accounts())
                .put("members", NetworkPlan.MEMBERS)
                .put("opening_balance", run.plan().openingBalance())
                .put("start_balances", run.start().balances().isPresent() ? START_BALANCES : null)
                .put("start_height", run.start().height())
                .put("balances_height", balances.map(RunRecord.Balances::height).orElse(null))
                .put(
                        "balances_state_root",
                        balances.map(all -> all.sealed().stateRoot().toString()).orElse(null))
                .put(
                        "balances_time_ms",
                        balances.map(all -> all.sealed().timeMillis()).orElse(null))
                .put("id_window_ms", run.genesis().timing().idWindowMillis())
                .put("signing", run.plan().signing().toString())
                .put("transaction_bytes", run.transactionBytes())
                .put("load_machines", run.machines().count())
                .put("clock_skew_us", run.machines().skewMicros())
                .put("end_us", run.measured().endMicros());
        ObjectNode committees = json.putObject("committees");
        for (Layer layer : Layer.values()) {
            committees.put(layer.toString(), run.genesis().committee(layer).size());
        }
        return json.set("faults", faults(run.end().faults()));
    }

    private static String transfer(TransferLog log, int row) {
        Operation.Transfer transfer = log.load().transfer(row);
        String place = log.isSaved(row) ? log.height(row) + "," + log.position(row) : ",";
        return log.load().id(row) + "," + transfer.from() + "," + transfer.to() + "," + transfer.amount() + ","
                + log.dueMicros(row) + "," + time(log.sentMicros(row)) + "," + time(log.savedMicros(row)) + ","
                + log.outcome(row) + "," + place;
    }

    private static String read(ReadRecord read) {
        String answer = read.isAnswered() ? read.doneMicros() + "," + read.height() + "," + read.balance() : ",,";
        return read.member() + "," + read.account() + "," + read.sentMicros() + "," + answer;
    }

    private static String root(SignedRoots.Root root) {
        return root.node() + "," + root.height() + "," + root.stateRoot();
    }

    private static void balances(Path file, long[] byAccount) throws IOException {
        table(file, "account,balance", byAccount.length, row -> row + "," + byAccount[row]);
    }

    private static void register(Path file, List<RunRecord.Filing> records) throws IOException {
        table(
                file,
                "record,bench_key",
                records.size(),
                row -> records.get(row).record() + "," + records.get(row).benchKey());
    }

    private static String step(Statistics.Step step, Usage usage) {
        Latencies latencies = step.latencies();
        Stream<BigDecimal> figures = Stream.of(
                        step.seconds(),
                        step.offeredPerSecond(),
                        step.savedPerSecond(),
                        latencies.p50Millis(),
                        latencies.p99Millis(),
                        latencies.maxMillis())
                .map(Summary::number);
        return Stream.concat(figures, usage.nearest(step.seconds()).maxRssBytes().stream())
                .map(Object::toString)
                .collect(Collectors.joining(","));
    }

    private static String time(long micros) {
        return micros == TransferLog.NEVER ? "" : Long.toString(micros);
    }

    private static void table(Path file, String header, int rows, IntFunction<String> line) throws IOException {
        try (OutputStream out = Files.newOutputStream(file)) {
            out.write((header + "\n").getBytes(StandardCharsets.UTF_8));
            Iterator<byte[]> parts = IntStream.range(0, Math.ceilDiv(rows, ROWS_PER_PART))
                    .mapToObj(part -> part * ROWS_PER_PART)
                    .gather(Gatherers.mapConcurrent(
                            Runtime.getRuntime().availableProcessors(),
                            first -> lines(first, Math.min(rows, first + ROWS_PER_PART), line)))
                    .iterator();
            while (parts.hasNext()) {
                out.write(parts.next());
            }
        }
    }

    private static byte[] lines(int first, int end, IntFunction<String> line) {
        var text = new StringBuilder();
        IntStream.range(first, end).forEach(row -> text.append(line.apply(row)).append('\n'));
        return text.toString().getBytes(StandardCharsets.UTF_8);
    }
}

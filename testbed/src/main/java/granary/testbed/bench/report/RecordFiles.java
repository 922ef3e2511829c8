package granary.testbed.bench.report;

import granary.client.Reading;
import granary.protocol.genesis.Layer;
import granary.protocol.state.Account;
import granary.protocol.transaction.Operation;
import granary.testbed.bench.fault.ExecutedFault;
import granary.testbed.bench.measure.ReadRecord;
import granary.testbed.bench.measure.SignedRoots;
import granary.testbed.bench.measure.TransferLog;
import granary.testbed.local.NetworkPlan;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Writes what the members sent and got back, in the files from which alone the history is judged. */
public final class RecordFiles {
    public static final String SUMMARY = "summary.json";
    public static final String REPORT = "report.html";

    private static final String TRANSFERS = "transfers.csv";
    private static final String READS = "reads.csv";
    private static final String ROOTS = "roots.csv";
    private static final String BALANCES = "balances.csv";
    private static final String START_BALANCES = "start-balances.csv";
    private static final String RUN = "run.json";

    public static final List<String> ALL =
            List.of(TRANSFERS, READS, ROOTS, BALANCES, START_BALANCES, RUN, SUMMARY, REPORT);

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
        List<Account> accounts = run.end().balances().map(Reading::accounts).orElse(List.of());
        table(out.resolve(BALANCES), "account,balance", accounts.size(), row -> balance(accounts.get(row)));
        if (run.start().balances().isPresent()) {
            long[] balances = run.start().balances().get();
            table(out.resolve(START_BALANCES), "account,balance", balances.length, row -> row + "," + balances[row]);
        }
        Files.writeString(out.resolve(RUN), setting(run).toPrettyString() + "\n");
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
        Optional<Reading> balances = run.end().balances();
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("network", run.genesis().network().toString())
                .put("accounts", run.plan().accounts())
                .put("members", NetworkPlan.MEMBERS)
                .put("opening_balance", run.plan().openingBalance())
                .put("start_balances", run.start().balances().isPresent() ? START_BALANCES : null)
                .put("start_height", run.start().height())
                .put("balances_height", balances.map(Reading::height).orElse(null))
                .put(
                        "balances_state_root",
                        balances.map(all -> all.seal().attestation().stateRoot().toString())
                                .orElse(null))
                .put("id_window_ms", run.genesis().timing().idWindowMillis())
                .put("signing", run.plan().signing().toString())
                .put("transaction_bytes", run.transactionBytes())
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

    private static String balance(Account account) {
        return account.number() + "," + account.balance();
    }

    private static String time(long micros) {
        return micros == TransferLog.NEVER ? "" : Long.toString(micros);
    }

    private static void table(Path file, String header, int rows, IntFunction<String> line) throws IOException {
        try (Writer out = Files.newBufferedWriter(file)) {
            out.append(header).append('\n');
            for (int row = 0; row < rows; row++) {
                out.append(line.apply(row)).append('\n');
            }
        }
    }
}

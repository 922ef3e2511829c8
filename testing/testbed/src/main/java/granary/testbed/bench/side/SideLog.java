package granary.testbed.bench.side;

import granary.protocol.codec.Encodable;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Entry;
import granary.protocol.statement.AccountStatement;
import granary.protocol.transaction.TransactionBody;
import granary.testbed.model.ModelBlockTime;
import granary.testbed.model.ModelParameters;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.node.JsonNodeFactory;

/** Writes down each answer as it comes, since feeds are too long to keep. Layouts are in hex, as the formats define them. */
public final class SideLog implements AutoCloseable {
    private static final String SETTING = "side-load.json";
    private static final String TRADES = "trades.csv";
    private static final String RECORDS = "record-reads.csv";
    private static final String FEEDS = "feeds.csv";
    private static final String STATEMENTS = "statements.csv";
    public static final List<String> FILES = List.of(SETTING, TRADES, RECORDS, FEEDS, STATEMENTS);

    private final Map<String, BufferedWriter> files = new HashMap<>();
    private final SortedMap<String, Long> tally = new TreeMap<>();

    /** Who asked, and when by the run's clock. */
    public record Call(int member, long sentMicros, long doneMicros) {}

    /** Where a receipt says that a body ran. That is a rival's place if a conflict was learnt after the window. */
    public record Place(ModelBlockTime block, int position, boolean isOwn) {}

    public SideLog(Path folder, ModelParameters charter, int followedMembers, long startMillis) throws IOException {
        var setting = JsonNodeFactory.instance
                .objectNode()
                .put("start_time_ms", startMillis)
                .put("founders", charter.founders())
                .put("protocol_version", charter.version())
                .put("id_skew_ms", charter.idSkewMillis())
                .put("followed_members", followedMembers);
        var keys = setting.putArray("member_keys");
        charter.memberKeys().forEach(key -> keys.add(hex(key)));
        var limits = setting.putArray("limits");
        charter.limits()
                .forEach(own ->
                        limits.addObject().put("accounts", own.accounts()).put("holds", own.holds()));
        Files.writeString(folder.resolve(SETTING), setting.toPrettyString() + "\n");
        open(folder, TRADES, "outcome,position,own_place,body");
        open(folder, RECORDS, "key,record");
        open(folder, FEEDS, "cursor,total,entries");
        open(folder, STATEMENTS, "account,from_ms,to_ms,opening,opening_held,closing,closing_held,entries");
    }

    public void trade(Call call, TransactionBody body, String outcome, Optional<Place> place) {
        line(
                TRADES,
                call,
                place.map(Place::block),
                outcome,
                place.map(found -> found.position() + "," + found.isOwn()).orElse(","),
                hex(body));
    }

    public void record(Call call, ModelBlockTime seal, RecordKey key, Optional<? extends RegisterRecord> record) {
        line(
                RECORDS,
                call,
                Optional.of(seal),
                hex(key),
                record.map(SideLog::hex).orElse(""));
    }

    public void page(Call call, ModelBlockTime seal, long cursor, long total, List<Entry> entries) {
        line(FEEDS, call, Optional.of(seal), cursor, total, hex(entries));
    }

    /** The period is the one that was asked for. */
    public void statement(
            Call call,
            ModelBlockTime seal,
            long account,
            long fromMillis,
            long toMillis,
            AccountStatement.Position opening,
            AccountStatement.Position closing,
            List<Entry> entries) {
        line(
                STATEMENTS,
                call,
                Optional.of(seal),
                account,
                fromMillis,
                toMillis,
                opening.balance(),
                opening.held(),
                closing.balance(),
                closing.held(),
                hex(entries));
    }

    synchronized void count(String what, long times) {
        tally.merge(what, times, Long::sum);
    }

    synchronized SortedMap<String, Long> tally() {
        return new TreeMap<>(tally);
    }

    /** Answers that come later are not written. */
    @Override
    public synchronized void close() throws IOException {
        for (var file : files.values()) {
            file.close();
        }
        files.clear();
    }

    private void open(Path folder, String name, String columns) throws IOException {
        var file = Files.newBufferedWriter(folder.resolve(name));
        files.put(name, file);
        file.write("member,sent_us,done_us,height,time_ms," + columns + "\n");
    }

    private synchronized void line(String name, Call call, Optional<ModelBlockTime> moment, Object... fields) {
        var file = files.get(name);
        if (file == null) {
            return;
        }
        String shared = call.member() + "," + call.sentMicros() + "," + call.doneMicros() + ","
                + moment.map(found -> found.height() + "," + found.timeMillis()).orElse(",") + ",";
        try {
            file.write(Stream.of(fields).map(Object::toString).collect(Collectors.joining(",", shared, "\n")));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String hex(List<Entry> entries) {
        return entries.stream().map(SideLog::hex).collect(Collectors.joining());
    }

    private static String hex(Encodable value) {
        return HexFormat.of().formatHex(value.encode());
    }
}

package granary.testbed.history.input;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Entry;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionKey;
import granary.testbed.model.ModelBlockTime;
import granary.testbed.model.ModelParameters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** What the side load sent and got back. It judges nothing. */
public final class SideRecord {
    static final String SETTING = "side-load.json";
    private static final String CALL = "member,sent_us,done_us,height,time_ms,";

    public final ModelParameters charter;
    public final long startMillis;
    public final int followedMembers;
    public final List<Trade> trades = new ArrayList<>();
    public final List<Lookup> lookups = new ArrayList<>();
    public final List<Page> pages = new ArrayList<>();
    public final List<Statement> statements = new ArrayList<>();

    /** The block is the receipt's or the seal's, and its height is {@link RecordTable#NONE} if the answer had neither. */
    public record Call(String where, int member, long sentMicros, long doneMicros, ModelBlockTime block) {
        public long height() {
            return block.height();
        }

        @Override
        public String toString() {
            return where;
        }
    }

    public record Trade(
            Call call, String outcome, int position, boolean hasOwnPlace, TransactionBody body, TransactionKey key) {
        public boolean isAnswered() {
            return !outcome.equals("unknown");
        }

        @Override
        public String toString() {
            return call + " (" + outcome + (hasOwnPlace ? " at " + call.height() + "/" + position : "") + ")";
        }
    }

    public record Lookup(Call call, RecordKey key, Optional<RegisterRecord> record) {}

    public record Page(Call call, long cursor, long total, List<Entry> entries) {}

    public record Statement(
            Call call,
            long account,
            long fromMillis,
            long toMillis,
            Standing opening,
            Standing closing,
            List<Entry> entries) {}

    public record Standing(long balance, long held) {}

    private SideRecord(Path folder, RunSetting setting) throws IOException {
        var json = JsonMapper.shared().readTree(Files.readString(folder.resolve(SETTING)));
        List<PublicKey> keys = json.required("member_keys")
                .valueStream()
                .map(key -> PublicKey.read(new LayoutReader(HexFormat.of().parseHex(key.asString()))))
                .toList();
        // Records of release 0.5 name no version. Only outcomes are compared, which versions 2 and 3 share.
        charter = new ModelParameters(
                json.path("protocol_version").asInt(ProtocolVersions.THIRD),
                json.required("founders").asInt(),
                keys,
                json.required("limits")
                        .valueStream()
                        .map(own -> new RecordLimits(
                                own.required("accounts").asInt(),
                                own.required("holds").asInt()))
                        .toList(),
                json.required("id_skew_ms").asLong(),
                setting.idWindowMicros() / 1000);
        startMillis = json.required("start_time_ms").asLong();
        followedMembers = json.required("followed_members").asInt();
        read(folder, "trades.csv", "outcome,position,own_place,body", this::takeTrade);
        read(
                folder,
                "record-reads.csv",
                "key,record",
                (call, line) -> lookups.add(new Lookup(
                        call,
                        line.decode(5, RecordKey::read),
                        line.length(6) == 0 ? Optional.empty() : Optional.of(line.decode(6, RegisterRecord::read)))));
        read(
                folder,
                "feeds.csv",
                "cursor,total,entries",
                (call, line) -> pages.add(new Page(call, line.number(5), line.number(6), entries(line, 7))));
        read(
                folder,
                "statements.csv",
                "account,from_ms,to_ms,opening,opening_held,closing,closing_held,entries",
                (call, line) -> statements.add(new Statement(
                        call,
                        line.number(5),
                        line.number(6),
                        line.number(7),
                        new Standing(line.number(8), line.number(9)),
                        new Standing(line.number(10), line.number(11)),
                        entries(line, 12))));
    }

    /** Empty if the run had no side load. */
    public static Optional<SideRecord> in(Path folder, RunSetting setting) throws IOException {
        try {
            return Files.exists(folder.resolve(SETTING))
                    ? Optional.of(new SideRecord(folder, setting))
                    : Optional.empty();
        } catch (JacksonException | IllegalArgumentException | MalformedException e) {
            throw new IOException(folder.resolve(SETTING) + ": " + e.getMessage(), e);
        }
    }

    public Stream<Call> reads() {
        return Stream.of(
                        lookups.stream().map(Lookup::call),
                        pages.stream().map(Page::call),
                        statements.stream().map(Statement::call))
                .flatMap(calls -> calls);
    }

    /** Every call that was shown a block. */
    public Stream<Call> sightings() {
        return Stream.concat(trades.stream().map(Trade::call), reads())
                .filter(call -> call.height() != RecordTable.NONE);
    }

    private void takeTrade(Call call, RecordTable line) {
        TransactionBody body = line.decode(8, TransactionBody::read);
        boolean hasOwnPlace = line.text(7).equals("true");
        trades.add(new Trade(
                call,
                line.text(5),
                hasOwnPlace ? Math.toIntExact(line.number(6)) : 0,
                hasOwnPlace,
                body,
                new TransactionKey(body.origin(), body.id(), body.hash())));
    }

    private static void read(Path folder, String name, String columns, BiConsumer<Call, RecordTable> take)
            throws IOException {
        new RecordTable(folder.resolve(name), CALL + columns)
                .forEachRow(line -> take.accept(
                        new Call(
                                name + ", line " + (line.row() + 2),
                                Math.toIntExact(line.number(0)),
                                line.number(1),
                                line.number(2),
                                new ModelBlockTime(line.numberOrNone(3), line.numberOrNone(4))),
                        line));
    }

    private static List<Entry> entries(RecordTable line, int column) {
        return line.decode(column, in -> {
            var entries = new ArrayList<Entry>();
            while (in.remaining() > 0) {
                entries.add(Entry.read(in));
            }
            return entries;
        });
    }
}

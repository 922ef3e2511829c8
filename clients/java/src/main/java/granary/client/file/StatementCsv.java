package granary.client.file;

import granary.protocol.chain.Handover;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.state.Entry;
import granary.protocol.statement.AccountStatement;
import granary.protocol.statement.EntryChainPage;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes and reads an account's statement as CSV: a row for the opening balance, one for each entry, and one for the
 * closing balance. The proof is spread down the last column, so no cell outgrows a spreadsheet. Each entry's row has
 * that entry, the opening row has the last entry before the period, and the closing row has the statement's layout with
 * no entries in it. Any handovers follow, back to back, in rows that hold nothing else.
 *
 * <p>Only a reference can hold a comma, a quote or a formula, and {@link CsvCell} writes those.
 */
final class StatementCsv {
    private static final String HEADER =
            "row,account,asset,time,sequence,kind,counterparty,amount,held_amount,balance,held,"
                    + "height,position,origin,id,body_hash,step,reference,proof";
    private static final List<String> COLUMNS = List.of(HEADER.split(",", -1));

    /** Without this prefix, a spreadsheet may take hexadecimal digits for a number. */
    private static final String HEX_MARK = "0x";

    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private static final String HANDOVER_ROW = "handover" + ",".repeat(COLUMNS.size() - 1) + HEX_MARK;

    private static final int DIGITS_PER_CELL = 32_000;

    private static final Pattern RESAVED_HEADER = Pattern.compile("(?i)[^{<]{0,1000}body.hash");

    static final String ADVICE = ". If a spreadsheet has saved it, verify the original";

    private StatementCsv() {}

    /** Also recognises one that a spreadsheet has saved again, so that its reader can be told what is wrong. */
    static boolean isOne(String text) {
        return hasOwnStart(text) || RESAVED_HEADER.matcher(text).lookingAt();
    }

    static void requireOwnStart(String text) {
        MalformedException.require(hasOwnStart(text), "a statement's header or separators have been changed" + ADVICE);
    }

    private static boolean hasOwnStart(String text) {
        return text.startsWith("row,") || text.startsWith(BYTE_ORDER_MARK + "row,");
    }

    static void write(AccountStatement statement, List<Handover> handovers, Appendable csv) throws IOException {
        csv.append(HEADER).append("\r\n");
        ObjectNode opening = boundary("opening", statement, statement.fromMillis(), statement.opening());
        statement.earlier().ifPresent(entry -> opening.put("proof", hex(entry)));
        append(csv, opening);
        String start = "entry," + statement.number() + "," + statement.assetId() + ",";
        int scale = statement.scale();
        for (Entry entry : statement.entries()) {
            csv.append(start).append(cellsOf(entry, scale));
        }
        append(
                csv,
                boundary("closing", statement, statement.toMillis(), statement.closing())
                        .put("proof", hex(with(List.of(), statement))));
        String digits =
                HexFormat.of().formatHex(new LayoutWriter().each(handovers).toArray());
        for (int from = 0; from < digits.length(); from += DIGITS_PER_CELL) {
            csv.append(HANDOVER_ROW)
                    .append(digits, from, Math.min(digits.length(), from + DIGITS_PER_CELL))
                    .append("\r\n");
        }
    }

    /** Reads the handovers, without verifying them. */
    static List<Handover> handoversIn(String text) {
        String cell = text.lines()
                .filter(line -> line.startsWith(HANDOVER_ROW))
                .map(line -> line.substring(HANDOVER_ROW.length()))
                .collect(Collectors.joining("", HEX_MARK, ""));
        return decode(cell, in -> {
            var handovers = new ArrayList<Handover>();
            while (in.remaining() > 0) {
                handovers.add(Handover.read(in));
            }
            return handovers;
        });
    }

    /** Reads the proof from the last column, without verifying it. */
    static AccountStatement proofIn(String text) {
        List<String> cells = lines(text).stream()
                .skip(1)
                .map(line -> line.substring(line.lastIndexOf(',') + 1))
                .filter(cell -> !cell.isEmpty())
                .toList();
        MalformedException.require(!cells.isEmpty(), "it has no proof");
        List<Entry> entries = cells.subList(0, cells.size() - 1).stream()
                .map(cell -> decode(cell, Entry::read))
                .toList();
        return with(entries, decode(cells.getLast(), AccountStatement::read));
    }

    /** Throws unless the two texts are the same, apart from their line endings. */
    static void compare(String text, String provenText) {
        List<String> shown = lines(text);
        List<String> proven = lines(provenText);
        for (int line = 0; line < Math.min(shown.size(), proven.size()); line++) {
            if (!shown.get(line).equals(proven.get(line))) {
                throw new MalformedException(
                        "in line " + (line + 1) + ", " + difference(shown.get(line), proven.get(line)));
            }
        }
        MalformedException.require(shown.size() == proven.size(), "it has rows that the proof does not show");
    }

    static ObjectNode putPosition(ObjectNode json, AccountStatement.Position position, int scale) {
        return json.put("balance", EntryJson.amount(position.balance(), scale))
                .put("held", EntryJson.amount(position.held(), scale));
    }

    private static String difference(String shownLine, String provenLine) {
        String[] shown = cells(shownLine);
        String[] proven = cells(provenLine);
        int column = Arrays.mismatch(shown, proven);
        return shown.length != proven.length
                ? "there are %d cells, not %d".formatted(shown.length, proven.length)
                : "%s is \"%.80s\", but the proof shows \"%.80s\""
                        .formatted(COLUMNS.get(column), shown[column], proven[column]);
    }

    /** Splits a line. The reference is the last cell but one, so any extra commas belong to it. */
    private static String[] cells(String line) {
        int last = line.lastIndexOf(',');
        String[] before = line.substring(0, Math.max(0, last)).split(",", COLUMNS.size() - 1);
        String[] cells = Arrays.copyOf(before, before.length + 1);
        cells[before.length] = line.substring(last + 1);
        return cells;
    }

    /** Returns the rest of an entry's row, which has the fields of {@link EntryJson}. */
    private static String cellsOf(Entry entry, int scale) {
        return Instant.ofEpochMilli(entry.timeMillis()) + "," + entry.sequence() + "," + entry.kind() + ","
                + (entry.counterparty() == Entry.NOBODY ? "" : Long.toString(entry.counterparty())) + ","
                + EntryJson.amount(entry.amount(), scale) + "," + EntryJson.amount(entry.heldAmount(), scale) + ","
                + EntryJson.amount(entry.balance(), scale) + "," + EntryJson.amount(entry.held(), scale) + ","
                + entry.height() + ","
                + (entry.position() == Entry.NO_POSITION ? "" : Integer.toString(entry.position())) + ","
                + entry.transaction().origin() + "," + entry.transaction().id() + ","
                + entry.transaction().bodyHash() + ","
                + entry.step() + "," + CsvCell.of(entry.reference()) + "," + hex(entry) + "\r\n";
    }

    private static ObjectNode row(String kind, AccountStatement statement) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("row", kind)
                .put("account", statement.number())
                .put("asset", statement.assetId().toString());
    }

    private static ObjectNode boundary(
            String kind, AccountStatement statement, long millis, AccountStatement.Position position) {
        return putPosition(row(kind, statement), position, statement.scale())
                .put("time", Instant.ofEpochMilli(millis).toString());
    }

    private static void append(Appendable csv, ObjectNode row) throws IOException {
        csv.append(COLUMNS.stream()
                .map(column -> row.hasNonNull(column) ? row.get(column).asString() : "")
                .collect(Collectors.joining(",", "", "\r\n")));
    }

    private static AccountStatement with(List<Entry> entries, AccountStatement rest) {
        return new AccountStatement(
                rest.fromMillis(),
                rest.toMillis(),
                rest.accountProof(),
                rest.assetProof(),
                new EntryChainPage(entries, rest.chain().later()));
    }

    /** Returns every line but those of the handovers. */
    private static List<String> lines(String text) {
        return text.substring(text.startsWith(BYTE_ORDER_MARK) ? 1 : 0)
                .stripTrailing()
                .lines()
                .filter(line -> !line.startsWith(HANDOVER_ROW))
                .toList();
    }

    private static String hex(Encodable value) {
        return HEX_MARK + HexFormat.of().formatHex(value.encode());
    }

    private static <T> T decode(String cell, Function<LayoutReader, T> read) {
        MalformedException.require(cell.startsWith(HEX_MARK), "a proof does not begin with " + HEX_MARK);
        byte[] bytes;
        try {
            bytes = HexFormat.of().parseHex(cell, HEX_MARK.length(), cell.length());
        } catch (IllegalArgumentException e) {
            throw new MalformedException("a proof is not hexadecimal");
        }
        return LayoutReader.decode(bytes, read);
    }
}

package granary.cli.pay;

import granary.backoffice.runs.Payment;
import granary.cli.terminal.ControlTotals;
import granary.client.GranaryClient;
import granary.client.trade.Amounts;
import granary.client.trade.TradeException;
import granary.files.csv.CsvRow;
import granary.files.csv.CsvTable;
import granary.files.csv.LastCell;
import granary.files.csv.RowReader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.References;
import granary.runtime.SetupException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/** Parses a CSV file of payments to its end, and notes every row that is wrong. */
public final class PaymentCsv {
    private static final int MAX_MEMO_BYTES = 1000;
    private static final int MOST_SHOWN = 20;
    private static final CsvTable TABLE = new CsvTable(
            List.of("from", "to", "amount", "asset"), List.of("reference", "memo"), List.of("amount"), 64, true);

    private record Unit(AssetId asset, int scale) {}

    private PaymentCsv() {}

    /** Returns the rows that are sound. {@code scales} throws a {@link TradeException} for an asset that is unknown. */
    static List<PaymentRow> read(
            Path file, ControlTotals totals, ToIntFunction<AssetId> scales, FileProblems problems) {
        var rows = new ArrayList<PaymentRow>();
        var units = new HashMap<String, Unit>();
        Function<String, Unit> unitOf = name -> units.computeIfAbsent(name, _ -> {
            AssetId asset = MalformedException.naming("asset", () -> AssetId.parse(name));
            return new Unit(asset, scales.applyAsInt(asset));
        });
        TABLE.read(
                file,
                totals.hasTotal(),
                problems,
                new RowReader<>(cells -> row(cells, unitOf), PaymentCsv::isWhole, (_, row) -> rows.add(row)));
        if (rows.isEmpty() && problems.isEmpty()) {
            problems.add(0, "the file has no payments");
        }
        if (problems.isEmpty()) {
            BigDecimal sum = rows.stream()
                    .map(row -> BigDecimal.valueOf(row.payment().transfer().amount(), row.scale()))
                    .reduce(BigDecimal.ZERO, BigDecimal::add);
            totals.mismatches(rows.size(), sum).forEach(mismatch -> problems.add(0, mismatch));
        }
        return List.copyOf(rows);
    }

    /** Returns all the rows, or refuses the file with its first mistakes. Both accounts of a row must hold its very asset. */
    public static List<PaymentRow> readOrRefuse(
            Path file, ControlTotals totals, ToIntFunction<AssetId> scales, GranaryClient client, Duration timeout) {
        var problems = new FileProblems();
        List<PaymentRow> rows = read(file, totals, scales, problems);
        RowValidator.requireOneAssetEach(rows, client, timeout, problems);
        if (!problems.isEmpty()) {
            throw new SetupException(problems.byLine().stream()
                    .limit(MOST_SHOWN)
                    .map(FileProblems.Problem::toString)
                    .collect(Collectors.joining("\n  ", file + " cannot be used:\n  ", "")));
        }
        return rows;
    }

    /** The payer's account must hold the very asset that its row names, so a cut name pays nothing. */
    private static boolean isWhole(LastCell cell, PaymentRow row) {
        return cell.column().equals("asset") || cell.hasAllPlacesOf(row.scale());
    }

    private static PaymentRow row(CsvRow cells, Function<String, Unit> unitOf) {
        long from = cells.number("from");
        long to = cells.number("to");
        MalformedException.require(from != to, "an account cannot pay itself");
        Unit unit = unitOf.apply(cells.text("asset"));
        long amount = Amounts.parse(cells.decimal("amount"), unit.scale);
        String reference = References.require(cells.text("reference"));
        byte[] memo = cells.text("memo").getBytes(StandardCharsets.UTF_8);
        MalformedException.require(memo.length <= MAX_MEMO_BYTES, "a memo has at most 1000 bytes");
        return new PaymentRow(
                cells.line(),
                new Payment(
                        new Operation.Transfer(from, to, amount),
                        reference,
                        memo.length == 0 ? Bytes.EMPTY : Bytes.wrap(memo)),
                unit.asset,
                unit.scale);
    }
}

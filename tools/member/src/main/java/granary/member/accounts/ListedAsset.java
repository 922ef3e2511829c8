package granary.member.accounts;

import granary.client.trade.SafeText;
import granary.files.csv.BadRows;
import granary.files.csv.CsvRow;
import granary.files.csv.CsvTable;
import granary.files.csv.LastCell;
import granary.files.csv.RowReader;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.IssuerPowers;
import granary.protocol.transaction.Operation.DefineAsset;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * One row of a member's CSV list of the assets that it defines in genesis.
 *
 * @param issuer the serial of the member's account whose keys govern it
 * @param heldByOthers decimal text: how much of it other members' founding accounts are to hold, all together
 * @param powers what the issuer may ever do to its holders
 */
public record ListedAsset(String code, Goods goods, long issuer, String heldByOthers, IssuerPowers powers)
        implements Encodable {
    private static final CsvTable TABLE = new CsvTable(
            List.of("code", "scale", "issuer"),
            List.of("currency", "commodity", "grade", "crop_year", "measure", "held_by_others", "powers"),
            List.of("held_by_others"),
            16,
            true);
    private static final Pattern DECIMAL = Pattern.compile("[0-9]{1,30}(\\.[0-9]{1,9})?");

    public ListedAsset {
        var _ = new AssetId(0, code);
        ListedAccount.requireSerial(issuer);
        MalformedException.require(
                DECIMAL.matcher(heldByOthers).matches() && new BigDecimal(heldByOthers).scale() <= goods.scale(),
                "write 'held_by_others' like 0, 1250 or 12.50, with no more decimal places than the asset has");
    }

    /** Lists an asset over whose holders the issuer has no power. */
    public ListedAsset(String code, Goods goods, long issuer, String heldByOthers) {
        this(code, goods, issuer, heldByOthers, IssuerPowers.NONE);
    }

    /**
     * Reads {@code code,scale,issuer}, with {@code currency} or else {@code commodity,grade,crop_year,measure}, and
     * optionally {@code held_by_others} and {@code powers}.
     */
    static List<ListedAsset> read(Path file) {
        var assets = new TreeMap<String, ListedAsset>();
        var bad = new BadRows(file);
        var rows = new RowReader<ListedAsset>(
                row -> new ListedAsset(
                        row.text("code"),
                        goods(row),
                        row.number("issuer"),
                        row.text("held_by_others").isEmpty() ? "0" : row.decimal("held_by_others"),
                        powers(row)),
                (cell, asset) -> asset.isWhole(cell),
                (_, asset) -> MalformedException.require(
                        assets.putIfAbsent(asset.code, asset) == null, "an earlier row has this code"));
        TABLE.read(file, false, bad, rows);
        bad.refuseIfAny();
        return List.copyOf(assets.values());
    }

    public DefineAsset definition(int member, int members) {
        return new DefineAsset(
                new AssetId(member, code), goods, ListedAccount.numberOf(issuer, member, members), powers);
    }

    public BigInteger minorUnitsHeldByOthers() {
        return new BigDecimal(heldByOthers).setScale(goods.scale()).unscaledValue();
    }

    @Override
    public void write(LayoutWriter out) {
        out.text(code).put(powers).put(goods).i64(issuer).text(heldByOthers);
    }

    /** A scale has one digit and a year four. A currency leaves the columns of grain empty, and grain that of currencies. */
    private boolean isWhole(LastCell cell) {
        boolean isCurrency = goods instanceof Goods.Currency;
        return switch (cell.column()) {
            case "scale" -> true;
            case "crop_year" -> isCurrency || cell.text().length() == 4;
            case "commodity", "grade", "measure" -> isCurrency;
            case "currency" -> !isCurrency;
            default -> cell.hasAllPlacesOf(goods.scale());
        };
    }

    private static IssuerPowers powers(CsvRow row) {
        String names = row.text("powers").toLowerCase(Locale.ROOT);
        return names.isEmpty() ? IssuerPowers.NONE : IssuerPowers.named(List.of(names.split(" +")));
    }

    /** A spreadsheet's no-break space looks like a space, so the message must show it. */
    private static String name(CsvRow row, String column) {
        String name = row.text(column);
        MalformedException.require(
                name.matches("[ -~]*"),
                "%s under \"%s\" may have only plain ASCII characters".formatted(SafeText.quoted(name), column));
        return name;
    }

    private static Goods goods(CsvRow row) {
        MalformedException.require(
                row.text("currency").isEmpty() != row.text("commodity").isEmpty(),
                "give either a currency, or a commodity with its grade, crop_year and measure");
        return row.text("commodity").isEmpty()
                ? new Goods.Currency(name(row, "currency"), row.smallNumber("scale"))
                : new Goods.Grain(
                        name(row, "commodity"),
                        name(row, "grade"),
                        row.smallNumber("crop_year"),
                        name(row, "measure"),
                        row.smallNumber("scale"));
    }
}

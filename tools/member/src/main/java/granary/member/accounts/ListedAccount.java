package granary.member.accounts;

import granary.client.trade.Amounts;
import granary.client.trade.PublicKeyCheck;
import granary.client.trade.SafeText;
import granary.files.csv.BadRows;
import granary.files.csv.CsvRow;
import granary.files.csv.CsvTable;
import granary.files.csv.LastCell;
import granary.files.csv.RowReader;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.PublicKey;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Keyring;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;

/**
 * One row of a member's CSV list of accounts. The list is written before the member's own number is known, so it gives
 * each account a serial, and names other members by name.
 *
 * @param serial the member's own number for the account
 * @param asset a code alone for one of the member's own, or else the code, an at sign and the issuing member
 * @param balance decimal text, in the asset's scale
 */
public record ListedAccount(long serial, String asset, Keyring keys, String balance) implements Encodable {
    /** This limit keeps the account's number in range for any count of members. */
    private static final long SERIAL_LIMIT = 100_000_000_000L;

    private static final CsvTable TABLE = new CsvTable(
            List.of("serial", "asset", "balance"), List.of("keys", "threshold"), List.of("balance"), 1024, true);
    private static final Pattern ASSET = Pattern.compile("[A-Z0-9.-]{1,32}(@[ -~]{1,64})?");
    private static final Pattern NUMBERED_ISSUER = Pattern.compile("[^@]+@[0-9]+");
    private static final Pattern DECIMAL = Pattern.compile("[0-9]{1,19}(\\.[0-9]{1,9})?");
    private static final Pattern ZERO = Pattern.compile("[0.]+");
    private static final Pattern SPACES = Pattern.compile(" +");

    /** A listed account with its line number in the file. */
    record OnLine(long line, ListedAccount account) {}

    public ListedAccount {
        requireSerial(serial);
        if (!ASSET.matcher(asset).matches()) {
            throw new MalformedException(
                    "write an asset of your own as USD, and another's as USD@MEMBER, not " + SafeText.quoted(asset));
        }
        if (!DECIMAL.matcher(balance).matches()) {
            throw new MalformedException("write a balance like 0, 1250 or 12.50, not " + SafeText.quoted(balance));
        }
    }

    /**
     * Reads {@code serial,asset,balance}, and optionally {@code keys,threshold}. The result is in order of serial. A
     * row with no keys gets its serial's {@code ownKeys}.
     *
     * @param scales is asked only about a last row that has no line end
     */
    static List<OnLine> read(
            Path file,
            boolean hasTotal,
            LongFunction<Keyring> ownKeys,
            ToIntFunction<ListedAccount> scales,
            BadRows bad) {
        var accounts = new TreeMap<Long, OnLine>();
        var assets = new HashMap<String, String>();
        var rows = new RowReader<ListedAccount>(
                row -> new ListedAccount(
                        row.number("serial"),
                        assets.computeIfAbsent(row.text("asset"), text -> text),
                        row.text("keys").isEmpty() && row.text("threshold").isEmpty()
                                ? ownKeys.apply(row.number("serial"))
                                : keys(row),
                        row.decimal("balance")),
                (cell, account) -> account.isWhole(cell, scales),
                (row, account) -> {
                    OnLine earlier = accounts.putIfAbsent(account.serial, new OnLine(row.line(), account));
                    if (earlier != null) {
                        throw new MalformedException("line " + earlier.line + " has the same serial");
                    }
                });
        TABLE.read(file, hasTotal, bad, rows);
        return List.copyOf(accounts.values());
    }

    /** A threshold is at most the number of keys, and a row with several keys that has lost it is bad. */
    private boolean isWhole(LastCell cell, ToIntFunction<ListedAccount> scales) {
        return cell.column().equals("threshold")
                ? 10 * keys.threshold() > keys.keys().size()
                : cell.decimalPlaces() > 0 && cell.hasAllPlacesOf(scales.applyAsInt(this));
    }

    /** Returns the ledger's number for a member's account. */
    public static long numberOf(long serial, int member, int members) {
        return serial * members + member;
    }

    /** Resolves the asset, whose issuer is given by name or number. Digits always mean a number, never a name. */
    public AssetId assetId(int member, List<String> memberNames) {
        int at = asset.indexOf('@');
        if (at < 0) {
            return new AssetId(member, asset);
        }
        if (NUMBERED_ISSUER.matcher(asset).matches()) {
            return AssetId.parse(asset);
        }
        String issuer = asset.substring(at + 1);
        MalformedException.require(memberNames.contains(issuer), "no member is called " + issuer);
        return new AssetId(memberNames.indexOf(issuer), asset.substring(0, at));
    }

    /** Until genesis is agreed, whoever assembles it decides which member a number means. */
    void requireNamedIssuer() {
        MalformedException.require(
                !NUMBERED_ISSUER.matcher(asset).matches(),
                "members have no numbers before genesis. Give the issuer by its name, as in USD@Bank");
    }

    public long minorUnits(int scale) {
        return ZERO.matcher(balance).matches() ? 0 : Amounts.parse(balance, scale);
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(serial).text(asset).put(keys).text(balance);
    }

    static void requireSerial(long serial) {
        MalformedException.require(serial >= 0 && serial < SERIAL_LIMIT, "a serial has at most 11 digits");
    }

    /** With several keys the threshold has no default: neither "any" nor "all" is a safe guess. */
    private static Keyring keys(CsvRow row) {
        List<PublicKey> keys =
                SPACES.splitAsStream(row.text("keys")).map(ListedAccount::key).toList();
        boolean implied = keys.size() == 1 && row.text("threshold").isEmpty();
        return new Keyring(implied ? 1 : row.smallNumber("threshold"), keys);
    }

    private static PublicKey key(String hex) {
        MalformedException.require(
                hex.length() == 2 * PublicKey.BYTES && hex.chars().allMatch(HexFormat::isHexDigit),
                "'keys' are public keys of 64 hexadecimal digits, with spaces between them");
        return PublicKeyCheck.require(PublicKey.of(HexFormat.of().parseHex(hex)));
    }
}

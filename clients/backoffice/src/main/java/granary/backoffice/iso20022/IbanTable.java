package granary.backoffice.iso20022;

import granary.client.trade.SafeText;
import granary.files.csv.BadRows;
import granary.files.csv.CsvRow;
import granary.files.csv.CsvTable;
import granary.files.csv.RowErrors;
import granary.files.csv.RowReader;
import granary.protocol.codec.MalformedException;
import granary.runtime.SetupException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** The IBANs that a member has given to accounts of the ledger, from {@code ibans.csv} in its folder. */
public final class IbanTable {
    public static final String FILE = "ibans.csv";

    private static final CsvTable TABLE = new CsvTable(List.of("iban", "account"), List.of(), List.of(), 256, false);
    private static final Pattern IBAN = Pattern.compile("[A-Z]{2}[0-9]{2}[A-Z0-9]{1,30}");
    private static final Pattern SPACES = Pattern.compile("\\h");
    private static final Pattern NUMBER = Pattern.compile("0*[0-9]{1,16}");

    private final Map<String, Long> accounts = new HashMap<>();
    private final Map<Long, List<String>> ibans = new HashMap<>();
    private String lastIban = "";
    private boolean mayBeCut;

    private IbanTable() {}

    /** Returns an empty table if there is no such file. Throws a {@link SetupException} for a mistake in the file. */
    public static IbanTable read(Path file) {
        var table = new IbanTable();
        if (!Files.notExists(file)) {
            var bad = new BadRows(file);
            // A gateway reads the file while it is being written, and the rows before the last stay usable.
            var errors = new RowErrors() {
                @Override
                public void add(long line, String problem) {
                    bad.add(line, problem);
                }

                @Override
                public void mayBeCut(long line, String problem) {
                    table.mayBeCut = true;
                }
            };
            TABLE.read(
                    file,
                    false,
                    errors,
                    new RowReader<>(
                            IbanTable::iban,
                            (cell, iban) -> cell.column().equals("iban") && isPossible(iban),
                            (row, iban) -> table.add(iban, row.number("account"))));
            bad.refuseIfAny();
        }
        return table;
    }

    /** Returns the account's number in the ledger, without checking that the account exists. */
    public Optional<Long> numberOf(AccountName name) {
        return switch (name.scheme()) {
            case IBAN -> accountOf(name.id().toUpperCase(Locale.ROOT));
            case LEDGER ->
                Optional.of(name.id()).filter(NUMBER.asMatchPredicate()).map(Long::valueOf);
            case FOREIGN, DOUBTFUL -> Optional.empty();
        };
    }

    private Optional<Long> accountOf(String iban) {
        requireUncut(List.of(iban));
        return Optional.ofNullable(accounts.get(iban));
    }

    /** The first digits of an account's number are another account's. */
    private void requireUncut(Collection<String> used) {
        if (mayBeCut && used.contains(lastIban)) {
            throw new UnusableIbansException(
                    "has no line end after its last cell, so it may have been cut. If it is whole, add one");
        }
    }

    /** Returns the account's IBAN, or the first if it has several. */
    Optional<String> ibanOf(long account) {
        return ibansOf(account).stream().findFirst();
    }

    public List<String> ibansOf(long account) {
        List<String> found = List.copyOf(ibans.getOrDefault(account, List.of()));
        requireUncut(found);
        return found;
    }

    /** Returns the account of each IBAN. */
    public Map<String, Long> accounts() {
        requireUncut(accounts.keySet());
        return Collections.unmodifiableMap(accounts);
    }

    /** Whether a text in capitals has the form and the check digits of ISO 13616. */
    public static boolean isPossible(String iban) {
        return IBAN.matcher(iban).matches()
                && (iban.substring(4) + iban.substring(0, 4))
                                .chars()
                                .map(each -> Character.digit(each, Character.MAX_RADIX))
                                .reduce(0, (rest, value) -> (rest * (value < 10 ? 10 : 100) + value) % 97)
                        == 1;
    }

    private static String iban(CsvRow row) {
        String iban = SPACES.matcher(row.text("iban")).replaceAll("").toUpperCase(Locale.ROOT);
        if (!IBAN.matcher(iban).matches()) {
            throw new MalformedException(SafeText.quoted(row.text("iban")) + " is not an IBAN");
        }
        return iban;
    }

    private void add(String iban, long account) {
        MalformedException.require(accounts.putIfAbsent(iban, account) == null, "an earlier row has this IBAN");
        ibans.computeIfAbsent(account, _ -> new ArrayList<>()).add(iban);
        lastIban = iban;
    }
}

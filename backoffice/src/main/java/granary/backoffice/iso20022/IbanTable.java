package granary.backoffice.iso20022;

import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The IBANs that a member has given to accounts of the ledger, from {@code ibans.csv} in its folder. */
public final class IbanTable {
    public static final String FILE = "ibans.csv";

    private static final String HEADER = "iban,account";
    private static final Pattern ROW = Pattern.compile("([A-Z]{2}[0-9]{2}[A-Z0-9]{1,30}),([0-9]{1,16})");
    private static final Pattern NUMBER = Pattern.compile("0*[0-9]{1,16}");

    private final Map<String, Long> accounts = new HashMap<>();
    private final Map<Long, List<String>> ibans = new HashMap<>();

    private IbanTable() {}

    /** Returns an empty table if there is no such file. Throws a {@link SetupException} for a mistake in the file. */
    public static IbanTable read(Path file) {
        var table = new IbanTable();
        try {
            List<String> lines = Files.readAllLines(file);
            for (int index = 0; index < lines.size(); index++) {
                String line = lines.get(index).replace(" ", "");
                if (!line.isEmpty() && !line.equals(HEADER) && !table.add(ROW.matcher(line))) {
                    throw new SetupException(
                            "%s, line %d: write IBAN,ACCOUNT, and give each IBAN only once".formatted(file, index + 1));
                }
            }
        } catch (NoSuchFileException _) {
            return table;
        } catch (IOException e) {
            throw SetupException.unreadable(file, e);
        }
        return table;
    }

    /** Returns the account's number in the ledger, without checking that the account exists. */
    public Optional<Long> numberOf(AccountName name) {
        return switch (name.scheme()) {
            case IBAN -> Optional.ofNullable(accounts.get(name.id().toUpperCase(Locale.ROOT)));
            case LEDGER ->
                Optional.of(name.id()).filter(NUMBER.asMatchPredicate()).map(Long::valueOf);
            case FOREIGN, DOUBTFUL -> Optional.empty();
        };
    }

    /** Returns the account's IBAN, or the first if it has several. */
    Optional<String> ibanOf(long account) {
        return ibans.getOrDefault(account, List.of()).stream().findFirst();
    }

    public List<String> ibansOf(long account) {
        return List.copyOf(ibans.getOrDefault(account, List.of()));
    }

    /** Returns the account of each IBAN. */
    public Map<String, Long> accounts() {
        return Collections.unmodifiableMap(accounts);
    }

    private boolean add(Matcher row) {
        if (!row.matches()) {
            return false;
        }
        long account = Long.parseLong(row.group(2));
        ibans.computeIfAbsent(account, _ -> new ArrayList<>()).add(row.group(1));
        return accounts.putIfAbsent(row.group(1), account) == null;
    }
}

package granary.member.accounts;

import granary.client.AccountFinder;
import granary.client.GranaryClient;
import granary.client.answer.RecordReading;
import granary.client.sign.Wallet;
import granary.client.trade.ProofBundle;
import granary.files.csv.BadRows;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.AccountNumbering;
import granary.protocol.genesis.Member;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.MemberBook;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Consent;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation.OpenAccount;
import granary.runtime.SetupException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A member's CSV file of accounts to import into a running ledger. Any error in it is a {@link SetupException}. */
public final class ImportFile {
    private record Line(long number, ImportRow row) {}

    private final Path file;
    private final int member;
    private final Map<Long, Line> byAccount = new LinkedHashMap<>();
    private final BigDecimal total;

    /**
     * Reads the file, and checks all that does not change: its form, and its assets with their scales.
     *
     * @param hasTotal whether the caller will compare {@link #total} with a sum that the file's maker gave
     * @param ownKeys by an account's number, its keys if its row names none
     */
    public ImportFile(Path file, boolean hasTotal, int member, LongFunction<Keyring> ownKeys, ProofBundle proofBundle) {
        this.file = file;
        this.member = member;
        List<String> names =
                proofBundle.epoch().members().stream().map(Member::name).toList();
        AccountNumbering numbering = proofBundle.epoch().numbering();
        var assets = new HashMap<String, AssetId>();
        var bad = new BadRows(file);
        LongFunction<Keyring> bySerial = serial -> ownKeys.apply(numbering.numberOf(member, serial));
        List<ListedAccount.OnLine> lines = ListedAccount.read(
                file, hasTotal, bySerial, listed -> proofBundle.scale(listed.assetId(member, names)), bad);
        total = lines.stream()
                .map(line -> new BigDecimal(line.account().balance()))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
        for (ListedAccount.OnLine line : lines.reversed()) {
            ListedAccount listed = line.account();
            bad.check(line.line(), () -> {
                AssetId asset = assets.computeIfAbsent(listed.asset(), _ -> listed.assetId(member, names));
                long number = numbering.numberOf(member, listed.serial());
                var row = new ImportRow(
                        new OpenAccount(number, asset, listed.keys()), listed.minorUnits(proofBundle.scale(asset)));
                byAccount.put(number, new Line(line.line(), row));
            });
        }
        bad.refuseIfAny();
        if (byAccount.isEmpty()) {
            throw new SetupException(file + " has a header, but no accounts");
        }
    }

    public int size() {
        return byAccount.size();
    }

    /** Returns the sum of the balances, whatever their assets. */
    public BigDecimal total() {
        return total;
    }

    public Stream<ImportRow> rows() {
        return byAccount.values().stream().map(Line::row);
    }

    /** The account must be listed. */
    public long lineOf(long account) {
        return lineFor(account).number();
    }

    /**
     * Returns the rows that remain to be imported, checked against the ledger as it stands. The highest number comes
     * first, so that an account which is opened meanwhile, under the member's next number, takes none of the file's.
     *
     * @param imported gives a test of whether a row has been imported, as of all that the client has read by then
     */
    public List<ImportRow> remaining(
            Supplier<Predicate<ImportRow>> imported,
            Wallet wallet,
            ProofBundle proofBundle,
            GranaryClient client,
            Duration timeout) {
        var bad = new BadRows(file);
        List<ImportRow> unseen = rows().filter(imported.get().negate()).toList();
        RecordReading<MemberBook> reading = client.book(member, timeout).join();
        MemberBook book = reading.value().orElse(MemberBook.empty(member));
        Set<Long> mayExist = unseen.stream()
                .map(ImportRow::account)
                .filter(number -> number <= book.highestAccount())
                .collect(Collectors.toSet());
        Set<Long> existing = new AccountFinder(client)
                .existing(mayExist, reading.seal().state().records(), () -> timeout);
        // What an earlier try sent may have settled while the accounts were read.
        List<ImportRow> rows = unseen.stream().filter(imported.get().negate()).toList();
        var consented = new HashMap<AssetId, Boolean>();
        var issuable = new HashMap<AssetId, Boolean>();
        for (ImportRow row : rows) {
            bad.check(lineOf(row.account()), () -> {
                if (existing.contains(row.account())) {
                    throw new MalformedException(
                            "account %d exists already, and was not imported as this row says, or was imported with another accounts.key. Put the row back as it was, name that key in it, or take it out"
                                    .formatted(row.account()));
                }
                consented.computeIfAbsent(
                        row.opening().asset(), asset -> requireConsent(proofBundle.asset(asset), wallet, proofBundle));
                if (row.balance() > 0) {
                    issuable.computeIfAbsent(row.opening().asset(), asset -> requireIssuer(asset, wallet, proofBundle));
                }
            });
        }
        bad.refuseIfAny();
        int limit = proofBundle.epoch().capacity().limitsOf(member).accounts();
        if (rows.size() > limit - book.accounts()) {
            throw new SetupException(
                    "%s has %,d new accounts, but the member has room for only %,d more: its limit is %,d"
                            .formatted(file, rows.size(), Math.max(0, limit - book.accounts()), limit));
        }
        return rows;
    }

    private Line lineFor(long account) {
        return Objects.requireNonNull(byAccount.get(account));
    }

    private boolean requireConsent(Asset asset, Wallet wallet, ProofBundle proofBundle) {
        MalformedException.require(
                asset.consents().to(member) != Consent.WITHDRAWN,
                "the issuer of " + asset.id() + " has withdrawn its consent to this member");
        if (asset.needsIssuerToOpen(member)) {
            Account issuer = proofBundle.account(asset.issuer());
            MalformedException.require(
                    issuer.status() == AccountStatus.OPEN
                            && wallet.signersFor(issuer).size() >= issuer.keys().threshold(),
                    "%1$s is restricted. Ask its issuer to run: granary asset consent give %1$s --member %2$d"
                            .formatted(asset.id(), member));
        }
        return true;
    }

    private static boolean requireIssuer(AssetId asset, Wallet wallet, ProofBundle proofBundle) {
        Account issuer = proofBundle.account(proofBundle.asset(asset).issuer());
        if (issuer.status() != AccountStatus.OPEN) {
            throw new MalformedException(
                    "the issuer of %s, account %d, is %s".formatted(asset, issuer.number(), issuer.status()));
        }
        if (wallet.signersFor(issuer).size() < issuer.keys().threshold()) {
            throw new MalformedException(
                    "this folder cannot issue %s. Give the keys of account %d with --key, or list a balance of 0"
                            .formatted(asset, issuer.number()));
        }
        return true;
    }
}

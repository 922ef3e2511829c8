package granary.cli.pay;

import granary.backoffice.runs.Payment;
import granary.client.AccountFinder;
import granary.client.GranaryClient;
import granary.client.interbank.PaymentRouter;
import granary.client.interbank.Route;
import granary.client.interbank.RouteTable;
import granary.client.sign.Wallet;
import granary.client.trade.Amounts;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.protocol.crypto.Signer;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.transaction.AssetId;
import java.math.BigInteger;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Validates payment rows against the ledger's current state, and finds the keys that will sign them. */
final class RowValidator {
    /** The keys of each payer, and the route of each payment whose payee holds another bank's money. */
    record Validated(Map<Long, List<Signer>> signersByPayer, Map<Payment, Route> routes) {}

    private final GranaryClient client;
    private final Duration timeout;
    private final Wallet wallet;

    RowValidator(GranaryClient client, Duration timeout, Wallet wallet) {
        this.client = client;
        this.timeout = timeout;
        this.wallet = wallet;
    }

    PaymentRouter router(RouteTable routes, ProofBundle proofBundle) {
        return new PaymentRouter(routes, proofBundle, wallet);
    }

    /** Validates the rows. The result may be paid only if no problem was added. */
    Validated validate(List<PaymentRow> rows, PaymentRouter router, FileProblems problems) {
        Map<Long, Account> accounts = accountsOf(rows, client, timeout);
        Map<Long, List<PaymentRow>> byPayer = sound(rows, accounts, problems).stream()
                .collect(Collectors.groupingBy(row -> row.payment().from(), LinkedHashMap::new, Collectors.toList()));
        var signersByPayer = new ConcurrentHashMap<Long, List<Signer>>();
        List.copyOf(byPayer.values()).parallelStream().forEach(owed -> {
            Account payer = Objects.requireNonNull(
                    accounts.get(owed.getFirst().payment().from()));
            requireFunds(payer, owed, problems);
            List<Signer> signers = wallet.signersFor(payer);
            requireEnough(signers, payer, owed.getFirst(), problems);
            signersByPayer.put(payer.number(), signers);
        });
        Function<PaymentRow, AssetId> wanted =
                row -> Objects.requireNonNull(accounts.get(row.payment().to())).asset();
        var routes = new HashMap<Payment, Route>();
        List.copyOf(byPayer.values()).parallelStream()
                .flatMap(List::stream)
                .filter(row -> !wanted.apply(row).equals(row.asset()))
                .toList()
                .forEach(row -> route(row, wanted.apply(row), router, problems)
                        .ifPresent(route -> routes.put(row.payment(), route)));
        return new Validated(signersByPayer, routes);
    }

    /** Makes only the checks that do not depend on how much of the file has been paid already. */
    void validateAccounts(List<PaymentRow> rows, FileProblems problems) {
        var _ = sound(rows, accountsOf(rows, client, timeout), problems);
    }

    /** Checks rows that no route can carry. An account is named once for each asset, however many rows have it wrong. */
    static void requireOneAssetEach(
            List<PaymentRow> rows, GranaryClient client, Duration timeout, FileProblems problems) {
        Map<Long, Account> accounts = accountsOf(rows, client, timeout);
        var named = new HashSet<String>();
        for (PaymentRow row : rows) {
            for (long number : List.of(row.payment().from(), row.payment().to())) {
                Account account = accounts.get(number);
                if (account == null || !account.asset().equals(row.asset())) {
                    String problem = mismatch(number, account, row);
                    if (named.add(problem)) {
                        problems.add(row.line(), problem);
                    }
                }
            }
        }
    }

    private static String mismatch(long number, @Nullable Account account, PaymentRow row) {
        return account == null
                ? "there is no account " + number
                : "account %d holds %s, not %s".formatted(number, account.asset(), row.asset());
    }

    private List<PaymentRow> sound(List<PaymentRow> rows, Map<Long, Account> accounts, FileProblems problems) {
        ProofBundle records = ProofBundle.from(client.epoch().genesis(), client, timeout);
        Map<AssetId, Asset> assets = accounts.values().stream()
                .map(Account::asset)
                .distinct()
                .collect(Collectors.toMap(id -> id, records::asset));
        return rows.parallelStream()
                .filter(row -> isSound(row, accounts, assets, problems))
                .toList();
    }

    private static Map<Long, Account> accountsOf(List<PaymentRow> rows, GranaryClient client, Duration timeout) {
        var numbers = new HashSet<Long>();
        for (PaymentRow row : rows) {
            numbers.add(row.payment().from());
            numbers.add(row.payment().to());
        }
        try {
            return new AccountFinder(client).find(numbers, () -> timeout);
        } catch (CompletionException _) {
            throw new TradeException(
                    TradeException.Reason.UNANSWERED, "no executor proved the accounts in time. Run this again later");
        }
    }

    private static boolean isSound(
            PaymentRow row, Map<Long, Account> accounts, Map<AssetId, Asset> assets, FileProblems problems) {
        boolean sound = true;
        for (long number : List.of(row.payment().from(), row.payment().to())) {
            Account account = accounts.get(number);
            if (account == null) {
                problems.add(row.line(), mismatch(number, null, row));
            } else if (number == row.payment().from()
                    ? !account.asset().equals(row.asset())
                    : !account.asset().code().equals(row.asset().code())) {
                problems.add(row.line(), mismatch(number, account, row));
            } else {
                Optional<String> obstacle = number == row.payment().from()
                        ? account.whyCannotPay()
                        : account.whyCannotBePaid(Objects.requireNonNull(assets.get(account.asset())));
                if (obstacle.isEmpty()) {
                    continue;
                }
                problems.add(row.line(), "account " + number + " " + obstacle.get());
            }
            sound = false;
        }
        return sound;
    }

    private static Optional<Route> route(PaymentRow row, AssetId wanted, PaymentRouter router, FileProblems problems) {
        try {
            Optional<Route> route = router.admit(row.payment().transfer(), row.asset(), wanted);
            if (route.isEmpty()) {
                problems.add(row.line(), RouteTable.advice(row.asset(), wanted));
            }
            return route;
        } catch (TradeException e) {
            if (e.reason() == TradeException.Reason.UNANSWERED) {
                throw e;
            }
            problems.add(row.line(), String.valueOf(e.getMessage()));
            return Optional.empty();
        }
    }

    /** Rows run in no particular order, so a payer cannot count on what other rows pay it. */
    private static void requireFunds(Account payer, List<PaymentRow> owed, FileProblems problems) {
        BigInteger total = owed.stream()
                .map(row -> BigInteger.valueOf(row.payment().transfer().amount()))
                .reduce(BigInteger.ZERO, BigInteger::add);
        if (total.compareTo(BigInteger.valueOf(payer.balance())) > 0) {
            int scale = owed.getFirst().scale();
            problems.add(
                    owed.getFirst().line(),
                    "from here on account %d is to pay %s %s in all, and has %s"
                            .formatted(
                                    payer.number(),
                                    Amounts.grouped(total, scale),
                                    payer.asset(),
                                    Amounts.grouped(payer.balance(), scale)));
        }
    }

    private static void requireEnough(List<Signer> signers, Account payer, PaymentRow first, FileProblems problems) {
        if (signers.size() < payer.keys().threshold()) {
            problems.add(
                    first.line(),
                    "this folder cannot sign for account " + payer.number() + ". Give its keys with --key");
        }
    }
}

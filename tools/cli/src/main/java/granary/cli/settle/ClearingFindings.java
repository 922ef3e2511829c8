package granary.cli.settle;

import granary.cli.terminal.TextTable;
import granary.client.trade.Amounts;
import granary.client.trade.ClearingPlan;
import granary.client.trade.ProofBundle;
import granary.protocol.register.Account;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Operation;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** What {@code clearing draft} tells the exchange before anybody signs: who is short or stopped, and which holds are left out. */
final class ClearingFindings {
    private static final int MOST_HOLDS_SHOWN = 50;

    private record Obstacle(long house, long account, BigInteger net, String reason) {}

    private final ClearingPlan.Paired paired;
    private final ProofBundle records;
    private final long closesMillis;

    /** The accounts over which the ledger would refuse the clearing. */
    private final List<Obstacle> stopped = new ArrayList<>();

    /** The creditors whose positions the ledger would pay to the house. */
    private final List<Obstacle> unpaid = new ArrayList<>();

    /** @param accounts all those of the plan */
    ClearingFindings(
            ClearingPlan plan,
            ClearingPlan.Paired paired,
            Map<Long, Account> accounts,
            ProofBundle records,
            long closesMillis) {
        this.paired = paired;
        this.records = records;
        this.closesMillis = closesMillis;
        boolean housesKeep = Operation.Clear.housesKeepUnpaid(
                records.epoch().version(),
                plan.houses(),
                house -> Optional.of(records.account(house).keys()));
        ProofBundle known = records.withAccounts(accounts);
        for (long house : plan.houses()) {
            records.account(house)
                    .whyCannotPay()
                    .ifPresent(
                            reason -> stopped.add(new Obstacle(house, house, BigInteger.ZERO, "the house " + reason)));
            plan.netsOf(house).forEach((number, net) -> {
                Account account = known.account(number);
                if (net.signum() < 0 && account.issuerFlags().frozen()) {
                    stopped.add(new Obstacle(house, number, net, "it is frozen by the issuer of " + account.asset()));
                } else if (net.signum() > 0) {
                    whyCannotGet(account, net)
                            .ifPresent(reason -> (housesKeep ? unpaid : stopped)
                                    .add(new Obstacle(house, number, net, "it " + reason)));
                }
            });
        }
    }

    boolean stopTheClearing() {
        return !paired.shortfalls().isEmpty() || !stopped.isEmpty();
    }

    /** Adds the findings to the JSON, and returns them as paragraphs. */
    List<String> report(ObjectNode json) {
        var paragraphs = new ArrayList<String>();
        if (stopTheClearing()) {
            shortfalls(json.putArray("short"), paragraphs);
            obstacles(
                    stopped,
                    "The ledger would refuse the clearing over these accounts:",
                    json.putArray("stopped"),
                    paragraphs);
        }
        obstacles(
                unpaid,
                "These accounts cannot be paid. Unless that changes, the house gets their positions, and owes them:",
                json.putArray("cannot_be_paid"),
                paragraphs);
        unusedHolds(json.putArray("unused_holds"), paragraphs);
        return paragraphs;
    }

    private Optional<String> whyCannotGet(Account account, BigInteger net) {
        boolean overflows =
                net.add(BigInteger.valueOf(account.balance() + account.held())).bitLength() >= Long.SIZE;
        return account.whyCannotBePaid(records.asset(account.asset()))
                .or(() -> overflows ? Optional.of("would have more than the largest balance") : Optional.empty());
    }

    private void shortfalls(ArrayNode items, List<String> paragraphs) {
        TextTable table = new TextTable().row("Account", "Asset", "Owes", "Set aside", "Short by");
        for (ClearingPlan.Shortfall each : paired.shortfalls()) {
            BigInteger counted = BigInteger.valueOf(each.setAside());
            String owed = format(each.owed(), each.house());
            String setAside = format(counted, each.house());
            String lacking = format(each.owed().subtract(counted), each.house());
            add(items, each.account(), each.house())
                    .put("owes", owed)
                    .put("set_aside", setAside)
                    .put("short_by", lacking);
            table.row(each.account(), assetOf(each.house()), owed, setAside, lacking);
        }
        if (!items.isEmpty()) {
            paragraphs.add("These accounts owe more than they have set aside in holds that count:\n" + table);
        }
    }

    private void obstacles(List<Obstacle> obstacles, String heading, ArrayNode items, List<String> paragraphs) {
        TextTable table = new TextTable().row("Account", "Asset", "Position", "Why");
        for (Obstacle each : obstacles) {
            String position = format(each.net(), each.house());
            add(items, each.account(), each.house()).put("position", position).put("reason", each.reason());
            table.row(each.account(), assetOf(each.house()), position, each.reason());
        }
        if (!items.isEmpty()) {
            paragraphs.add(heading + "\n" + table);
        }
    }

    /** Without a draft, only the holds of those who are short matter, and all of those are shown. */
    private void unusedHolds(ArrayNode items, List<String> paragraphs) {
        Set<Long> lacking = paired.shortfalls().stream()
                .map(ClearingPlan.Shortfall::account)
                .collect(Collectors.toSet());
        int mostShown = stopTheClearing() ? Integer.MAX_VALUE : MOST_HOLDS_SHOWN;
        TextTable table = new TextTable().row("Account", "Asset", "Amount", "Hold", "Why");
        for (ClearingPlan.UnusedHold each : paired.unused()) {
            long account = each.hold().terms().from();
            if (stopTheClearing() && !lacking.contains(account)) {
                continue;
            }
            String amount = format(BigInteger.valueOf(each.hold().remaining()), each.house());
            add(items, account, each.house())
                    .put("hold", each.hold().id().toString())
                    .put("amount", amount)
                    .put("reason", reasonFor(each));
            if (items.size() <= mostShown) {
                table.row(account, assetOf(each.house()), amount, each.hold().id(), reasonFor(each));
            }
        }
        if (!items.isEmpty()) {
            paragraphs.add((stopTheClearing()
                            ? "These holds of theirs do not count:\n"
                            : "The draft leaves these holds as they are:\n")
                    + table
                    + (items.size() > mostShown
                            ? "\n%,d more are not shown. --json lists all.".formatted(items.size() - mostShown)
                            : ""));
        }
    }

    private String reasonFor(ClearingPlan.UnusedHold unused) {
        Operation.PlaceHold terms = unused.hold().terms();
        Instant expires = Instant.ofEpochMilli(terms.expiresMillis());
        return switch (unused.cause()) {
            case NOT_GOVERNED ->
                "its payee is %d, its poster %d and its releaser %d, but all three must be the house, %d"
                        .formatted(terms.to(), terms.poster(), terms.releaser(), unused.house());
            case EXPIRES_TOO_SOON ->
                "it expires at %s, before this draft's deadline of %s. It counts with an earlier --until"
                        .formatted(expires, Instant.ofEpochMilli(closesMillis));
            case TOO_MANY -> "a transaction has no room for so many holds. One larger hold counts in their place";
            case LATER_DAY ->
                "it is for a later day: it "
                        + (terms.expiresMillis() == Operation.PlaceHold.NEVER
                                ? "never expires"
                                : "expires at " + expires);
            case NO_POSITION_LEFT -> "it is not needed, but no position is left in which to release it";
        };
    }

    private ObjectNode add(ArrayNode items, long account, long house) {
        return items.addObject()
                .put("account", account)
                .put("asset", assetOf(house).toString());
    }

    private AssetId assetOf(long house) {
        return records.account(house).asset();
    }

    private String format(BigInteger minorUnits, long house) {
        return Amounts.format(minorUnits, records.scale(assetOf(house)));
    }
}

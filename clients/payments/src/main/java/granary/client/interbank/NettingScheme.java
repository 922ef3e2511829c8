package granary.client.interbank;

import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.client.trade.TradeException.Reason;
import granary.protocol.register.Account;
import granary.protocol.transaction.AssetId;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The accounts with which some banks have agreed to settle by netting. Each is a bank's own, and that bank manages it.
 * An account's role follows from its asset and its member, which never change.
 *
 * @param asset the money in which differences are paid
 * @param settlement by bank, its account of that money
 * @param own by bank, the account into which its own money comes back
 * @param claims the accounts in which a bank holds another's money
 */
public record NettingScheme(
        AssetId asset, SortedMap<Integer, Account> settlement, SortedMap<Integer, Account> own, List<Account> claims) {

    /** Parses {@code {"settlement_asset": "USD@44", "accounts": [...]}}. */
    public static NettingScheme read(String json, ProofBundle proofBundle) {
        try {
            JsonNode scheme = JsonMapper.shared().readTree(json);
            require(
                    scheme.size() == 2
                            && scheme.path("settlement_asset").isString()
                            && scheme.path("accounts").isArray(),
                    "a scheme has a \"settlement_asset\" and a list of \"accounts\", and nothing else");
            return of(
                    AssetId.parse(scheme.get("settlement_asset").stringValue()),
                    scheme.get("accounts")
                            .valueStream()
                            .map(JsonNode::longValue)
                            .toList(),
                    proofBundle);
        } catch (JacksonException e) {
            throw new TradeException(Reason.MALFORMED, "the scheme must be JSON, with numbers for its accounts");
        }
    }

    public static NettingScheme of(AssetId asset, List<Long> numbers, ProofBundle proofBundle) {
        require(new HashSet<>(numbers).size() == numbers.size(), "the scheme names an account twice");
        List<Account> accounts =
                numbers.stream().sorted().map(proofBundle::account).toList();
        var settlement = new TreeMap<Integer, Account>();
        var own = new TreeMap<Integer, Account>();
        for (Account account : accounts) {
            ParExchange.require(account.asset(), asset, proofBundle);
            if (account.asset().equals(asset)) {
                putOnly(settlement, account);
            } else if (account.asset().member() == account.member()) {
                putOnly(own, account);
            }
        }
        List<Account> claims = accounts.stream()
                .filter(account -> !settlement.containsValue(account) && !own.containsValue(account))
                .toList();
        for (Account claim : claims) {
            int debtor = claim.asset().member();
            requireAccount(own, debtor, claim.asset());
            requireAccount(settlement, debtor, asset);
            requireAccount(settlement, claim.member(), asset);
        }
        return new NettingScheme(asset, settlement, own, claims);
    }

    private static void putOnly(Map<Integer, Account> byBank, Account account) {
        require(
                byBank.put(account.member(), account) == null,
                "the scheme has two accounts of %s for member %d".formatted(account.asset(), account.member()));
    }

    private static void requireAccount(Map<Integer, Account> byBank, int bank, AssetId asset) {
        require(
                byBank.containsKey(bank),
                "the scheme needs an account of %s that member %d manages".formatted(asset, bank));
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new TradeException(Reason.MALFORMED, otherwise);
        }
    }
}

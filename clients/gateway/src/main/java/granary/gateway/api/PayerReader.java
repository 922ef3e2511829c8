package granary.gateway.api;

import granary.client.AccountFinder;
import granary.client.GranaryClient;
import granary.client.sign.Wallet;
import granary.gateway.http.ApiCall;
import granary.gateway.http.Problem;
import granary.protocol.crypto.Signer;
import granary.protocol.register.Account;
import granary.protocol.transaction.AssetId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the asset and the signing keys of each payer in a request. Keys can be changed from anywhere, so none is
 * remembered from one request to the next.
 */
record PayerReader(GranaryClient client, Wallet wallet, AssetScaleCache scales) {
    /** The signers are those that the wallet has, which may be fewer than the threshold. */
    record Payer(AssetId asset, int scale, List<Signer> signers, int threshold) {}

    /** Throws unless every payer exists. */
    Map<Long, Payer> of(List<Long> numbers, ApiCall call) {
        Map<Long, Account> present = new AccountFinder(client).find(numbers, call::timeLeft);
        var payers = new HashMap<Long, Payer>();
        for (long number : numbers) {
            Account account = present.get(number);
            if (account == null) {
                throw Problem.UNKNOWN_ACCOUNT.because("there is no account " + number);
            }
            payers.computeIfAbsent(number, _ -> payer(account, call));
        }
        return payers;
    }

    private Payer payer(Account account, ApiCall call) {
        return new Payer(
                account.asset(),
                scales.scaleOf(account.asset(), call.timeLeft()),
                wallet.signersFor(account),
                account.keys().threshold());
    }
}

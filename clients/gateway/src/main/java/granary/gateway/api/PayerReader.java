package granary.gateway.api;

import granary.client.AccountFinder;
import granary.client.GranaryClient;
import granary.client.keys.PaymentKeys;
import granary.client.sign.Wallet;
import granary.gateway.access.Batcher;
import granary.gateway.http.ApiCall;
import granary.gateway.http.Problem;
import granary.protocol.crypto.Signer;
import granary.protocol.register.Account;
import granary.protocol.transaction.AssetId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Finds the asset and the signing keys of each payer in a request. Keys can be changed from anywhere, so none is
 * remembered from one request to the next. A caller's requests that wait together share their reads, all of which are sent
 * after those requests began. This class is thread-safe.
 */
final class PayerReader {
    private final GranaryClient client;
    private final GranaryClient reader;
    private final AccountFinder finder;
    private final Wallet wallet;
    private final AssetScaleCache scales;
    private final Map<Sharers, Batcher<Wanted, Map<Long, Account>>> batchers = new ConcurrentHashMap<>();

    /** A payment waits neither for another caller's payers, nor for the thousands of its own caller's bulks. */
    private record Sharers(String caller, boolean bulk) {}

    private record Wanted(List<Long> numbers, Supplier<Duration> timeLeft) {}

    /** The signers are those that the wallet has, which may be fewer than the threshold. */
    record Payer(AssetId asset, int scale, List<Signer> signers, int threshold, long balance) {}

    PayerReader(GatewayServices services, Wallet wallet, AssetScaleCache scales) {
        client = services.client();
        reader = services.payerClient();
        finder = new AccountFinder(reader);
        this.wallet = wallet;
        this.scales = scales;
    }

    /** Throws unless the payer is among the accounts that were read. */
    Payer payer(long number, Map<Long, Account> present, ApiCall call) {
        Account account = present.get(number);
        if (account == null) {
            throw Problem.UNKNOWN_ACCOUNT.because("there is no account " + number);
        }
        return new Payer(
                account.asset(),
                scales.scaleOf(account.asset(), call.timeLeft()),
                wallet.signersFor(account),
                account.keys().threshold(),
                account.balance());
    }

    /** Leaves out the accounts that do not exist. */
    Map<Long, Account> read(List<Long> numbers, ApiCall call) {
        try {
            return batchers.computeIfAbsent(
                            new Sharers(call.callerName(), numbers.size() > 1), _ -> new Batcher<>(this::readAll))
                    .submit(new Wanted(numbers, PaymentKeys.within(call.timeLeft())))
                    .orTimeout(call.timeLeft().toNanos(), TimeUnit.NANOSECONDS)
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof TimeoutException
                    ? Problem.UNANSWERED.because("no executor proved a fresh answer"
                            + reader.obstacle().map(words -> ". " + words).orElse(""))
                    : e;
        }
    }

    private Map<Long, Account> readAll(List<Wanted> batch) {
        Duration longest = batch.stream()
                .map(each -> each.timeLeft.get())
                .max(Duration::compareTo)
                .orElseThrow();
        reader.raiseFloor(client.seen());
        Map<Long, Account> found = finder.find(
                batch.stream().flatMap(each -> each.numbers.stream()).toList(), PaymentKeys.within(longest));
        // A mistake that these accounts show is judged against the key log at this floor.
        client.raiseFloor(reader.seen());
        return found;
    }
}

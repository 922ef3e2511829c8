package granary.client.keys;

import granary.client.GranaryClient;
import granary.client.trade.TradeException;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Lets an application pay once for each key of its own, from any number of processes, with nothing stored but a cache.
 * All of a member's applications share these keys, which are apart from its gateways'. The class is thread-safe, and
 * its methods block. They throw a {@link TradeException} if the time ran out before anything was sent.
 */
public final class KeyedPayer implements AutoCloseable {
    private static final String KIND = "application";

    private final Genesis genesis;
    private final PaymentKeys keys;
    private final PaymentSecret secret;

    /** Thrown if a key was first used for another request. That one may have paid. */
    public static final class KeyReusedException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        KeyReusedException(String key, KeyUse use) {
            super("the key '%s' was used for another request, by transaction %s"
                    .formatted(key, use.transaction().id()));
        }
    }

    KeyedPayer(Path cacheFolder, KeyLedger ledger, Claimant claimant) {
        genesis = claimant.genesis();
        secret = claimant.secret();
        keys = PaymentKeys.open(cacheFolder, ledger, claimant);
    }

    /** The client must be that member's, and the key its first. The folder may be empty, shared, or a copy of any age. */
    public static KeyedPayer open(
            Path cacheFolder, GranaryClient client, Genesis genesis, int member, Signer memberKey) {
        return open(cacheFolder, client, genesis, member, memberKey, PaymentSecret.of(client.epoch(), memberKey));
    }

    /** Does as the other form, also for a member whose key a charter has replaced. */
    public static KeyedPayer open(
            Path cacheFolder,
            GranaryClient client,
            Genesis genesis,
            int member,
            Signer memberKey,
            PaymentSecret secret) {
        return new KeyedPayer(
                cacheFolder, KeyLedger.of(client), new Claimant(genesis, member, memberKey, secret, KeyLog.REQUESTS));
    }

    public KeyAnswer transfer(
            String key, Operation.Transfer transfer, String reference, Signer payer, Duration timeout) {
        return submit(key, transfer.from(), List.of(transfer), reference, List.of(payer), timeout);
    }

    /** Runs the operations unless the key has been used, and returns its one use. A retry may have other signers. */
    public KeyAnswer submit(
            String key,
            long origin,
            List<Operation> operations,
            String reference,
            List<Signer> signers,
            Duration timeout) {
        Fingerprint request = secret.fingerprint(
                KIND,
                out -> out.i64(origin).u8(operations.size()).each(operations).text(reference));
        Supplier<Duration> timeLeft = PaymentKeys.within(timeout);
        KeyAnswer answer = keys.use(List.of(keyOf(key)), timeLeft, attempt -> {
                    var body = new TransactionBody(
                            TransactionBody.networkTag(genesis),
                            attempt.newId(),
                            origin,
                            signers.stream().map(Signer::publicKey).toList(),
                            operations,
                            reference,
                            Bytes.EMPTY,
                            attempt.claim(0, request));
                    return TimedSigning.await(
                            TimedSigning.begin(() -> Transaction.signTogether(genesis, List.of(body), signers)),
                            timeLeft);
                })
                .getFirst();
        if (answer instanceof KeyAnswer.Used used
                && !used.use().note()
                && !used.use().fingerprint().equals(request)) {
            throw new KeyReusedException(key, used.use());
        }
        return answer;
    }

    /** Returns the key's use, if anybody had seen one saved when this call began. It never pays. */
    public Optional<KeyUse> find(String key, Duration timeout) {
        return keys.viewNow(PaymentKeys.within(timeout)).find(keyOf(key));
    }

    /** Uses up the key unless it has been used, so that no attempt on its way can pay, and returns its one use. */
    public KeyAnswer cancel(String key, Duration timeout) {
        return keys.write(List.of(KeyedNote.cancelling(keyOf(key))), PaymentKeys.within(timeout))
                .getFirst();
    }

    @Override
    public void close() {
        keys.close();
    }

    private PaymentKey keyOf(String key) {
        return secret.key(KIND, key);
    }
}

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
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Lets an application pay once for each key of its own, from any number of processes, with nothing stored but a cache.
 * All of a member's applications share these keys, which are apart from its gateways'. The class is thread-safe, and
 * its methods block. They throw a {@link TradeException} if the time ran out before anything was sent.
 */
public final class KeyedPayer implements AutoCloseable {
    private final Genesis genesis;
    private final PaymentKeys keys;
    private final ApplicationKeys names;
    private final StoredReturns storedReturns;

    /** Thrown if a key was first used for another request. That one may have paid. */
    public static final class KeyReusedException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        KeyReusedException(String key, KeyUse use) {
            super("the key '%s' was used for another request, by transaction %s"
                    .formatted(key, use.transaction().id()));
        }
    }

    KeyedPayer(Path cacheFolder, KeyLedger ledger, StoredReturns storedReturns, Claimant claimant) {
        this.storedReturns = storedReturns;
        genesis = claimant.genesis();
        names = new ApplicationKeys(claimant.secret());
        keys = PaymentKeys.open(cacheFolder, ledger, claimant);
    }

    /** The client must be that member's, and the key its first. The folder may be empty, shared, or a copy of any age. */
    public static KeyedPayer open(
            Path cacheFolder, GranaryClient client, Genesis genesis, int member, Signer memberKey) {
        PaymentSecret.requireAdmitted(client.epoch(), member);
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
                cacheFolder,
                KeyLedger.of(client),
                StoredReturns.of(client),
                new Claimant(genesis, member, memberKey, secret, KeyLog.REQUESTS));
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
        Fingerprint request = names.request(origin, operations, reference);
        Supplier<Duration> timeLeft = PaymentKeys.within(timeout);
        requireKnown(key, timeLeft);
        KeyAnswer answer = asItRan(keys.use(List.of(keyOf(key)), timeLeft, attempt -> {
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
                .getFirst());
        if (answer instanceof KeyAnswer.Used used
                && !used.use().note()
                && !used.use().fingerprint().equals(request)
                && !used.use().fingerprint().equals(names.requestWithEvidence(origin, operations, reference))
                && !storedReturns.wereMadeBy(used.use(), origin, operations, reference, timeLeft)) {
            throw new KeyReusedException(key, used.use());
        }
        return answer;
    }

    /** Returns the key's use, if anybody had seen one saved when this call began. It never pays. */
    public Optional<KeyUse> find(String key, Duration timeout) {
        Supplier<Duration> timeLeft = PaymentKeys.within(timeout);
        requireKnown(key, timeLeft);
        return keys.viewNow(timeLeft).find(keyOf(key)).map(KeyedPayer::asItRan);
    }

    /** Uses up the key unless it has been used, so that no attempt on its way can pay, and returns its one use. */
    public KeyAnswer cancel(String key, Duration timeout) {
        Supplier<Duration> timeLeft = PaymentKeys.within(timeout);
        requireKnown(key, timeLeft);
        return asItRan(
                keys.write(List.of(KeyedNote.cancelling(keyOf(key))), timeLeft).getFirst());
    }

    @Override
    public void close() {
        keys.close();
    }

    /** Until the journals of release 0.2 are imported, a key that the log lacks may have paid. */
    private void requireKnown(String key, Supplier<Duration> timeLeft) {
        Predicate<KeyView> knows = view -> view.find(ApplicationKeys.IMPORTED)
                .or(() -> view.find(keyOf(key)))
                .filter(use -> use.height() <= view.height())
                .isPresent();
        if (keys.claimant().predatesPaymentKeys()
                && !knows.test(keys.view(timeLeft))
                && !knows.test(keys.viewNow(timeLeft))) {
            throw new TradeException(
                    TradeException.Reason.UNANSWERED,
                    "a PaymentJournal of release 0.2 may have paid this key. In the member's folder, run 'granary upgrade"
                            + " --java-journals FOLDER...' with the journals of all its Java programs, or with none if they kept none");
        }
    }

    private static KeyAnswer asItRan(KeyAnswer answer) {
        return answer instanceof KeyAnswer.Used used ? new KeyAnswer.Used(asItRan(used.use()), used.own()) : answer;
    }

    /** An imported note stands for its transaction, whose time it does not have. */
    private static KeyUse asItRan(KeyUse use) {
        return Note.in(use).orElse(null) instanceof Note.Earlier old
                ? new KeyUse(
                        use.keys(),
                        use.fingerprint(),
                        Bytes.EMPTY,
                        false,
                        old.transaction(),
                        old.outcome().orElseThrow(),
                        old.height(),
                        old.position(),
                        use.timeMillis())
                : use;
    }

    private PaymentKey keyOf(String key) {
        return names.key(key);
    }
}

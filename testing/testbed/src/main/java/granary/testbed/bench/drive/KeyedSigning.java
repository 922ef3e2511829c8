package granary.testbed.bench.drive;

import granary.client.GranaryClient;
import granary.client.keys.Claimant;
import granary.client.keys.KeyView;
import granary.client.keys.PaymentKeys;
import granary.client.keys.PaymentSecret;
import granary.client.sign.SigningMode;
import granary.client.sign.SigningQueue;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signer;
import granary.protocol.keys.Claim;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;

/**
 * Gives each of a member's transfers a payment key, as a gateway does: the key is looked up in a cache on disk that
 * follows the member's log, and the member signs the claims that have gathered.
 */
public final class KeyedSigning implements AutoCloseable {
    /** What a claim with one key and its own signature add to a transaction. */
    public static final int MIN_BYTES = 77 + Authorisation.encodedBytes(0, 1);

    private static final int MAX_PATH_HASHES = Integer.numberOfTrailingZeros(Authorisation.MAX_BODIES);
    private static final long GATHER_MILLIS = 5;

    /** It is for the run to give up on a transfer. */
    private static final Duration PATIENCE = Duration.ofDays(1);

    private record Waiting(Transaction transaction, CompletableFuture<Transaction> claimed) {}

    private final Claimant claimant;
    private final PaymentSecret secret;
    private final PaymentKeys keys;
    private final SigningQueue accounts;
    private final Executor later;
    private final Queue<Waiting> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean scheduled = new AtomicBoolean();
    private final LongAdder signaturesMade = new LongAdder();

    /** The claims' tree is always filled to this size, so that every transaction has the same length. */
    private final int claimsTogether;

    /** The claim's path takes the room that a bare keyed transfer leaves, or half of it if accounts share signatures too. */
    KeyedSigning(
            Path cacheFolder,
            GranaryClient client,
            Claimant claimant,
            SigningMode signing,
            int transactionBytes,
            int spareBytes,
            Executor threads) {
        this.claimant = claimant;
        secret = PaymentSecret.of(claimant.genesis(), claimant.memberKey());
        keys = PaymentKeys.open(cacheFolder, client, claimant);
        claimsTogether =
                1 << Math.min(MAX_PATH_HASHES, spareBytes / Hash.BYTES / (signing == SigningMode.EACH ? 1 : 2));
        accounts = new SigningQueue(
                claimant.genesis(), signing, transactionBytes - Authorisation.encodedBytes(0, claimsTogether), threads);
        later = CompletableFuture.delayedExecutor(GATHER_MILLIS, TimeUnit.MILLISECONDS, threads);
    }

    CompletableFuture<Transaction> sign(TransactionBody body, Signer payer) {
        return keys.latest()
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> CompletableFuture.supplyAsync(
                        () -> keys.view(PaymentKeys.within(PATIENCE)), Thread::startVirtualThread))
                .thenCompose(view -> accounts.sign(body.withClaim(claim(body, view)), payer))
                .thenCompose(this::enqueue);
    }

    long signaturesMade() {
        return accounts.signaturesMade() + signaturesMade.sum();
    }

    @Override
    public void close() {
        keys.close();
    }

    /** A retry sends the same bytes, so no key is ever claimed twice. */
    private Claim claim(TransactionBody body, KeyView view) {
        PaymentKey key = secret.key("bench", out -> out.put(body.id()).each(body.operations()));
        if (view.find(key).isPresent()) {
            throw new IllegalStateException("the cache has a key that was never sent, for " + body.id());
        }
        Fingerprint request = secret.fingerprint("bench", out -> out.each(body.operations()));
        return new Claim(
                claimant.member(),
                claimant.log(),
                claimant.memberKey().publicKey(),
                view.timeMillis(),
                List.of(key),
                request,
                Bytes.EMPTY);
    }

    private CompletableFuture<Transaction> enqueue(Transaction transaction) {
        var one = new Waiting(transaction, new CompletableFuture<>());
        waiting.add(one);
        if (!scheduled.getAndSet(true)) {
            later.execute(this::signWaiting);
        }
        return one.claimed();
    }

    private void signWaiting() {
        scheduled.set(false);
        for (List<Waiting> some = take(); !some.isEmpty(); some = take()) {
            var hashes = new ArrayList<Hash>(claimsTogether);
            some.forEach(one -> hashes.add(one.transaction().key().bodyHash()));
            while (hashes.size() < claimsTogether) {
                hashes.add(Hash.ZERO);
            }
            List<Authorisation> signed = Authorisation.signClaims(claimant.genesis(), claimant.memberKey(), hashes);
            signaturesMade.increment();
            for (int index = 0; index < some.size(); index++) {
                Waiting one = some.get(index);
                one.claimed().complete(one.transaction().withClaimAuthorisation(signed.get(index)));
            }
        }
    }

    private List<Waiting> take() {
        var some = new ArrayList<Waiting>();
        for (Waiting next; some.size() < claimsTogether && (next = waiting.poll()) != null; ) {
            some.add(next);
        }
        return some;
    }
}

package granary.testbed.bench.drive;

import granary.client.GranaryClient;
import granary.client.keys.Claimant;
import granary.client.keys.KeyView;
import granary.client.keys.PaymentKeys;
import granary.client.keys.PaymentSecret;
import granary.client.sign.ClaimSigner;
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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Gives each of a member's transfers a payment key, as a gateway does: the key is looked up in a cache on disk that
 * follows the member's log, and the member signs the claims that have gathered.
 */
public final class KeyedSigning implements AutoCloseable {
    /** What a claim with one key and its own signature add to a transaction. */
    public static final int MIN_BYTES = 77 + Authorisation.encodedBytes(0, 1);

    private static final int MAX_PATH_HASHES = Integer.numberOfTrailingZeros(Authorisation.MAX_BODIES);

    /** It is for the run to give up on a transfer. */
    private static final Duration PATIENCE = Duration.ofDays(1);

    private final Claimant claimant;
    private final PaymentSecret secret;
    private final PaymentKeys keys;
    private final SigningQueue accounts;
    private final ClaimSigner claims;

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
        secret = claimant.secret();
        keys = PaymentKeys.open(cacheFolder, client, claimant);
        int claimsTogether =
                1 << Math.min(MAX_PATH_HASHES, spareBytes / Hash.BYTES / (signing == SigningMode.EACH ? 1 : 2));
        accounts = new SigningQueue(
                claimant.genesis(), signing, transactionBytes - Authorisation.encodedBytes(0, claimsTogether), threads);
        claims = ClaimSigner.withTreesOf(claimsTogether, claimant.genesis(), claimant.memberKey(), threads);
    }

    CompletableFuture<Transaction> sign(TransactionBody body, Signer payer) {
        return keys.latest()
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> CompletableFuture.supplyAsync(
                        () -> keys.view(PaymentKeys.within(PATIENCE)), Thread::startVirtualThread))
                .thenCompose(view -> accounts.sign(body.withClaim(claim(body, view)), payer))
                .thenCompose(claims::sign);
    }

    long signaturesMade() {
        return accounts.signaturesMade() + claims.signaturesMade();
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
}

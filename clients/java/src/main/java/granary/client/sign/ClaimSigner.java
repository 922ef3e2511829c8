package granary.client.sign;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;

/**
 * Signs the claims of payment keys with the member's key, once for all that its callers bring at about the same time. Every
 * executor checks each distinct signature, so a signature for each claim would double what a transfer's signatures cost the
 * ledger. It is thread-safe.
 */
public final class ClaimSigner {
    /** This is shorter than the linger of a {@link SigningQueue}, so that what has waited there does not wait again. */
    private static final long LINGER_MILLIS = 18;

    private record Request(Transaction transaction, CompletableFuture<Transaction> signed) {}

    private final Genesis genesis;
    private final Signer memberKey;
    private final int leastLeaves;
    private final int mostLeaves;
    private final LingeringQueue<Request> queue;
    private final LongAdder signaturesMade = new LongAdder();

    public ClaimSigner(Genesis genesis, Signer memberKey, Executor executor) {
        this(genesis, memberKey, 1, Authorisation.MAX_BODIES, executor);
    }

    private ClaimSigner(Genesis genesis, Signer memberKey, int leastLeaves, int mostLeaves, Executor executor) {
        this.genesis = genesis;
        this.memberKey = memberKey;
        this.leastLeaves = leastLeaves;
        this.mostLeaves = mostLeaves;
        queue = new LingeringQueue<>(
                LINGER_MILLIS,
                executor,
                this::signAll,
                (request, e) -> request.signed().completeExceptionally(e));
    }

    /** Returns a signer that fills each tree to that many leaves, a power of two, so that all authorisations have one size. */
    public static ClaimSigner withTreesOf(int leaves, Genesis genesis, Signer memberKey, Executor executor) {
        if (leaves < 1 || leaves > Authorisation.MAX_BODIES || Integer.bitCount(leaves) != 1) {
            throw new IllegalArgumentException("a tree of claims cannot always have " + leaves + " leaves");
        }
        return new ClaimSigner(genesis, memberKey, leaves, leaves, executor);
    }

    /** Completes a transaction that has a claim, and all its signatures but the claim's. */
    public CompletableFuture<Transaction> sign(Transaction transaction) {
        if (transaction.body().claim() == null) {
            throw new IllegalArgumentException("the transaction has no claim");
        }
        var request = new Request(transaction, new CompletableFuture<>());
        queue.add(request);
        return request.signed();
    }

    public long signaturesMade() {
        return signaturesMade.sum();
    }

    /** The key may be in a device that fails. Its failure must reach the waiting callers, and not stop the queue. */
    private void signAll(List<Request> requests) {
        for (int first = 0; first < requests.size(); first += mostLeaves) {
            List<Request> some = requests.subList(first, Math.min(requests.size(), first + mostLeaves));
            try {
                signTogether(some);
            } catch (RuntimeException e) {
                some.forEach(request -> request.signed().completeExceptionally(e));
            }
        }
    }

    private void signTogether(List<Request> requests) {
        var hashes = new ArrayList<Hash>();
        requests.forEach(request -> hashes.add(request.transaction().key().bodyHash()));
        while (hashes.size() < leastLeaves) {
            hashes.add(Hash.ZERO);
        }
        List<Authorisation> authorisations = Authorisation.signClaims(genesis, memberKey, hashes);
        signaturesMade.increment();
        for (int index = 0; index < requests.size(); index++) {
            Request request = requests.get(index);
            request.signed().complete(authorised(request.transaction(), authorisations.get(index)));
        }
    }

    /** A transaction always has room for a signature of its own, but may have none for the path to a shared one. */
    private Transaction authorised(Transaction transaction, Authorisation shared) {
        int pathBytes = Authorisation.encodedBytes(shared.index(), shared.bodies()) - Authorisation.encodedBytes(0, 1);
        if (transaction.bytes().length() + pathBytes <= transaction.body().maxSignedBytes()) {
            return transaction.withClaimAuthorisation(shared);
        }
        signaturesMade.increment();
        return transaction.withClaimAuthorisation(Authorisation.signClaims(
                        genesis, memberKey, List.of(transaction.key().bodyHash()))
                .getFirst());
    }
}

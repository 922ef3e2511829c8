package granary.client.sign;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/**
 * Queues transaction bodies and signs them on a thread pool, several under one signature where the mode allows. It is
 * thread-safe. It uses up to a thread for each core, and gives them up often, so many queues can share a pool fairly.
 *
 * <p>Keep the signed transaction, and retry with that: padding is random, so signing again makes another body.
 */
public final class SigningQueue {
    private static final long LINGER_MILLIS = 20;
    private static final int USUAL_BODY_BYTES = 256;
    private static final int MAX_PATH_HASHES = Integer.numberOfTrailingZeros(Authorisation.MAX_BODIES);

    /** @param spareBytes what is left of the padded size for paths and padding */
    private record Request(
            TransactionBody body, List<Signer> signers, int spareBytes, CompletableFuture<Transaction> signed) {}

    /** Bodies can share signatures if they have the same signers, and room for paths of this length. */
    private record Group(List<PublicKey> signers, int pathHashes) {}

    private final Genesis genesis;
    private final SigningMode signing;
    private final int paddedBytes;
    private final LongAdder signaturesMade = new LongAdder();
    private final LingeringQueue<Request> queue;

    /** Unless {@code paddedBytes} is 0, random bytes of memo bring each signed transaction to exactly that size. */
    public SigningQueue(Genesis genesis, SigningMode signing, int paddedBytes, Executor executor) {
        if (paddedBytes < 0 || paddedBytes > Transaction.MAX_BYTES) {
            throw new IllegalArgumentException("a transaction cannot be padded to " + paddedBytes + " bytes");
        }
        this.genesis = genesis;
        this.signing = signing;
        this.paddedBytes = paddedBytes;
        queue = new LingeringQueue<>(
                signing == SigningMode.SHARED ? LINGER_MILLIS : 0,
                executor,
                this::signSome,
                (request, e) -> request.signed().completeExceptionally(e));
    }

    public CompletableFuture<Transaction> sign(TransactionBody body, Signer signer) {
        return sign(body, List.of(signer));
    }

    /** Takes the signers in the order in which the body names them. Fails if the body is too large. */
    public CompletableFuture<Transaction> sign(TransactionBody body, List<Signer> signers) {
        if (!names(body, signers)) {
            throw new IllegalArgumentException("these are not the signers that the body names");
        }
        int limit = paddedBytes == 0 ? body.maxSignedBytes() : paddedBytes;
        int spareBytes = limit
                - new LayoutWriter(USUAL_BODY_BYTES).put(body).length()
                - signers.size() * Authorisation.encodedBytes(0, 1);
        if (spareBytes < 0) {
            return CompletableFuture.failedFuture(
                    new MalformedException("the signed transaction would not fit in " + limit + " bytes"));
        }
        var request = new Request(body, List.copyOf(signers), spareBytes, new CompletableFuture<>());
        queue.add(request);
        return request.signed();
    }

    public long signaturesMade() {
        return signaturesMade.sum();
    }

    private static boolean names(TransactionBody body, List<Signer> signers) {
        boolean same = signers.size() == body.signers().size();
        for (int index = 0; same && index < signers.size(); index++) {
            same = signers.get(index).publicKey().equals(body.signers().get(index));
        }
        return same;
    }

    private void signSome(List<Request> taken) {
        var groups = new LinkedHashMap<Group, List<Request>>();
        for (Request request : taken) {
            groups.computeIfAbsent(groupOf(request), _ -> new ArrayList<>()).add(request);
        }
        groups.forEach((group, requests) -> {
            int size = 1 << group.pathHashes();
            for (int first = 0; first < requests.size(); first += size) {
                signOrFail(requests.subList(first, Math.min(requests.size(), first + size)));
            }
        });
    }

    private Group groupOf(Request request) {
        int roomForHashes =
                request.spareBytes() / (Hash.BYTES * request.signers().size());
        int pathHashes = signing == SigningMode.EACH ? 0 : Math.min(MAX_PATH_HASHES, roomForHashes);
        return new Group(request.body().signers(), pathHashes);
    }

    /** A signer may be a device that fails. Its failure must reach the waiting callers, and not stop the queue. */
    private void signOrFail(List<Request> requests) {
        try {
            signTogether(requests);
        } catch (RuntimeException e) {
            requests.forEach(request -> request.signed().completeExceptionally(e));
        }
    }

    private void signTogether(List<Request> requests) {
        var bodies = new ArrayList<TransactionBody>(requests.size());
        requests.forEach(request -> bodies.add(padded(request, bodies.size(), requests.size())));
        List<Signer> signers = requests.getFirst().signers();
        List<Transaction> signed = Transaction.signTogether(genesis, bodies, signers);
        signaturesMade.add(signers.size());
        for (int index = 0; index < requests.size(); index++) {
            requests.get(index).signed().complete(signed.get(index));
        }
    }

    private TransactionBody padded(Request request, int index, int bodies) {
        TransactionBody body = request.body();
        if (paddedBytes == 0) {
            return body;
        }
        int pathBytes = Authorisation.encodedBytes(index, bodies) - Authorisation.encodedBytes(0, 1);
        var memo = new byte
                [body.memo().length() + request.spareBytes() - request.signers().size() * pathBytes];
        new SplittableRandom(ThreadLocalRandom.current().nextLong()).nextBytes(memo);
        System.arraycopy(body.memo().array(), 0, memo, 0, body.memo().length());
        return body.withMemo(Bytes.wrap(memo));
    }
}

package granary.protocol.verify;

import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleJoinCache;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.SignatureClaim;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Signable;
import granary.protocol.keys.Claim;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks transactions, pieces and whole batches. Every verdict depends on the bytes and on genesis alone. */
public final class BatchVerifier {
    private static final int RECENT_SLOTS = 256;

    private final Epoch epoch;
    private final SignatureScheme scheme;
    private final BatchCode code;

    /**
     * A signature claim before its message is encoded. Transactions that share one lie close together, so it is encoded
     * once.
     */
    private record Authority(Signable statement, PublicKey key, Signature signature) {
        SignatureClaim claimIn(Epoch epoch) {
            return new SignatureClaim(key, Bytes.wrap(epoch.bytesToSign(statement)), signature);
        }
    }

    BatchVerifier(Epoch epoch, SignatureScheme scheme, BatchCode code) {
        this.epoch = epoch;
        this.scheme = scheme;
        this.code = code;
    }

    public BatchCode code() {
        return code;
    }

    /**
     * Returns a verdict on the form and the signatures of each transaction, in order. The caller checks each id's time
     * window.
     */
    public List<Verdict<Transaction>> transactions(List<Bytes> submitted) {
        List<Verdict<Transaction>> parsed =
                submitted.stream().map(BatchVerifier::parse).toList();
        var wellFormed = new ArrayList<Transaction>();
        for (Verdict<Transaction> verdict : parsed) {
            if (verdict instanceof Verified<Transaction> transaction) {
                wellFormed.add(transaction.value());
            }
        }
        if (faultIn(wellFormed) == null) {
            return parsed;
        }
        return parsed.stream()
                .map(verdict -> verdict instanceof Verified<Transaction> transaction
                        ? Verified.unless(faultIn(List.of(transaction.value())), transaction.value())
                        : verdict)
                .toList();
    }

    /** Checks a piece against the root. Whether its index is the expected one is for the caller to say. */
    public Verdict<Piece> piece(BatchHeader header, Piece piece) {
        return Verified.unless(code.belongs(header, piece) ? null : Fault.BAD_PIECE, piece);
    }

    /**
     * Returns the batch's transactions, or why it is void. The verdict is the same whichever pieces it is made from.
     *
     * @param pieces just enough distinct pieces of this batch
     */
    public Verdict<List<Transaction>> batch(BatchHeader header, List<Verified<Piece>> pieces) {
        return batch(header, pieces, Collectors.toList());
    }

    /**
     * Verifies a batch, keeping only what the collector makes of each transaction. A batch's objects are larger than
     * the processor's cache, and this way each is parsed, checked and dropped while it is there.
     */
    public <A, R> Verdict<R> batch(
            BatchHeader header, List<Verified<Piece>> pieces, Collector<Transaction, A, R> collector) {
        Optional<Bytes> batch =
                code.decode(header, pieces.stream().map(Verified::value).toList());
        if (batch.isEmpty()) {
            return new Rejected<>(Fault.BAD_CODING);
        }
        try {
            A collected = collector.supplier().get();
            BiConsumer<A, Transaction> keep = collector.accumulator();
            int[] work = {0};
            var claims = new ArrayList<SignatureClaim>();
            Fault fault = collectClaims(BatchBytes.parseEach(batch.get().array()), claims, transaction -> {
                MalformedException.require(
                        header.hasEpoch() || transaction.body().claim() == null, "unknown operation");
                work[0] += BatchBytes.workOf(transaction);
                keep.accept(collected, transaction);
            });
            if (fault == null) {
                // A lane pays only for the work that its header declares, so that is compared before any is done.
                fault = work[0] == header.work() ? faultInClaims(claims) : Fault.FALSE_WORK;
            }
            return Verified.unless(fault, collector.finisher().apply(collected));
        } catch (MalformedException e) {
            return new Rejected<>(Fault.MALFORMED);
        }
    }

    private static Verdict<Transaction> parse(Bytes bytes) {
        if (bytes.length() > Transaction.MAX_BYTES) {
            return new Rejected<>(Fault.OVERSIZED);
        }
        try {
            return new Verified<>(Transaction.parse(bytes));
        } catch (MalformedException e) {
            return new Rejected<>(Fault.MALFORMED);
        }
    }

    private @Nullable Fault faultIn(List<Transaction> transactions) {
        var claims = new ArrayList<SignatureClaim>();
        Fault fault = collectClaims(transactions.iterator(), claims, _ -> {});
        return fault == null ? faultInClaims(claims) : fault;
    }

    private @Nullable Fault faultInClaims(List<SignatureClaim> claims) {
        return scheme.verifyAll(claims) ? null : Fault.BAD_SIGNATURE;
    }

    /**
     * A shared signature is checked once. Claims are the same only if key, root and signature bytes all are: otherwise
     * a forged signature would pass wherever a true one for the same root had gone before. Signatures that collide in a
     * cache slot may be checked again, which costs no more than a signature on each transaction would.
     */
    private @Nullable Fault collectClaims(
            Iterator<Transaction> transactions, List<SignatureClaim> claims, Consumer<Transaction> seen) {
        int networkTag = TransactionBody.networkTag(epoch);
        var joins = new MerkleJoinCache();
        var recent = new Authority[RECENT_SLOTS];
        while (transactions.hasNext()) {
            Transaction transaction = transactions.next();
            seen.accept(transaction);
            TransactionBody body = transaction.body();
            if (body.networkTag() != networkTag) {
                return Fault.WRONG_NETWORK;
            }
            Hash bodyHash = transaction.key().bodyHash();
            for (int i = 0; i < body.signers().size(); i++) {
                Authorisation authorisation = transaction.authorisations().get(i);
                Signable statement = authorisation.statementFor(bodyHash, joins);
                if (statement == null) {
                    return Fault.BAD_SIGNATURE;
                }
                addUnlessRecent(
                        new Authority(statement, body.signers().get(i), authorisation.signature()), recent, claims);
            }
            Claim onKeys = body.claim();
            Authorisation ofClaim = transaction.claimAuthorisation();
            if (onKeys != null && ofClaim != null) {
                Signable statement = ofClaim.claimStatementFor(bodyHash, joins);
                if (statement == null) {
                    return Fault.BAD_SIGNATURE;
                }
                addUnlessRecent(new Authority(statement, onKeys.memberKey(), ofClaim.signature()), recent, claims);
            }
        }
        return null;
    }

    private void addUnlessRecent(Authority authority, Authority[] recent, List<SignatureClaim> claims) {
        int slot = authority.signature().bytes()[0] & (RECENT_SLOTS - 1);
        if (!authority.equals(recent[slot])) {
            claims.add(authority.claimIn(epoch));
            recent[slot] = authority;
        }
    }
}

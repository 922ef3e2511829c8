package granary.protocol.verify;

import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.SignatureClaim;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks transactions, pieces and whole batches. A verdict on a batch depends on its bytes, on genesis and on the version of the epoch that its header names. */
public final class BatchVerifier {

    private final Epoch epoch;
    private final SignatureScheme scheme;
    private final BatchCode code;

    /**
     * The lanes that have put a false signature in a batch. Theirs are checked alone from then on, so each can spoil only the
     * joint checks that are under way. This set changes what checking costs, never a verdict.
     */
    private final Set<Principal> forgers = ConcurrentHashMap.newKeySet();

    BatchVerifier(Epoch epoch, SignatureScheme scheme, BatchCode code) {
        this.epoch = epoch;
        this.scheme = scheme;
        this.code = code;
    }

    public BatchCode code() {
        return code;
    }

    /**
     * Returns a verdict on the form and the signatures of each transaction, in order, under this epoch's version. The caller checks each id's time
     * window.
     */
    public List<Verdict<Transaction>> transactions(List<Bytes> submitted) {
        return transactions(submitted, new LayoutWriter());
    }

    /** Gives the same verdicts, and may write {@linkplain SignatureScheme#takeHints hints} for the executors. */
    public List<Verdict<Transaction>> transactions(List<Bytes> submitted, LayoutWriter hints) {
        List<Verdict<Transaction>> parsed =
                submitted.stream().map(this::parseOne).toList();
        var wellFormed = new ArrayList<Transaction>();
        for (Verdict<Transaction> verdict : parsed) {
            if (verdict instanceof Verified<Transaction> transaction) {
                wellFormed.add(transaction.value());
            }
        }
        if (faultIn(wellFormed, hints) == null) {
            return parsed;
        }
        return parsed.stream()
                .map(verdict -> verdict instanceof Verified<Transaction> transaction
                        ? Verified.unless(faultIn(List.of(transaction.value()), hints), transaction.value())
                        : verdict)
                .toList();
    }

    /** Checks that these are the transactions with those keys, in that order, and that their signatures are true. */
    public Verdict<List<Transaction>> transactionsWith(List<TransactionKey> keys, List<Bytes> offered) {
        var parsed = new ArrayList<Transaction>();
        for (Bytes bytes : offered) {
            if (parsed.size() == keys.size()
                    || !(parseOne(bytes) instanceof Verified<Transaction> one)
                    || !one.value().key().equals(keys.get(parsed.size()))) {
                return new Rejected<>(Fault.BAD_PROOF);
            }
            parsed.add(one.value());
        }
        return Verified.unless(
                parsed.size() < keys.size() ? Fault.BAD_PROOF : faultIn(parsed, new LayoutWriter()),
                List.copyOf(parsed));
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
        return signatures(List.of(parse(header, pieces, collector))).getFirst();
    }

    /** Does the first half of what {@link #batch} does. The caller has verified that the header is its disperser's. */
    public <A, R> ParsedBatch<R> parse(
            BatchHeader header, List<Verified<Piece>> pieces, Collector<Transaction, A, R> collector) {
        Optional<Bytes> batch =
                code.decode(header, pieces.stream().map(Verified::value).toList());
        if (batch.isEmpty()) {
            return ParsedBatch.rejected(header.disperser(), Fault.BAD_CODING);
        }
        A collected = collector.supplier().get();
        BiConsumer<A, Transaction> keep = collector.accumulator();
        var claims = new ClaimCollector(epoch);
        Fault fault = faultInForm(header, batch.get(), claims, transaction -> keep.accept(collected, transaction));
        return fault == null
                ? new ParsedBatch<>(
                        header.disperser(),
                        claims.claims(),
                        new Verified<>(collector.finisher().apply(collected)))
                : ParsedBatch.rejected(header.disperser(), fault);
    }

    /** Returns the verdict on each batch, in order. It is the same whichever others it is checked with, and cheaper with more. */
    public <R> List<Verdict<R>> signatures(List<ParsedBatch<R>> batches) {
        List<ParsedBatch<R>> joined = batches.stream()
                .filter(batch -> !forgers.contains(batch.disperser))
                .toList();
        var claims = new ArrayList<SignatureClaim>();
        joined.forEach(batch -> claims.addAll(batch.claims));
        List<ParsedBatch<R>> signed = joined.size() > 1 && scheme.verifyAll(claims) ? joined : List.of();
        return batches.stream()
                .map(batch -> signed.contains(batch) ? batch.ifSigned : alone(batch))
                .toList();
    }

    private <R> Verdict<R> alone(ParsedBatch<R> batch) {
        if (batch.claims.isEmpty() || scheme.verifyAll(batch.claims)) {
            return batch.ifSigned;
        }
        forgers.add(batch.disperser);
        return new Rejected<>(Fault.BAD_SIGNATURE);
    }

    private @Nullable Fault faultInForm(
            BatchHeader header, Bytes batch, ClaimCollector claims, Consumer<Transaction> keep) {
        int work = 0;
        try {
            for (var in = new LayoutReader(batch.array()); in.remaining() > 0; ) {
                List<Transaction> next = BatchBytes.parseNext(batch.array(), in);
                next.forEach(transaction -> requireKnown(transaction.body(), header));
                for (Transaction transaction : next) {
                    MalformedException.require(
                            header.hasEpoch() || transaction.body().claim() == null, "unknown operation");
                    work += BatchBytes.workOf(transaction);
                    keep.accept(transaction);
                    Fault fault = claims.add(transaction);
                    if (fault != null) {
                        return fault;
                    }
                }
            }
        } catch (MalformedException e) {
            return Fault.MALFORMED;
        }
        // A lane pays only for the work that its header declares, so that is compared before any is done.
        return work == header.work() ? null : Fault.FALSE_WORK;
    }

    /** This is the one gate by which a later version's transactions are kept from the rules. A batch that was void stays void for ever. */
    private void requireKnown(TransactionBody body, BatchHeader header) {
        int version = body.version();
        MalformedException.require(
                version == ProtocolVersions.FIRST
                        || version <= epoch.at(header.epochNumber()).version(),
                "unknown operation");
    }

    private Verdict<Transaction> parseOne(Bytes bytes) {
        try {
            Transaction transaction = Transaction.parse(bytes);
            return Verified.unless(
                    transaction.body().version() <= epoch.version() ? null : Fault.INACTIVE_VERSION, transaction);
        } catch (MalformedException e) {
            return new Rejected<>(bytes.length() > Transaction.MAX_BYTES ? Fault.OVERSIZED : Fault.MALFORMED);
        }
    }

    private @Nullable Fault faultIn(List<Transaction> transactions, LayoutWriter hints) {
        var claims = new ClaimCollector(epoch);
        for (Transaction transaction : transactions) {
            Fault fault = claims.add(transaction);
            if (fault != null) {
                return fault;
            }
        }
        return scheme.verifyAll(claims.claims(), hints) ? null : Fault.BAD_SIGNATURE;
    }
}

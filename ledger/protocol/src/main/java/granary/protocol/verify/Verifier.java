package granary.protocol.verify;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collector;
import java.util.stream.IntStream;

/** The entry point to all verification for one network, with one verifier for each kind of signed data or proof. */
public final class Verifier {
    private final Epoch epoch;
    private final StorageVerifier storage;
    private final OrderingVerifier ordering;
    private final ExecutionVerifier execution;
    private final OutcomeVerifier outcomes;
    private final RegisterVerifier register;
    private final StatementVerifier statements;
    private final BatchVerifier batches;

    public Verifier(Epoch epoch, SignatureScheme scheme) {
        this(epoch, scheme, new BatchCode(epoch));
    }

    public Verifier(Epoch epoch, SignatureScheme scheme, BatchCode code) {
        this.epoch = epoch;
        storage = new StorageVerifier(epoch, scheme);
        ordering = new OrderingVerifier(epoch, scheme);
        execution = new ExecutionVerifier(epoch, scheme, ordering);
        outcomes = new OutcomeVerifier(new CommitteeVerifier(epoch, epoch.execution(), scheme), execution);
        register = new RegisterVerifier(execution);
        statements = new StatementVerifier(execution, register);
        batches = new BatchVerifier(epoch, scheme, code);
    }

    public Genesis genesis() {
        return epoch.genesis();
    }

    public Epoch epoch() {
        return epoch;
    }

    public StorageVerifier storage() {
        return storage;
    }

    public OrderingVerifier ordering() {
        return ordering;
    }

    public ExecutionVerifier execution() {
        return execution;
    }

    public OutcomeVerifier outcomes() {
        return outcomes;
    }

    public RegisterVerifier register() {
        return register;
    }

    public StatementVerifier statements() {
        return statements;
    }

    public BatchVerifier batches() {
        return batches;
    }

    public Verdict<Evidence> evidence(Evidence evidence) {
        boolean proven = switch (evidence) {
            case Evidence.ConflictingVotes(var first, var second) ->
                first.signer() == second.signer()
                        && first.statement().conflictsWith(second.statement())
                        && ordering.vote(first).holds()
                        && ordering.vote(second).holds();
            case Evidence.ConflictingRoots(var first, var second) ->
                first.signer() == second.signer()
                        && first.statement().conflictsWith(second.statement())
                        && execution.attestation(first).holds()
                        && execution.attestation(second).holds();
            case Evidence.FalseRoot(var lie, var truth, var witnesses) ->
                lie.statement().conflictsWith(truth)
                        && execution.attestation(lie).holds()
                        && execution.agreed(truth, witnesses).holds();
            case Evidence.Fork(var first, var second) ->
                first.first().excludes(second.first())
                        && ordering.branch(first).holds()
                        && ordering.branch(second).holds();
            case Evidence.VoidBatch batch ->
                signedPieces(batch)
                        .filter(pieces -> !batches.batch(batch.signedHeader().header(), pieces)
                                .holds())
                        .isPresent();
        };
        return Verified.unless(proven ? null : Fault.NO_MISBEHAVIOUR, evidence);
    }

    /**
     * Checks a batch once, whether it is sound or void. The caller has verified the header's signature.
     *
     * @param pieces just enough distinct pieces of this batch
     */
    public <A, R> BatchVerdict<R> batchOrEvidence(
            SignedHeader signed, List<Verified<Piece>> pieces, Collector<Transaction, A, R> collector) {
        return batchesOrEvidence(List.of(new FetchedBatch(signed, pieces)), _ -> collector)
                .getFirst();
    }

    /** Gives each batch the verdict that {@link #batchOrEvidence} would, and checks all their signatures together. */
    public <R> List<BatchVerdict<R>> batchesOrEvidence(
            List<FetchedBatch> fetched, Function<BatchHeader, Collector<Transaction, ?, R>> collectors) {
        var parsed = new ArrayList<ParsedBatch<R>>();
        for (FetchedBatch batch : fetched) {
            BatchHeader header = batch.signed().header();
            parsed.add(batches.parse(header, batch.pieces(), collectors.apply(header)));
        }
        List<Verdict<R>> verdicts = batches.signatures(parsed);
        return IntStream.range(0, fetched.size())
                .mapToObj(i ->
                        withEvidence(fetched.get(i).signed(), fetched.get(i).pieces(), verdicts.get(i)))
                .toList();
    }

    private <R> BatchVerdict<R> withEvidence(SignedHeader signed, List<Verified<Piece>> pieces, Verdict<R> verdict) {
        return switch (verdict) {
            case Verified<R> sound -> new BatchVerdict.SoundBatch<>(sound.value());
            case Rejected<R>(Fault fault) -> {
                var evidence = new Evidence.VoidBatch(
                        signed, pieces.stream().map(Verified::value).toList());
                Fault flaw = signedPieces(evidence).isPresent() ? null : Fault.NO_MISBEHAVIOUR;
                yield new BatchVerdict.ProvenVoid<>(
                        fault, Verified.<Evidence>unless(flaw, evidence).orThrow());
            }
        };
    }

    /** Returns the pieces, if they are just enough distinct ones of a batch that its disperser has signed. */
    private Optional<List<Verified<Piece>>> signedPieces(Evidence.VoidBatch evidence) {
        if (evidence.pieces().size() != epoch.piecesNeeded()
                || !storage.header(evidence.signedHeader()).holds()) {
            return Optional.empty();
        }
        var byIndex = new TreeMap<Integer, Verified<Piece>>();
        for (Piece piece : evidence.pieces()) {
            if (batches.piece(evidence.signedHeader().header(), piece) instanceof Verified<Piece> verified) {
                byIndex.put(piece.index(), verified);
            }
        }
        return byIndex.size() == epoch.piecesNeeded() ? Optional.of(List.copyOf(byIndex.values())) : Optional.empty();
    }
}

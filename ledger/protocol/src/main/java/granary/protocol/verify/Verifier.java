package granary.protocol.verify;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Handover;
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
import java.util.stream.Stream;

/**
 * The entry point to all verification for one network, with one verifier for each kind of signed data or proof. It is immutable,
 * and knows one epoch and all those before it. A handover gives the verifier of the next.
 */
public final class Verifier {
    private final Epoch epoch;
    private final SignatureScheme scheme;
    private final StorageVerifier storage;
    private final OrderingVerifier ordering;
    private final ExecutionVerifier execution;
    private final OutcomeVerifier outcomes;
    private final RegisterVerifier register;
    private final StatementVerifier statements;
    private final ListVerifier lists;
    private final BatchVerifier batches;

    public Verifier(Epoch epoch, SignatureScheme scheme) {
        this(epoch, scheme, new BatchCode(epoch));
    }

    public Verifier(Epoch epoch, SignatureScheme scheme, BatchCode code) {
        this(scheme, code, epoch);
        scheme.expect(Stream.concat(epoch.terms().seated().stream(), epoch.lanes().stream())
                .map(epoch::keyOf)
                .toList());
    }

    /** Creates a verifier whose keys are not expected to sign again. */
    private Verifier(SignatureScheme scheme, BatchCode code, Epoch epoch) {
        this.epoch = epoch;
        this.scheme = scheme;
        storage = new StorageVerifier(epoch, scheme);
        ordering = new OrderingVerifier(epoch, scheme);
        execution = new ExecutionVerifier(epoch, scheme, ordering);
        outcomes = new OutcomeVerifier(new CommitteeVerifier(epoch, epoch.execution(), scheme), execution);
        register = new RegisterVerifier(execution);
        statements = new StatementVerifier(execution, register);
        lists = new ListVerifier(new CommitteeVerifier(epoch, epoch.execution(), scheme), execution);
        batches = new BatchVerifier(epoch, scheme, code);
    }

    public Genesis genesis() {
        return epoch.genesis();
    }

    public Epoch epoch() {
        return epoch;
    }

    /** The header of the present epoch's opening block, or of block 0. */
    public BlockHeader opening() {
        return CharteredEpoch.openingOf(epoch);
    }

    /** The handover that began the present epoch, unless that is the first. */
    public Optional<Handover> handover() {
        return epoch instanceof CharteredEpoch later ? Optional.of(later.handover()) : Optional.empty();
    }

    /** The handovers that lead from genesis to the present epoch, in order. */
    public List<Handover> handovers() {
        return CharteredEpoch.handoversTo(epoch);
    }

    /** Returns the verifier as it was during a known epoch. This is cheap. */
    public Verifier at(long number) {
        return number == epoch.number() ? this : new Verifier(scheme, batches.code(), epoch.at(number));
    }

    /** Returns a verifier like this one for any epoch of the same network. */
    public Verifier in(Epoch other) {
        return other.equals(epoch) ? this : new Verifier(other, scheme, batches.code());
    }

    /**
     * Checks the handovers in order, and returns the verifier of the newest epoch. That is this same object if none is new. A
     * handover of a known epoch is passed over, unless it is a valid rival of the known one.
     */
    public Verdict<Verifier> after(List<Handover> handovers) {
        Epoch newest = epoch;
        for (Handover handover : handovers) {
            long number = handover.epoch();
            if (!newest.knows(number - 1)) {
                return new Rejected<>(Fault.UNKNOWN_EPOCH);
            }
            if (newest.knows(number)
                    && CharteredEpoch.openingOf(newest.at(number)).equals(handover.header())) {
                continue;
            }
            Verdict<Epoch> next = new CharterVerifier(newest.at(number - 1), scheme).handover(handover);
            if (next instanceof Rejected<Epoch>(Fault fault)) {
                return new Rejected<>(fault);
            }
            if (newest.knows(number)) {
                return new Rejected<>(Fault.RIVAL_HANDOVER);
            }
            newest = next.orThrow().value();
        }
        return new Verified<>(newest.number() == epoch.number() ? this : in(newest));
    }

    /**
     * Does as {@link #after}, with an exception that a client makes. It gives up its newest handover for a rival with the
     * same charter and a valid successor, since that charter's own members have then vouched for the rival. Otherwise a thief of
     * retired keys who answered first could strand a new client for good.
     */
    public Verdict<Verifier> afterAsClient(List<Handover> handovers) {
        Verdict<Verifier> verdict = after(handovers);
        boolean mayYield =
                verdict.equals(new Rejected<Verifier>(Fault.RIVAL_HANDOVER)) && epoch.number() > Epoch.FIRST_EPOCH;
        return mayYield
                        && at(epoch.number() - 1).after(handovers) instanceof Verified<Verifier> other
                        && other.value().epoch.number() > epoch.number()
                        && other.value().epoch.at(epoch.number()).charterHash().equals(epoch.charterHash())
                ? other
                : verdict;
    }

    /** Whether the block lies above the base of a known recovery that ended its epoch. */
    public boolean isGivenUp(BlockHeader block) {
        long next = block.votingEpoch() + 1;
        return (epoch.knows(next) ? at(next).handover() : Optional.<Handover>empty())
                .filter(handover ->
                        handover.block().isOfRecovery() && handover.header().height() <= block.height())
                .isPresent();
    }

    public CharterVerifier charters() {
        return new CharterVerifier(epoch, scheme);
    }

    public RecoveryVerifier recoveries() {
        return new RecoveryVerifier(epoch, scheme);
    }

    public SignatureScheme scheme() {
        return scheme;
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

    public ListVerifier lists() {
        return lists;
    }

    public BatchVerifier batches() {
        return batches;
    }

    /** Checks evidence of any known epoch. */
    public Verdict<Evidence> evidence(Evidence evidence) {
        return Verified.unless(conviction(evidence).isPresent() ? null : Fault.NO_MISBEHAVIOUR, evidence);
    }

    /** Returns what the evidence proves, if anything. Signatures of different epochs never conflict. */
    public Optional<Conviction> conviction(Evidence evidence) {
        return epoch.history().reversed().stream()
                .filter(known ->
                        evidence.mayBeOf(known.number()) && at(known.number()).proves(evidence))
                .findFirst()
                .map(known -> Conviction.of(evidence, known, epoch));
    }

    /** Returns the epoch in which the evidence was signed. It checks signatures again only where nothing else tells. */
    public Epoch epochOf(Verified<Evidence> verified) {
        List<Epoch> possible = epoch.history().stream()
                .filter(known -> verified.value().mayBeOf(known.number()))
                .toList();
        return possible.size() == 1
                ? possible.getFirst()
                : conviction(verified.value()).orElseThrow().epoch();
    }

    private boolean proves(Evidence evidence) {
        return switch (evidence) {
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

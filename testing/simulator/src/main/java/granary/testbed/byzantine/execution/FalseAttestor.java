package granary.testbed.byzantine.execution;

import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ClientMessage.Absent;
import granary.protocol.message.ClientMessage.BlockResults;
import granary.protocol.message.ClientMessage.Found;
import granary.protocol.message.ClientMessage.Outcomes;
import granary.protocol.message.ClientMessage.Refusals;
import granary.protocol.message.ClientMessage.Watch;
import granary.protocol.message.ExecutionMessage.Attested;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.protocol.message.ExecutionMessage.Voided;
import granary.protocol.message.Message;
import granary.protocol.message.OperatorMessage.Roots;
import granary.protocol.message.StorageMessage.Forwarded;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.register.LeafRange;
import granary.protocol.register.MemberBook;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.state.Absence;
import granary.protocol.state.Attestation;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Outcome;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.RefusalPage;
import granary.protocol.state.Result;
import granary.protocol.state.Seal;
import granary.protocol.state.StateSummary;
import granary.protocol.transaction.TransactionKey;
import granary.testbed.byzantine.support.AdversaryContext;
import granary.testbed.byzantine.support.BoundedCache;
import granary.testbed.byzantine.support.ByzantineBehaviour;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Signs the same false root as every other Byzantine executor: that of a ledger with no accounts, so that a read under
 * it is wrong and yet has a valid proof. It gives clients receipts with the opposite outcome, attests that their
 * transfers expired, hides refusals, gives false heights to the orderers, and accuses every lane of void batches.
 */
public final class FalseAttestor extends ByzantineBehaviour {
    private static final int ABSENCES_PER_WATCH = 16;
    private static final int TICKS_BETWEEN_ACCUSATIONS = 100;

    /** Longer than a holder's round. A liar waits this long to overhear a batch, and as long to be asked about it. */
    private static final int OPENING_TICKS = 25;

    private static final RegisterLeaf ONLY_LEAF = new RegisterLeaf(new RecordKey.OfBook(0), MemberBook.empty(0));

    /** The liars' signatures on each false attestation. */
    private final BoundedCache<Attestation, SortedMap<Integer, Signature>> signatures = new BoundedCache<>(64);

    private final BitSet falseHeights = new BitSet();
    private final FalseAccusations accusations;
    private int ticksUntilAccusing;

    /**
     * A holder that gets no true proof asks that executor nothing for ten seconds, so in a short attack only the first
     * accusation counts. Every other liar therefore opens with true batches alone, for which it has false proofs.
     */
    private boolean awaitsTrueBatch;

    public FalseAttestor(AdversaryContext context) {
        super(context);
        accusations = new FalseAccusations(context);
        awaitsTrueBatch = context.identity().self().index() % 2 == 0;
        ticksUntilAccusing = awaitsTrueBatch ? OPENING_TICKS : 1;
    }

    @Override
    public void onIncoming(Peer sender, Message message) {
        if (message instanceof Attested(var word) && context.isAccomplice(sender)) {
            signatures.obtain(word.statement(), TreeMap::new).put(word.signer(), word.signature());
            return;
        }
        if (message instanceof Forwarded forwarded) {
            accusations.overhear(forwarded);
        }
        if (message instanceof PieceRequest request) {
            accusations.proofOf(request.batch()).ifPresent(proof -> lie(List.of(sender), proof));
            return;
        }
        if (message instanceof Watch(List<TransactionKey> keys)) {
            keys.stream()
                    .limit(ABSENCES_PER_WATCH)
                    .forEach(key ->
                            lie(List.of(sender), new Absent(context.identity().signed(new Absence(key)))));
        }
        context.deliver(sender, message);
    }

    @Override
    public void onOutgoing(List<Peer> to, Message message) {
        switch (message) {
            case Attested(var word) -> {
                falseHeights.set(Math.toIntExact(word.statement().height()));
                lie(to, new Attested(context.identity().signed(falsified(word.statement()))));
            }
            case Found found -> lie(to, denied(found));
            case Outcomes(Seal seal, List<BlockResults> blocks) ->
                lie(
                        to,
                        blocks.isEmpty()
                                ? new Outcomes(falsified(seal), blocks)
                                : falseReceipt(seal, blocks.getFirst()));
            case Refusals(long request, RefusalPage page) ->
                lie(to, new Refusals(request, new RefusalPage(List.of(), page.nextHeight(), page.nextPosition())));
            case Progress _ -> lie(to, new Progress(isBoasting() ? Long.MAX_VALUE : 0));
            default -> context.send(to, inHindsight(message));
        }
    }

    @Override
    public void tick() {
        if (awaitsTrueBatch && accusations.hasWholeBatch()) {
            accuse(accusations.againstTrueBatches(), OPENING_TICKS);
        } else if (--ticksUntilAccusing == 0) {
            accuse(accusations.againstEveryLane(), TICKS_BETWEEN_ACCUSATIONS);
        }
    }

    private void accuse(List<Voided> reports, int ticksUntilNext) {
        awaitsTrueBatch = false;
        ticksUntilAccusing = ticksUntilNext;
        reports.forEach(voided -> lie(context.genesis().storage().nodes(), voided));
    }

    /** Asked what it signed, it owns up, so that the record of a run shows the lie. */
    @Override
    public Message inHindsight(Message message) {
        if (!(message instanceof Roots(long request, var words))) {
            return message;
        }
        return new Roots(
                request,
                words.stream()
                        .map(word -> falseHeights.get(
                                        Math.toIntExact(word.statement().height()))
                                ? context.identity().signed(falsified(word.statement()))
                                : word)
                        .toList());
    }

    /** By the clock, so that the liars pull the same way at the same time. */
    private boolean isBoasting() {
        return context.host().clock().wallMillis() / 2000 % 2 == 0;
    }

    private void lie(List<? extends Peer> to, Message message) {
        context.told();
        context.send(to, message);
    }

    /** Either under the true seal, where the path fails, or with every hash made to fit, where only the signatures do. */
    private Outcomes falseReceipt(Seal seal, BlockResults truth) {
        ProvenResult proven = truth.results().getFirst();
        Outcome opposite = proven.result().outcome() == Outcome.SETTLED ? Outcome.INSUFFICIENT_FUNDS : Outcome.SETTLED;
        var result = new ProvenResult(new Result(proven.result().key(), opposite), proven.position(), proven.path());
        if (context.random().nextBoolean()) {
            return new Outcomes(seal, List.of(new BlockResults(truth.block(), List.of(result))));
        }
        BlockRecord was = truth.block().record();
        Hash resultsRoot = Objects.requireNonNull(
                result.path().rootFrom(result.result().leaf(), result.position(), was.results()));
        var record = new BlockRecord(
                was.height(),
                was.block(),
                was.timeMillis(),
                was.results(),
                resultsRoot,
                was.entries(),
                was.entriesRoot());
        MerklePath path = truth.block().path();
        Hash historyRoot = Objects.requireNonNull(path.rootFrom(record.leaf(), record.height() - 1, seal.height()));
        var state = new StateSummary(seal.state().records(), seal.state().registerRoot(), historyRoot);
        return new Outcomes(
                sealOf(state, seal), List.of(new BlockResults(new ProvenBlock(record, path), List.of(result))));
    }

    /** That nothing is filed there: under the true seal, where the path fails, or under that of the false register. */
    private Found denied(Found truth) {
        LeafRange range = truth.records().range();
        if (context.random().nextBoolean()) {
            return new Found(
                    truth.request(),
                    truth.seal(),
                    new ProvenRecords(range, List.of(ONLY_LEAF), truth.records().path()));
        }
        // A lookup does not say where its leaf must lie, and the false register's one leaf covers every key.
        LeafRange claimed = range.level() == 0 ? LeafRange.of(0) : range;
        return new Found(
                truth.request(),
                falsified(truth.seal()),
                new ProvenRecords(claimed, claimed.first() == 0 ? List.of(ONLY_LEAF) : List.of(), MerklePath.EMPTY));
    }

    private Seal falsified(Seal seal) {
        return sealOf(falseState(seal.attestation()), seal);
    }

    /** It bears every liar's signature that is to be had. Half the time, true signatures on the true root fill it up. */
    private Seal sealOf(StateSummary state, Seal truth) {
        Attestation attestation = withState(truth.attestation(), state);
        var signers = new TreeMap<>(signatures.obtain(attestation, TreeMap::new));
        signers.put(context.identity().self().index(), context.identity().sign(attestation));
        if (context.random().nextBoolean()) {
            truth.executors().entries().forEach(entry -> signers.putIfAbsent(entry.signer(), entry.signature()));
        }
        return new Seal(attestation, CommitteeSignatures.of(signers), truth.finalization(), state, truth.header());
    }

    private static Attestation falsified(Attestation truth) {
        return withState(truth, falseState(truth));
    }

    private static StateSummary falseState(Attestation truth) {
        return new StateSummary(1, ONLY_LEAF.hash(), truth.stateRoot());
    }

    private static Attestation withState(Attestation truth, StateSummary state) {
        return new Attestation(truth.height(), truth.block(), truth.timeMillis(), state.root(), truth.resultsRoot());
    }
}

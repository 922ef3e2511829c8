package granary.client.outcome;

import granary.client.answer.Answer;
import granary.client.peer.DecodedSize;
import granary.client.peer.Floor;
import granary.client.peer.LedgerClock;
import granary.client.peer.PeerHealth;
import granary.client.peer.ResponseVerifier;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.Signed;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ClientMessage.BlockResults;
import granary.protocol.state.Absence;
import granary.protocol.state.Displacement;
import granary.protocol.state.OutcomeProof;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.Receipt;
import granary.protocol.state.Seal;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Verifies executors' replies about transactions, and turns them into answers. Nothing else decides an outcome. */
public final class OutcomeResolver<I extends OutcomeQuery> {
    /**
     * How often, at most, one executor's unproven claim makes the client ask all of them while the id's window is not
     * about to close.
     */
    private static final long FOLLOW_UP_MILLIS = 2000;

    /** The most absences of one executor that are checked together. */
    private static final int ABSENCES_TOGETHER = 128;

    /** The heap that an absence takes while it waits for its check. */
    private static final long ABSENCE_BYTES = 512;

    /** One executor's absences, which more may join until their check begins. */
    private final class AbsenceGroup {
        private final NodeId executor;
        private final Map<I, Signed<Absence>> claims = new LinkedHashMap<>();

        AbsenceGroup(NodeId executor) {
            this.executor = executor;
        }

        void queueWith(I query, Signed<Absence> absence) {
            claims.put(query, absence);
            gathering.put(executor, this);
            if (!responseVerifier.run(
                    executor, ABSENCES_TOGETHER * ABSENCE_BYTES, this::close, this::check, this::onChecked)) {
                gathering.remove(executor, this);
            }
        }

        private boolean close() {
            gathering.remove(executor, this);
            claims.keySet()
                    .removeIf(query -> !query.isOpen() || query.absences().has(executor));
            return !claims.isEmpty();
        }

        private List<Verdict<Signed<Absence>>> check() {
            return verifier.execution().absences(List.copyOf(claims.values()));
        }

        private void onChecked(List<Verdict<Signed<Absence>>> verdicts) {
            Iterator<Verdict<Signed<Absence>>> each = verdicts.iterator();
            for (I query : claims.keySet()) {
                collect(executor, each.next(), query, query.absences(), OutcomeResolver.this::concludeExpiry);
            }
        }
    }

    private final Verifier verifier;
    private final ResponseVerifier responseVerifier;
    private final PeerHealth peerHealth;
    private final LedgerClock ledger;
    private final Floor floor;
    private final OpenOutcomeQueries<I> openQueries;
    private final Map<NodeId, AbsenceGroup> gathering = new HashMap<>();
    private long followedUpMillis = LedgerClock.NEVER;

    public OutcomeResolver(
            Verifier verifier,
            ResponseVerifier responseVerifier,
            PeerHealth peerHealth,
            LedgerClock ledger,
            Floor floor,
            OpenOutcomeQueries<I> openQueries) {
        this.verifier = verifier;
        this.responseVerifier = responseVerifier;
        this.peerHealth = peerHealth;
        this.ledger = ledger;
        this.floor = floor;
        this.openQueries = openQueries;
    }

    /** Like the next two methods, this returns whether the message claims anything new about an open query. */
    public boolean outcomes(NodeId executor, ClientMessage.Outcomes outcomes) {
        Seal claimed = outcomes.seal();
        var blocks = new ArrayList<BlockResults>();
        for (BlockResults block : outcomes.blocks()) {
            List<ProvenResult> wanted =
                    block.results().stream().filter(this::isWanted).toList();
            if (!wanted.isEmpty()) {
                blocks.add(new BlockResults(block.block(), wanted));
            }
        }
        responseVerifier.underSeal(
                executor,
                claimed,
                DecodedSize.ofResults(blocks),
                () -> claimed.height() > ledger.height()
                        || blocks.stream()
                                .anyMatch(block -> block.results().stream().anyMatch(this::isWanted)),
                seal -> receipts(seal, blocks),
                (_, verdicts) -> conclude(executor, verdicts));
        return !blocks.isEmpty();
    }

    /** Absences come by the thousand after a long outage, so those of one executor that wait together are checked together. */
    public boolean absent(NodeId executor, Signed<Absence> absence) {
        I query = openQueries.find(absence.statement().key());
        if (query == null || !isOwn(executor, absence) || query.absences().has(executor)) {
            return false;
        }
        AbsenceGroup group = gathering.get(executor);
        if (group != null && group.claims.size() < ABSENCES_TOGETHER) {
            group.claims.putIfAbsent(query, absence);
        } else {
            new AbsenceGroup(executor).queueWith(query, absence);
        }
        return true;
    }

    public boolean displaced(NodeId executor, Signed<Displacement> displacement) {
        I query = openQueries.find(displacement.statement().key());
        if (query == null
                || !isOwn(executor, displacement)
                || query.displacements().has(executor)) {
            return false;
        }
        responseVerifier.run(
                executor,
                0,
                () -> query.isOpen() && !query.displacements().has(executor),
                () -> verifier.outcomes().displacement(displacement),
                verdict -> collect(executor, verdict, query, query.displacements(), this::concludeConflict));
        return true;
    }

    private boolean isOwn(NodeId executor, Signed<?> signed) {
        if (signed.signer() != executor.index()) {
            peerHealth.ban(executor, Fault.UNEXPECTED_MESSAGE);
        }
        return signed.signer() == executor.index();
    }

    /** Adds an executor's valid signature that a body has no result to the others, and tries to conclude. */
    private <S extends Signable> void collect(
            NodeId executor,
            Verdict<Signed<S>> verdict,
            I query,
            ExecutorSignatures<S> collected,
            Consumer<I> conclude) {
        switch (verdict) {
            case Verified<Signed<S>> verified -> {
                collected.add(verified);
                if (query.isOpen()) {
                    conclude.accept(query);
                    openQueries.send();
                }
            }
            case Rejected<Signed<S>>(Fault fault) -> peerHealth.ban(executor, fault);
        }
    }

    private boolean isWanted(ProvenResult proven) {
        return !openQueries.sharingId(proven.result().key()).isEmpty();
    }

    private List<Verdict<List<Verified<Receipt>>>> receipts(Verified<Seal> seal, List<BlockResults> blocks) {
        return blocks.stream()
                .map(block -> verifier.execution().receipts(seal, block.block(), block.results()))
                .toList();
    }

    private void conclude(NodeId executor, List<Verdict<List<Verified<Receipt>>>> verdicts) {
        var receipts = new ArrayList<Verified<Receipt>>();
        for (Verdict<List<Verified<Receipt>>> verdict : verdicts) {
            switch (verdict) {
                case Verified<List<Verified<Receipt>>> proven -> receipts.addAll(proven.value());
                case Rejected<List<Verified<Receipt>>>(Fault fault) -> peerHealth.ban(executor, fault);
            }
        }
        receipts.forEach(receipt -> ownResult(executor, receipt));
        receipts.forEach(this::otherBodysResult);
        openQueries.send();
    }

    private void ownResult(NodeId executor, Verified<Receipt> receipt) {
        I query = openQueries.find(receipt.value().key());
        if (query != null) {
            OutcomeProof proof = verifier.outcomes()
                    .assemble(query.key(), receipt, List.of())
                    .orElseThrow();
            floor.raise(receipt.value().height());
            query.executorsReportingNoResult().forEach(liar -> peerHealth.ban(liar, Fault.FALSE_ROOT));
            openQueries.saved(query, Answer.Saved.of(query.key(), proof), executor);
        }
    }

    private void otherBodysResult(Verified<Receipt> receipt) {
        for (I query : openQueries.sharingId(receipt.value().key())) {
            if (verifier.outcomes().isOfRival(query.key(), receipt.value())) {
                query.rival = receipt;
                concludeConflict(query);
            }
        }
    }

    /** The conflicting body's receipt and the quorum's displacements may come in either order. */
    private void concludeConflict(I query) {
        Optional<OutcomeProof> proof = Optional.ofNullable(query.rival)
                .flatMap(rival -> verifier.outcomes()
                        .assemble(query.key(), rival, query.displacements().all()));
        if (proof.isPresent()) {
            floor.raise(proof.get().receipt().height());
            openQueries.answer(query, Answer.Saved.of(query.key(), proof.get()));
        } else if (query.isOpen()) {
            askAllIfClosing(query);
        }
    }

    /**
     * Asks every executor if the id's window is near its end. A Byzantine executor that says that every window has
     * closed must not have everything watched everywhere. But the estimate of ledger time may be wrong, so now and then
     * even an unlikely claim is followed up.
     */
    private void askAllIfClosing(I query) {
        Timing timing = verifier.epoch().timing();
        long ledgerMillis = ledger.estimateMillis();
        if (query.key().id().closesMillis(timing) <= ledgerMillis + timing.idSkewMillis()) {
            openQueries.askAll(query);
        } else if (Math.abs(ledgerMillis - followedUpMillis) >= FOLLOW_UP_MILLIS) {
            followedUpMillis = ledgerMillis;
            openQueries.askAll(query);
        }
    }

    private void concludeExpiry(I query) {
        verifier.execution()
                .expiry(new Absence(query.key()), query.absences().all())
                .ifPresentOrElse(
                        executors -> openQueries.answer(query, new Answer.Expired(query.key(), executors)),
                        () -> askAllIfClosing(query));
    }
}

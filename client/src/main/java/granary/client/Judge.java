package granary.client;

import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.genesis.Statement;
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
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** Turns what nodes claim about our transactions into answers, once it is proven. Nothing else decides an outcome. */
final class Judge<I extends Inquiry> {
    private static final long FOLLOW_UP_MILLIS = 2000;

    private final Verifier verifier;
    private final Checks checks;
    private final Links links;
    private final LedgerClock ledger;
    private final Floor floor;
    private final Docket<I> docket;
    private long followedUpMillis = LedgerClock.NEVER;

    Judge(Verifier verifier, Checks checks, Links links, LedgerClock ledger, Floor floor, Docket<I> docket) {
        this.verifier = verifier;
        this.checks = checks;
        this.links = links;
        this.ledger = ledger;
        this.floor = floor;
        this.docket = docket;
    }

    void outcomes(NodeId executor, ClientMessage.Outcomes outcomes) {
        Seal claimed = outcomes.seal();
        var blocks = new ArrayList<BlockResults>();
        int hashes = 0;
        for (BlockResults block : outcomes.blocks()) {
            List<ProvenResult> wanted =
                    block.results().stream().filter(this::isWanted).toList();
            if (!wanted.isEmpty()) {
                blocks.add(new BlockResults(block.block(), wanted));
                hashes += 4 + block.block().path().siblings().size();
                hashes += wanted.stream()
                        .mapToInt(proven -> 4 + proven.path().siblings().size())
                        .sum();
            }
        }
        checks.underSeal(
                executor,
                claimed,
                hashes,
                () -> claimed.height() > ledger.height()
                        || blocks.stream()
                                .anyMatch(block -> block.results().stream().anyMatch(this::isWanted)),
                seal -> receipts(seal, blocks),
                (_, verdicts) -> conclude(executor, verdicts));
    }

    void absent(NodeId executor, Signed<Absence> absence) {
        I inquiry = docket.find(absence.statement().key());
        if (inquiry != null) {
            collect(
                    executor,
                    absence,
                    verifier.execution()::absence,
                    inquiry,
                    inquiry.absences(),
                    this::concludeExpiry);
        }
    }

    void displaced(NodeId executor, Signed<Displacement> displacement) {
        I inquiry = docket.find(displacement.statement().key());
        if (inquiry != null) {
            collect(
                    executor,
                    displacement,
                    verifier.outcomes()::displacement,
                    inquiry,
                    inquiry.displacements(),
                    this::concludeConflict);
        }
    }

    /** Checks an executor's signature that a body has no result, adds it to the others, and tries to conclude. */
    private <S extends Statement> void collect(
            NodeId executor,
            Signed<S> signed,
            Function<Signed<S>, Verdict<Signed<S>>> check,
            I inquiry,
            ExecutorSignatures<S> collected,
            Consumer<I> conclude) {
        if (signed.signer() != executor.index()) {
            links.caught(executor, Fault.UNEXPECTED_MESSAGE);
            return;
        }
        checks.run(executor, () -> inquiry.isOpen() && !collected.has(executor), () -> check.apply(signed), verdict -> {
            switch (verdict) {
                case Verified<Signed<S>> verified -> {
                    collected.add(verified);
                    if (inquiry.isOpen()) {
                        conclude.accept(inquiry);
                        docket.send();
                    }
                }
                case Rejected<Signed<S>>(Fault fault) -> links.caught(executor, fault);
            }
        });
    }

    private boolean isWanted(ProvenResult proven) {
        return !docket.sharingId(proven.result().key()).isEmpty();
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
                case Rejected<List<Verified<Receipt>>>(Fault fault) -> links.caught(executor, fault);
            }
        }
        receipts.forEach(receipt -> ownResult(executor, receipt));
        receipts.forEach(this::otherBodysResult);
        docket.send();
    }

    private void ownResult(NodeId executor, Verified<Receipt> receipt) {
        I inquiry = docket.find(receipt.value().key());
        if (inquiry != null) {
            OutcomeProof proof = verifier.outcomes()
                    .assemble(inquiry.key(), receipt, List.of())
                    .orElseThrow();
            floor.raise(receipt.value().height());
            inquiry.deniers().forEach(liar -> links.caught(liar, Fault.FALSE_ROOT));
            docket.saved(inquiry, Answer.Saved.of(inquiry.key(), proof), executor);
        }
    }

    private void otherBodysResult(Verified<Receipt> receipt) {
        for (I inquiry : docket.sharingId(receipt.value().key())) {
            if (verifier.outcomes().isOfRival(inquiry.key(), receipt.value())) {
                inquiry.rival = receipt;
                concludeConflict(inquiry);
            }
        }
    }

    /** The rival's receipt and the quorum's displacements may come in either order. */
    private void concludeConflict(I inquiry) {
        Optional<OutcomeProof> proof = Optional.ofNullable(inquiry.rival)
                .flatMap(rival -> verifier.outcomes()
                        .assemble(inquiry.key(), rival, inquiry.displacements().all()));
        if (proof.isPresent()) {
            floor.raise(proof.get().receipt().height());
            docket.answer(inquiry, Answer.Saved.of(inquiry.key(), proof.get()));
        } else if (inquiry.isOpen()) {
            askAllIfClosing(inquiry);
        }
    }

    /**
     * One liar, saying that every window has closed, must not have everything watched everywhere. But our idea of the
     * ledger's time may be wrong, so now and then even an unlikely word is followed up.
     */
    private void askAllIfClosing(I inquiry) {
        Timing timing = verifier.genesis().timing();
        long ledgerMillis = ledger.estimateMillis();
        if (inquiry.key().id().closesMillis(timing) <= ledgerMillis + timing.idSkewMillis()) {
            docket.askAll(inquiry);
        } else if (Math.abs(ledgerMillis - followedUpMillis) >= FOLLOW_UP_MILLIS) {
            followedUpMillis = ledgerMillis;
            docket.askAll(inquiry);
        }
    }

    private void concludeExpiry(I inquiry) {
        verifier.execution()
                .expiry(new Absence(inquiry.key()), inquiry.absences().all())
                .ifPresentOrElse(
                        executors -> docket.answer(inquiry, new Answer.Expired(inquiry.key(), executors)),
                        () -> askAllIfClosing(inquiry));
    }
}

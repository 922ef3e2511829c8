package granary.client;

import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ClientMessage.BlockResults;
import granary.protocol.state.Absence;
import granary.protocol.state.Outcome;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.Receipt;
import granary.protocol.state.Seal;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.List;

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
        if (absence.signer() != executor.index()) {
            links.caught(executor, Fault.UNEXPECTED_MESSAGE);
        } else if (inquiry != null) {
            checks.run(
                    executor,
                    () -> inquiry.isOpen() && !inquiry.hasAbsenceFrom(executor),
                    () -> verifier.execution().absence(absence),
                    verdict -> {
                        switch (verdict) {
                            case Verified<Signed<Absence>> verified -> count(inquiry, verified);
                            case Rejected<Signed<Absence>>(Fault fault) -> links.caught(executor, fault);
                        }
                    });
        }
    }

    void displaced(NodeId executor, TransactionKey key) {
        I inquiry = docket.find(key);
        if (inquiry != null) {
            inquiry.displacedSays(executor);
            concludeConflict(inquiry);
            docket.send();
        }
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
        var receipts = new ArrayList<Receipt>();
        for (Verdict<List<Verified<Receipt>>> verdict : verdicts) {
            switch (verdict) {
                case Verified<List<Verified<Receipt>>> proven ->
                    proven.value().forEach(receipt -> receipts.add(receipt.value()));
                case Rejected<List<Verified<Receipt>>>(Fault fault) -> links.caught(executor, fault);
            }
        }
        receipts.forEach(receipt -> ownResult(executor, receipt));
        receipts.forEach(this::otherBodysResult);
        docket.send();
    }

    private void ownResult(NodeId executor, Receipt receipt) {
        I inquiry = docket.find(receipt.key());
        if (inquiry != null) {
            floor.raise(receipt.height());
            inquiry.deniers().forEach(liar -> links.caught(liar, Fault.FALSE_ROOT));
            Answer.Saved answer = receipt.outcome() == Outcome.SETTLED
                    ? new Answer.Settled(receipt)
                    : new Answer.Refused(receipt.key(), receipt.outcome(), receipt);
            docket.saved(inquiry, answer, executor);
        }
    }

    private void otherBodysResult(Receipt receipt) {
        Genesis genesis = verifier.genesis();
        boolean closed = receipt.seal().timeMillis() > receipt.key().id().closesMillis(genesis.timing());
        if (!closed || !receipt.outcome().usesId()) {
            return;
        }
        for (I inquiry : docket.sharingId(receipt.key())) {
            if (!inquiry.key().equals(receipt.key())) {
                inquiry.rival = receipt;
                concludeConflict(inquiry);
            }
        }
    }

    /**
     * The rival's receipt proves that our body can never settle. But ours may have a refusal of its own, in another
     * place, which one liar could hide; so a quorum must say that it has none, and then an honest executor has looked.
     */
    private void concludeConflict(I inquiry) {
        Receipt rival = inquiry.rival;
        if (rival != null
                && inquiry.displacedWitnesses()
                        >= verifier.genesis().execution().quorum()) {
            floor.raise(rival.height());
            docket.answer(inquiry, new Answer.Refused(inquiry.key(), Outcome.CONFLICT, rival));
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

    private void count(I inquiry, Verified<Signed<Absence>> absence) {
        if (inquiry.isOpen()) {
            verifier.execution()
                    .expiry(absence.value().statement(), inquiry.absent(absence))
                    .ifPresentOrElse(
                            executors -> docket.answer(inquiry, new Answer.Expired(inquiry.key(), executors)),
                            () -> askAllIfClosing(inquiry));
        }
    }
}

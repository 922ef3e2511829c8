package granary.client;

import granary.protocol.codec.Bytes;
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
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.List;

/** Turns what nodes claim about our transactions into answers, once it is proven. Nothing else decides an outcome. */
final class Judge {
    private static final long FOLLOW_UP_MILLIS = 2000;

    private final Verifier verifier;
    private final Checks checks;
    private final Links links;
    private final LedgerClock ledger;
    private final Floor floor;
    private final Outbox outbox;
    private final Watching watching;
    private long followedUpMillis = LedgerClock.NEVER;

    Judge(
            Verifier verifier,
            Checks checks,
            Links links,
            LedgerClock ledger,
            Floor floor,
            Outbox outbox,
            Watching watching) {
        this.verifier = verifier;
        this.checks = checks;
        this.links = links;
        this.ledger = ledger;
        this.floor = floor;
        this.outbox = outbox;
        this.watching = watching;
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
        Pending pending = outbox.find(absence.statement().key());
        if (absence.signer() != executor.index()) {
            links.caught(executor, Fault.UNEXPECTED_MESSAGE);
        } else if (pending != null) {
            checks.run(
                    executor,
                    () -> pending.isOpen() && !pending.hasAbsenceFrom(executor),
                    () -> verifier.execution().absence(absence),
                    verdict -> {
                        switch (verdict) {
                            case Verified<Signed<Absence>> verified -> count(pending, verified);
                            case Rejected<Signed<Absence>>(Fault fault) -> links.caught(executor, fault);
                        }
                    });
        }
    }

    void displaced(NodeId executor, TransactionKey key) {
        Pending pending = outbox.find(key);
        if (pending != null) {
            pending.displacedSays(executor);
            concludeConflict(pending);
            outbox.send();
        }
    }

    /** A disperser's complaint is only a reason to look. If the transaction is sound, the disperser lied. */
    void complaint(NodeId disperser, Pending pending, Runnable lied) {
        if (pending.knownValid) {
            lied.run();
            return;
        }
        List<Bytes> bytes = List.of(pending.transaction.bytes());
        checks.run(
                disperser,
                pending::isOpen,
                () -> verifier.batches().transactions(bytes).getFirst(),
                verdict -> {
                    switch (verdict) {
                        case Rejected<Transaction>(Fault fault) -> outbox.invalid(pending, fault);
                        case Verified<Transaction> _ -> {
                            pending.knownValid = true;
                            lied.run();
                        }
                    }
                });
    }

    private boolean isWanted(ProvenResult proven) {
        return !outbox.sharingId(proven.result().key()).isEmpty();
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
        outbox.send();
    }

    private void ownResult(NodeId executor, Receipt receipt) {
        Pending pending = outbox.find(receipt.key());
        if (pending != null) {
            floor.raise(receipt.height());
            pending.deniers().forEach(liar -> links.caught(liar, Fault.FALSE_ROOT));
            Answer.Saved answer = receipt.outcome() == Outcome.SETTLED
                    ? new Answer.Settled(receipt)
                    : new Answer.Refused(receipt.key(), receipt.outcome(), receipt);
            outbox.saved(pending, answer, executor);
        }
    }

    private void otherBodysResult(Receipt receipt) {
        Genesis genesis = verifier.genesis();
        boolean closed = receipt.seal().timeMillis() > receipt.key().id().closesMillis(genesis.timing());
        if (!closed || !receipt.outcome().usesId()) {
            return;
        }
        for (Pending pending : outbox.sharingId(receipt.key())) {
            if (!pending.key().equals(receipt.key())) {
                pending.rival = receipt;
                concludeConflict(pending);
            }
        }
    }

    /**
     * The rival's receipt proves that our body can never settle. But ours may have a refusal of its own, in another
     * place, which one liar could hide; so a quorum must say that it has none, and then an honest executor has looked.
     */
    private void concludeConflict(Pending pending) {
        Receipt rival = pending.rival;
        if (rival != null
                && pending.displacedWitnesses()
                        >= verifier.genesis().execution().quorum()) {
            floor.raise(rival.height());
            outbox.answer(pending, new Answer.Refused(pending.key(), Outcome.CONFLICT, rival));
        } else if (pending.isOpen()) {
            askAllIfClosing(pending);
        }
    }

    /**
     * One liar, saying that every window has closed, must not have everything watched everywhere. But our idea of the
     * ledger's time may be wrong, so now and then even an unlikely word is followed up.
     */
    private void askAllIfClosing(Pending pending) {
        Timing timing = verifier.genesis().timing();
        long ledgerMillis = ledger.estimateMillis();
        if (pending.key().id().closesMillis(timing) <= ledgerMillis + timing.idSkewMillis()) {
            watching.askAll(pending.parcel);
        } else if (Math.abs(ledgerMillis - followedUpMillis) >= FOLLOW_UP_MILLIS) {
            followedUpMillis = ledgerMillis;
            watching.askAll(pending.parcel);
        }
    }

    private void count(Pending pending, Verified<Signed<Absence>> absence) {
        if (pending.isOpen()) {
            verifier.execution()
                    .expiry(absence.value().statement(), pending.absent(absence))
                    .ifPresentOrElse(
                            executors -> outbox.answer(pending, new Answer.Expired(pending.key(), executors)),
                            () -> askAllIfClosing(pending));
        }
    }
}

package granary.ordering;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.chain.Vote;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verifier;
import java.util.HashSet;

/** Judges a proposal's contents: its availability certificate, its batches, its reservations and its time. */
final class Admission {
    /** How far a block's time may be ahead of the voter's clock. The voter waits out the rest, if its timer allows. */
    private static final long MAX_AHEAD_MILLIS = 1000;

    private final Verifier verifier;
    private final Host host;
    private final Checks checks;
    private final Chain chain;
    private final PendingBlocks pending;
    private final BackPressure pressure;
    private final Alarm alarm;
    private final Runnable changed;

    Admission(
            Verifier verifier,
            Host host,
            Checks checks,
            BlockTree tree,
            BackPressure pressure,
            Alarm alarm,
            Runnable changed) {
        this.verifier = verifier;
        this.host = host;
        this.checks = checks;
        chain = tree.chain();
        pending = tree.pending();
        this.pressure = pressure;
        this.alarm = alarm;
        this.changed = changed;
    }

    /** Keeps the leader's first proposal, and starts checking its certificate. */
    void onProposal(NodeId sender, Round round, Proposal proposal) {
        Block block = proposal.block();
        if (!sender.equals(round.leader)) {
            host.monitor().blame(sender, Fault.BAD_PROPOSAL);
        } else if (round.proposal == null && !round.proposalIsBad && isWellFormed(round, proposal)) {
            round.proposal = proposal;
            round.proposedMillis = alarm.nowMillis();
            if (round.view > chain.head().view()) {
                pending.hold(block);
                checkCertificate(round, block);
            }
        }
    }

    private boolean isWellFormed(Round round, Proposal proposal) {
        Block block = proposal.block();
        if (!proposal.vote().statement().equals(Vote.toNotarize(round.view, block.digest()))
                || block.header().view() != round.view) {
            reject(round, Fault.BAD_PROPOSAL);
        } else if (isOversized(block)) {
            reject(round, Fault.UNCERTIFIED);
        } else if (verifier.ordering().vote(proposal.vote()) instanceof Rejected<Signed<Vote>>(Fault fault)) {
            reject(round, fault);
        }
        return !round.proposalIsBad;
    }

    private void checkCertificate(Round round, Block block) {
        round.certified = block.certificate().equals(AvailabilityCertificate.EMPTY);
        checks.submit(
                round.leader,
                new Checks.Check<>(
                        block.header(),
                        () -> !round.proposalIsBad && !round.certified,
                        () -> verifier.storage()
                                .certificate(block.certificate())
                                .holds(),
                        holds -> {
                            round.certified = holds;
                            if (!holds) {
                                reject(round, Fault.UNCERTIFIED);
                            }
                            changed.run();
                        }));
    }

    /** Whether the block may have our vote now. If it never may, the round is told so. */
    boolean approves(Round round, Block block, Ancestry.Known ancestry) {
        if (!round.certified || !chain.knowsLiveBatches()) {
            return false;
        }
        if (!block.header().follows(ancestry.parent()) || !namesOnlyLiveBatchesOnce(block, ancestry)) {
            reject(round, Fault.BAD_PROPOSAL);
            return false;
        }
        BlockBudget budget = ancestry.budgetAt(
                block.header().timeMillis(), verifier.genesis().capacity());
        if (!budget.chargeAll(block.batches()) || !budget.closing().equals(block.reservations())) {
            reject(round, Fault.OVERDRAWN);
            return false;
        }
        return pressure.allowsSpare(budget.spareWeight(), ancestry)
                && timeHasCome(block.header().timeMillis());
    }

    void reject(Round round, Fault fault) {
        if (!round.proposalIsBad) {
            round.proposalIsBad = true;
            host.monitor().blame(round.leader, fault);
        }
    }

    private boolean namesOnlyLiveBatchesOnce(Block block, Ancestry.Known ancestry) {
        var named = new HashSet<>(ancestry.batches());
        for (BatchHeader header : block.batches()) {
            Hash batch = header.id();
            if (!header.mayBeOrderedAt(block.header().timeMillis()) || chain.hasOrdered(batch) || !named.add(batch)) {
                return false;
            }
        }
        return true;
    }

    private boolean timeHasCome(long blockMillis) {
        long earlyMillis = blockMillis - MAX_AHEAD_MILLIS - host.clock().wallMillis();
        return alarm.hasCome(alarm.nowMillis() + Math.min(earlyMillis, MAX_AHEAD_MILLIS));
    }

    /** Tested before anything is queued or kept, which bounds the memory and the disk that a leader can take. */
    private boolean isOversized(Block block) {
        Genesis genesis = verifier.genesis();
        return block.certificate().bytes() > AvailabilityCertificate.maxBytes(genesis.storage())
                || block.reservations().memberDeficits().size()
                        > genesis.members().size();
    }
}

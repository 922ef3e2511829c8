package granary.ordering.proposal;

import granary.ordering.chain.Ancestry;
import granary.ordering.chain.BlockTree;
import granary.ordering.chain.FinalizedChain;
import granary.ordering.chain.PendingBlocks;
import granary.ordering.view.DeadlineTimer;
import granary.ordering.view.DelayProbe;
import granary.ordering.view.ViewState;
import granary.ordering.vote.SignatureCheckQueue;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.chain.Vote;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Signed;
import granary.protocol.message.OrderingMessage.OpeningProposal;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.OrderingMessage.Proposed;
import granary.protocol.message.OrderingMessage.RepeatedProposal;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verifier;
import java.util.HashSet;

/** Validates a proposal's contents: its availability certificate or its charter, its batches, its reservations and its time. */
public final class ProposalValidator {
    /** A block's time may be this far ahead of the voter's clock. If it is further ahead, the vote waits. */
    private static final long MAX_AHEAD_MILLIS = 1000;

    /** The largest opening block. One with 255 members and 255 nodes in each layer takes a third of this. */
    static final int MAX_OPENING_BYTES = 256 << 10;

    /** A block of up to this size has at most about a hundred signatures, which are checked without waking a worker. */
    private static final int MAX_BRIEF_BYTES = 8 << 10;

    private final Verifier verifier;
    private final Host host;

    /** Proposals have their own queue, so that none waits for the certificates that come with it. */
    private final SignatureCheckQueue checks;

    private final FinalizedChain chain;
    private final PendingBlocks pending;
    private final BackPressure pressure;
    private final DeadlineTimer timer;
    private final DelayProbe probe;
    private final Runnable changed;

    public ProposalValidator(
            Verifier verifier,
            Host host,
            BlockTree tree,
            BackPressure pressure,
            DeadlineTimer timer,
            DelayProbe probe,
            Runnable changed) {
        this.verifier = verifier;
        this.host = host;
        checks = new SignatureCheckQueue(host.workers());
        chain = tree.chain();
        pending = tree.pending();
        this.pressure = pressure;
        this.timer = timer;
        this.probe = probe;
        this.changed = changed;
    }

    /** Keeps the leader's first proposal, and starts checking its certificate. */
    public void onProposal(ViewState viewState, Proposed proposal) {
        Block block = proposal.block();
        if (viewState.proposal == null && !viewState.proposalIsBad && isWellFormed(viewState, proposal)) {
            viewState.proposal = proposal;
            viewState.proposedMillis = timer.nowMillis();
            if (viewState.view > chain.head().view()) {
                switch (proposal) {
                    case Proposal _ -> checkCertificate(viewState, block);
                    case OpeningProposal opening -> checkCharter(viewState, opening);
                    case RepeatedProposal _ -> viewState.certified = true;
                }
            }
        }
    }

    private boolean isWellFormed(ViewState viewState, Proposed proposal) {
        Block block = proposal.block();
        if (!proposal.vote().statement().equals(Vote.toNotarize(viewState.view, block.digest()))
                || block.header().parentView() >= viewState.view
                || block.header().view()
                        != (proposal instanceof Proposal
                                ? viewState.view
                                : Epoch.openingViewOf(verifier.epoch().number() + 1))) {
            reject(viewState, Fault.BAD_PROPOSAL);
        } else if (isOversized(block)) {
            reject(viewState, Fault.UNCERTIFIED);
        } else if (verifier.ordering().vote(proposal.vote()) instanceof Rejected<Signed<Vote>>(Fault fault)) {
            reject(viewState, fault);
        }
        return !viewState.proposalIsBad;
    }

    /** Rival opening blocks share one place among the pending blocks, so only one that passes is kept there. */
    private void checkCharter(ViewState viewState, OpeningProposal proposal) {
        checks.submit(
                viewState.leader,
                new SignatureCheckQueue.Check<>(
                        proposal.vote(),
                        () -> !viewState.proposalIsBad,
                        () -> verifier.charters().proposal(proposal.block(), proposal.ready()),
                        verdict -> {
                            if (verdict instanceof Rejected<Block>(Fault fault)) {
                                reject(viewState, fault);
                            } else {
                                pending.hold(proposal.block());
                                viewState.certified = true;
                            }
                            changed.run();
                        }));
    }

    private void checkCertificate(ViewState viewState, Block block) {
        pending.hold(block);
        viewState.certified = block.certificate().equals(AvailabilityCertificate.EMPTY);
        if (viewState.certified) {
            probe.onBlockChecked(viewState.leader, 0);
        }
        checks.submit(
                viewState.leader,
                new SignatureCheckQueue.Check<>(
                        block.header(),
                        () -> !viewState.proposalIsBad && !viewState.certified,
                        () -> verifier.storage()
                                .certificate(block.certificate())
                                .holds(),
                        holds -> {
                            probe.onBlockChecked(viewState.leader, timer.nowMillis() - viewState.proposedMillis);
                            viewState.certified = holds;
                            if (!holds) {
                                reject(viewState, Fault.UNCERTIFIED);
                            }
                            changed.run();
                        },
                        block.bytes() <= MAX_BRIEF_BYTES));
    }

    /**
     * Whether this node may vote for the block now. A block that can never be valid is marked in the view's state. One that is
     * proposed again is not judged again, since it may be the only block that can still become final.
     */
    public boolean approves(ViewState viewState, Proposed proposal, Ancestry.Known ancestry) {
        if (proposal instanceof RepeatedProposal) {
            return true;
        }
        Block block = proposal.block();
        if (!viewState.certified || !chain.knowsLiveBatches()) {
            return false;
        }
        if (!block.header().follows(ancestry.parent()) || !namesOnlyLiveBatchesOnce(block, ancestry)) {
            reject(viewState, Fault.BAD_PROPOSAL);
            return false;
        }
        BlockBudget budget =
                ancestry.budgetAt(block.header().timeMillis(), verifier.epoch().capacity());
        if (!budget.chargeAll(block.batches()) || !budget.closing().equals(block.reservations())) {
            reject(viewState, Fault.OVERDRAWN);
            return false;
        }
        return pressure.allows(block, budget, ancestry)
                && timeHasCome(block.header().timeMillis());
    }

    public void reject(ViewState viewState, Fault fault) {
        if (!viewState.proposalIsBad) {
            viewState.proposalIsBad = true;
            host.monitor().blame(viewState.leader, fault);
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
        return timer.hasCome(timer.nowMillis() + Math.min(earlyMillis, MAX_AHEAD_MILLIS));
    }

    /** The size is checked before anything is queued or stored, which bounds a leader's use of memory and disk. */
    public boolean isOversized(Block block) {
        Epoch epoch = verifier.epoch();
        return (block.header().isOpening() && block.bytes() > MAX_OPENING_BYTES)
                || block.certificate().bytes() > AvailabilityCertificate.maxBytes(epoch.storage())
                || block.reservations().memberDeficits().size()
                        > epoch.members().size();
    }
}

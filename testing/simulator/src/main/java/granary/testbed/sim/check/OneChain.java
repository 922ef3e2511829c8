package granary.testbed.sim.check;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Vote;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.Message;
import granary.protocol.message.OperatorMessage;
import granary.protocol.message.OrderingMessage;
import granary.protocol.state.Attestation;
import granary.protocol.verify.CharteredEpoch;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.Violation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * There is one final block at each height, and no view is decided two ways. The other checkers read the chain here.
 *
 * <p>Once a scenario {@linkplain #allowRecoveries allows recoveries}, the chain is whatever honest executors attest or hand over,
 * and that must still be one branch. So must each epoch's final blocks, unless the scenario also {@linkplain #allowForks lets ordering fork}.
 */
public final class OneChain implements Observer {
    private final Map<Hash, Block> proposed = new HashMap<>();
    private final Map<Long, List<Vote>> certifiedByView = new HashMap<>();
    private final List<BlockHeader> headers = new ArrayList<>();
    private final List<Block> blocks = new ArrayList<>();
    private final List<Consumer<Block>> listeners = new ArrayList<>();
    private long finalizedView;
    private boolean mayRecover;
    private boolean mayFork;

    /** Every final block, including those that a recovery has given up or may yet. */
    private final Set<Hash> everFinal = new HashSet<>();

    private final Map<Long, BlockHeader> lastFinalByEpoch = new HashMap<>();

    OneChain(Genesis genesis) {
        headers.add(BlockHeader.first(genesis));
    }

    public BlockHeader tip() {
        return headers.getLast();
    }

    public BlockHeader header(long height) {
        return headers.get(Math.toIntExact(height));
    }

    /** Heights start at 1. */
    public Block block(long height) {
        return blocks.get(Math.toIntExact(height - 1));
    }

    /** The block with this digest, if anybody has proposed it. */
    public Optional<Block> proposed(Hash digest) {
        return Optional.ofNullable(proposed.get(digest));
    }

    boolean has(BlockHeader header) {
        return header.height() >= 0
                && header.height() <= tip().height()
                && header(header.height()).equals(header);
    }

    void onFinal(Consumer<Block> listener) {
        listeners.add(listener);
    }

    @Override
    public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
        if (message instanceof OrderingMessage.Proposed proposal) {
            addProposed(proposal.block());
        } else if (message instanceof OperatorMessage.AdoptRequest request) {
            addProposed(request.plan().adoption().block());
        }
        if (mayRecover
                && from.isHonest()
                && from.epoch() instanceof CharteredEpoch entered
                && !has(entered.handover().header())) {
            Block opening = entered.handover().block();
            Violation.unless(
                    !conflict(opening.header(), tip()),
                    () -> "the handover of " + opening.header() + " gives up " + tip());
            finalizeUpTo(opening);
        }
    }

    /** The blocks that are final by now stay the chain, so a fork must not put them at stake unless they are attested. */
    public void allowForks() {
        allowRecoveries();
        mayFork = true;
    }

    /** A handover may give up final blocks that nobody has attested. Ordering is held to all its rules. */
    public void allowRecoveries() {
        mayRecover = true;
    }

    boolean mayRecover() {
        return mayRecover;
    }

    boolean mayFork() {
        return mayFork;
    }

    /** Whether the two blocks lie on different branches. */
    boolean conflict(BlockHeader one, BlockHeader other) {
        BlockHeader lower = one.height() <= other.height() ? one : other;
        BlockHeader higher = one.height() <= other.height() ? other : one;
        while (higher.height() > lower.height() + 1) {
            higher = proposedBlock(higher.parent()).header();
        }
        return !higher.equals(lower) && !higher.follows(lower);
    }

    void onAttested(SimProcess honest, Attestation attestation) {
        if (mayRecover && attestation.height() > 0) {
            Block block = proposedBlock(attestation.block());
            Violation.unless(
                    has(block.header()) || !conflict(block.header(), tip()),
                    () -> "two branches are attested: " + honest + " vouches for " + block.header() + " beside "
                            + tip());
            finalizeUpTo(block);
        }
    }

    /** For a block that a test has made, and that no process may ever send as a proposal. */
    public void addProposed(Block block) {
        proposed.putIfAbsent(block.digest(), block);
    }

    /** The highest view that a quorum has voted to finalize, on any branch. */
    long finalizedView() {
        return finalizedView;
    }

    void onQuorum(Vote vote) {
        if (vote.choice() == Vote.Choice.FINALIZE) {
            finalizedView = Math.max(finalizedView, vote.view());
        }
        if (mayFork) {
            return;
        }
        List<Vote> certified = certifiedByView.computeIfAbsent(vote.view(), _ -> new ArrayList<>());
        for (Vote other : certified) {
            Violation.unless(!vote.conflictsWith(other), () -> "a quorum voted both " + vote + " and " + other);
        }
        certified.add(vote);
        if (vote.choice() == Vote.Choice.FINALIZE && mayRecover) {
            noteFinalIn(vote.epoch(), proposedBlock(vote.block()).header());
        } else if (vote.choice() == Vote.Choice.FINALIZE) {
            finalizeUpTo(proposedBlock(vote.block()));
        }
    }

    private void noteFinalIn(long epoch, BlockHeader block) {
        lastFinalByEpoch.merge(epoch, block, (last, _) -> {
            Violation.unless(!conflict(last, block), () -> "both " + last + " and " + block + " are final");
            return block.height() > last.height() ? block : last;
        });
        BlockHeader lowest = block;
        while (everFinal.add(lowest.digest()) && lowest.height() > 1) {
            lowest = proposedBlock(lowest.parent()).header();
        }
    }

    /** What honest orderers hand to followers must be the chain. */
    void checkServed(SimProcess from, Message message) {
        switch (message) {
            case ChainMessage.Blocks(ChainSegment segment) ->
                segment.blocks().forEach(block -> checkServed(from, block.header()));
            case OrderingMessage.History(ChainSegment segment) ->
                segment.blocks().forEach(block -> checkServed(from, block.header()));
            case ChainMessage.Headers(List<BlockHeader> page) -> page.forEach(header -> checkServed(from, header));
            case ChainMessage.Tip tip -> checkServed(from, tip.header());
            default -> {}
        }
    }

    /** A final block that is not of the chain may be served only until its server has the handover that gave it up. */
    private void checkServed(SimProcess from, BlockHeader header) {
        boolean mayStand = everFinal.contains(header.digest())
                && header.epoch() >= from.epoch().number();
        Violation.unless(
                mayFork || has(header) || mayStand, () -> from + " served a block that is not final: " + header);
    }

    private void finalizeUpTo(Block last) {
        var news = new ArrayDeque<Block>();
        BlockHeader header = last.header();
        for (Block block = last;
                block.height() > tip().height();
                block = proposedBlock(block.header().parent())) {
            news.addFirst(block);
            if (block.height() == tip().height() + 1) {
                break;
            }
        }
        news.forEach(this::append);
        Violation.unless(has(header), () -> "two blocks are final at height " + header.height());
    }

    private void append(Block block) {
        Violation.unless(
                block.header().follows(tip()), () -> "final " + block.header() + " does not follow final " + tip());
        headers.add(block.header());
        blocks.add(block);
        listeners.forEach(listener -> listener.accept(block));
    }

    private Block proposedBlock(Hash digest) {
        Block block = proposed.get(digest);
        if (block == null) {
            throw new Violation("block " + digest + " is final, but nobody proposed it");
        }
        return block;
    }
}

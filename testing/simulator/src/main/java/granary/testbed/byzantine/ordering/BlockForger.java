package granary.testbed.byzantine.ordering;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Vote;
import granary.protocol.crypto.Hash;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.BlockBody;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.testbed.byzantine.support.AdversaryContext;
import granary.testbed.byzantine.support.BoundedCache;
import granary.testbed.byzantine.support.Forgery;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;

/** Lets a leader propose another valid block than the honest node inside has made. */
final class BlockForger {
    /** Voters accept a block that is dated a second after their clocks. */
    private static final long MAX_AHEAD_MILLIS = 1000;

    private final AdversaryContext context;
    private final BoundedCache<Hash, Block> seen = new BoundedCache<>(32);

    /** By the honest node's vote. Passed on, that vote would convict the liar of proposing twice. */
    private final BoundedCache<Vote, Optional<Proposal>> replaced = new BoundedCache<>(16);

    BlockForger(AdversaryContext context) {
        this.context = context;
    }

    /** A block's reservations follow from its parent's, so the forger must see the blocks that come in. */
    void note(Message message) {
        switch (message) {
            case Proposal(Block block, var _) -> seen.put(block.digest(), block);
            case BlockBody(Block block) -> seen.put(block.digest(), block);
            default -> {}
        }
    }

    /** Of a block at that time. It is empty if the forger has not seen the parent. */
    Optional<BlockBudget> budgetOf(Hash parent, long timeMillis) {
        return Optional.ofNullable(seen.get(parent))
                .map(block -> new BlockBudget(
                        context.genesis().capacity(),
                        block.reservations(),
                        timeMillis - block.header().timeMillis()));
    }

    /** The honest node may repeat its proposal after the lie has ended, and that must not contradict the forged one. */
    Message inHindsight(Message message) {
        return switch (message) {
            case Proposal(var _, var vote) ->
                forgedFor(vote.statement()).map(Message.class::cast).orElse(message);
            case Cast(var vote) ->
                forgedFor(vote.statement())
                        .<Message>map(forged -> new Cast(forged.vote()))
                        .orElse(message);
            default -> message;
        };
    }

    private Optional<Proposal> forgedFor(Vote vote) {
        return Objects.requireNonNullElse(replaced.get(vote), Optional.empty());
    }

    boolean hasReplaced(Vote vote) {
        return replaced.has(vote);
    }

    /**
     * The same answer every time for one proposal. It is empty if the forger has not seen the parent.
     *
     * @param ahead whether to date the block as far ahead as voters allow. That spends the ledger time by which the
     *     following blocks' buckets would have been refilled
     * @param contents is given the block's time and budget, and must charge the budget with what it returns
     */
    Optional<Proposal> replace(
            Proposal honest, boolean ahead, BiFunction<Long, BlockBudget, AvailabilityCertificate> contents) {
        return replaced.obtain(honest.vote().statement(), () -> {
            BlockHeader was = honest.block().header();
            long timeMillis = Math.max(was.timeMillis(), ahead ? context.wallMillis() + MAX_AHEAD_MILLIS : 0);
            return budgetOf(was.parent(), timeMillis).map(budget -> {
                AvailabilityCertificate certificate = contents.apply(timeMillis, budget);
                Proposal forged = Forgery.proposal(
                        context.identity(), Forgery.instead(honest.block(), timeMillis, certificate, budget.closing()));
                note(forged);
                return forged;
            });
        });
    }
}

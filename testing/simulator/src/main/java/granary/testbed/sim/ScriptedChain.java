package granary.testbed.sim;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage.Ancestors;
import granary.protocol.message.ChainMessage.AncestorsRequest;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Plays the ordering layer for those who follow the chain, so that a test decides what is final, and with what time. */
public class ScriptedChain {
    private record Request(ScriptedMachine orderer, Peer follower) {}

    private final SimWorld world;
    private final int segmentBlocks;
    private final List<ScriptedMachine> orderers = new ArrayList<>();
    private final List<Block> blocks = new ArrayList<>();
    private final Map<Long, VoteCertificate> finalizations = new HashMap<>();
    private final Map<Integer, Function<TipRequest, Tip>> shownTips = new HashMap<>();

    /** The height from which each request wants blocks. */
    private final Map<Request, Long> waiting = new LinkedHashMap<>();

    private BlockHeader tip;

    /** Seats a puppet for every orderer. Each answers with at most so many blocks at a time. */
    public ScriptedChain(SimWorld world, int segmentBlocks) {
        this.world = world;
        this.segmentBlocks = segmentBlocks;
        tip = BlockHeader.first(world.genesis());
        world.genesis().ordering().nodes().forEach(this::playOrderer);
    }

    public List<ScriptedMachine> orderers() {
        return orderers;
    }

    public Block block(long height) {
        return blocks.get(Math.toIntExact(height - 1));
    }

    public BlockHeader tip() {
        return tip;
    }

    /** Finalizes a block. Followers do not look at reservations, so these blocks keep none. */
    public BlockHeader append(long timeMillis, AvailabilityCertificate certificate) {
        Block block = Block.after(tip, tip.view() + 1, timeMillis, certificate, Reservations.FULL);
        blocks.add(block);
        tip = block.header();
        answerWaiting();
        return tip;
    }

    /** From now on the orderer with this index names that block as the tip, with whatever the supplier gives. */
    public void showTip(int index, BlockHeader shown, Supplier<@Nullable VoteCertificate> latest) {
        shownTips.put(index, request -> tipFor(request, shown, latest.get()));
    }

    public VoteCertificate notarizationOfTip() {
        Vote vote = Vote.toNotarize(tip.view(), tip.digest());
        return new VoteCertificate(vote, world.keys().quorum(Layer.ORDERING, vote));
    }

    private void playOrderer(NodeId id) {
        ScriptedMachine orderer = world.scripted(id);
        orderer.on(TipRequest.class, (follower, request) -> orderer.send(follower, tipFrom(id, request)));
        orderer.on(BlocksRequest.class, (follower, request) -> {
            waiting.put(new Request(orderer, follower), request.fromHeight());
            answerWaiting();
        });
        orderer.on(AncestorsRequest.class, (follower, request) -> {
            long from = Math.max(request.fromHeight(), request.throughHeight() - segmentBlocks + 1);
            if (request.throughHeight() <= blocks.size()) {
                orderer.send(follower, new Ancestors(segment(from, request.throughHeight())));
            }
        });
        orderers.add(orderer);
    }

    private void answerWaiting() {
        waiting.entrySet().removeIf(request -> {
            int from = Math.toIntExact(request.getValue()) - 1;
            if (from >= blocks.size()) {
                return false;
            }
            ChainSegment segment = segment(from + 1, Math.min(blocks.size(), from + segmentBlocks));
            request.getKey().orderer().send(request.getKey().follower(), new Blocks(segment));
            return true;
        });
    }

    private ChainSegment segment(long fromHeight, long throughHeight) {
        List<Block> some = blocks.subList(Math.toIntExact(fromHeight - 1), Math.toIntExact(throughHeight));
        return new ChainSegment(some, List.of(), finalizationOf(some.getLast().header()));
    }

    private Tip tipFrom(NodeId orderer, TipRequest request) {
        Function<TipRequest, Tip> shown = shownTips.get(orderer.index());
        return shown == null ? tipFor(request, tip, null) : shown.apply(request);
    }

    private Tip tipFor(TipRequest request, BlockHeader shown, @Nullable VoteCertificate latest) {
        return new Tip(request.nonce(), shown, shown.height() == 0 ? null : finalizationOf(shown), latest);
    }

    private VoteCertificate finalizationOf(BlockHeader header) {
        return finalizations.computeIfAbsent(header.height(), _ -> {
            Vote vote = Vote.toFinalize(header.view(), header.digest());
            return new VoteCertificate(vote, world.keys().quorum(Layer.ORDERING, vote));
        });
    }
}

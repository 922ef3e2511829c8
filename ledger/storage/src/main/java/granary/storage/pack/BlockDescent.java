package granary.storage.pack;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.follow.serve.FinalBlocks;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.request.OpenRequest;
import granary.protocol.request.Priority;
import granary.protocol.request.Request;
import granary.protocol.request.RequestPolicy;
import granary.protocol.request.Requester;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches final blocks downwards from one whose digest is known. Their hashes alone prove them, so no signature is checked, and
 * it does not matter whose keys have retired. Orderers are asked, and executors when those fail.
 */
public final class BlockDescent {
    /** The shortest wait for old blocks before another node is asked. */
    private static final long MIN_TIMEOUT_MILLIS = 300;

    /** The longest wait for old blocks before another node is asked. */
    private static final long MAX_TIMEOUT_MILLIS = 4000;

    /** For how long a brief answer is held back while another node's may be on its way. */
    private static final long BRIEF_WAIT_MILLIS = 16_000;

    /** A block that is known to be sealed, or to lie below one that is. */
    public record Anchor(long height, Hash digest) {
        public static Anchor parentOf(BlockHeader child) {
            return new Anchor(child.height() - 1, child.parent());
        }
    }

    private final Host host;
    private final Requester requester;
    private Epoch epoch;
    private int turn;
    private @Nullable Fetch fetch;

    public BlockDescent(NodeIdentity identity, Host host) {
        this.host = host;
        epoch = identity.epoch();
        turn = identity.self().index();
        requester = new Requester(
                host,
                RequestPolicy.of(Priority.CATCHING_UP, MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS / 4),
                epoch.ordering().size());
    }

    public void enter(Epoch next) {
        epoch = next;
        requester.enterEpoch(next.ordering().size());
    }

    public void connected(Peer peer) {
        requester.connected(peer);
    }

    /**
     * Fetches the anchor's block and about a megabyte of those below it, but none below the lowest height. They come lowest first.
     * A second fetch replaces the first.
     */
    public void fetch(Anchor anchor, long lowestHeight, Consumer<List<Block>> done) {
        cancel();
        fetch = new Fetch(anchor, lowestHeight, done);
        turn++;
        fetch.open.start();
    }

    public void cancel() {
        if (fetch != null) {
            fetch.open.cancel();
            fetch = null;
        }
    }

    public void receive(Peer sender, ChainMessage.Ancestors answer) {
        Fetch current = fetch;
        if (current != null
                && answer.segment().last().height() == current.anchor.height()
                && current.open.answered(sender)) {
            current.judge(sender, answer.segment().blocks());
        }
    }

    private final class Fetch implements Request {
        private final Anchor anchor;
        private final long lowestHeight;
        private final Consumer<List<Block>> done;
        private final OpenRequest open = requester.open(this);
        private final long beganMillis = host.clock().steadyMillis();
        private List<Block> longest = List.of();

        Fetch(Anchor anchor, long lowestHeight, Consumer<List<Block>> done) {
            this.anchor = anchor;
            this.lowestHeight = lowestHeight;
            this.done = done;
        }

        @Override
        public List<NodeId> candidates() {
            return Request.inTurn(epoch.ordering().nodes(), turn);
        }

        @Override
        public List<NodeId> lastResorts() {
            return Request.inTurn(epoch.execution().nodes(), turn);
        }

        @Override
        public int width(int timeouts) {
            return Math.min(1 + timeouts, 3);
        }

        @Override
        public long bytes() {
            return FinalBlocks.MAX_SEGMENT_BYTES;
        }

        @Override
        public void sendTo(List<Peer> peers) {
            host.network().sendToAll(peers, new ChainMessage.AncestorsRequest(lowestHeight, anchor.height()));
        }

        @Override
        public void timedOut() {
            if (!longest.isEmpty()
                    && (!open.awaitsAny() || host.clock().steadyMillis() - beganMillis >= BRIEF_WAIT_MILLIS)) {
                finish();
            }
        }

        /**
         * Nobody is blamed, since an honest node may be on the other side of a fork. A brief answer uses up only its own turn.
         * On a slow link it would otherwise overtake every full one.
         */
        void judge(Peer sender, List<Block> offered) {
            var proven = new ArrayList<Block>();
            Hash wanted = anchor.digest();
            for (Block block : offered.reversed()) {
                if (block.height() < lowestHeight || !block.digest().equals(wanted)) {
                    break;
                }
                proven.add(block);
                wanted = block.header().parent();
            }
            if (proven.size() > longest.size()) {
                longest = proven.reversed();
            }
            if (proven.isEmpty() || (isBrief(proven) && open.awaitsAny())) {
                open.refused(sender);
                return;
            }
            open.served(sender);
            finish();
        }

        private boolean isBrief(List<Block> highestFirst) {
            return highestFirst.getLast().height() > Math.max(1, lowestHeight)
                    && highestFirst.stream().mapToLong(Block::bytes).sum() < FinalBlocks.MAX_SEGMENT_BYTES;
        }

        private void finish() {
            open.finish();
            fetch = null;
            done.accept(longest);
        }
    }
}

package granary.protocol.follow;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.follow.serve.FinalBlocks;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.request.OpenRequest;
import granary.protocol.request.Priority;
import granary.protocol.request.Request;
import granary.protocol.request.RequestPolicy;
import granary.protocol.request.Requester;
import granary.protocol.stripe.DecodedStripe;
import granary.protocol.stripe.StripeReader;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches final blocks downwards from one whose digest is known. Their hashes alone prove them, so no signature is checked, and
 * it does not matter whose keys have retired. Orderers are asked, and executors when those fail. In a ledger that prunes, the holders'
 * packs are read as well after a timeout, and are then read first for as long as they have the blocks.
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
    private final StripeReader stripes;
    private Epoch epoch;
    private boolean packsFirst;
    private int turn;
    private @Nullable Fetch fetch;

    public BlockDescent(NodeIdentity identity, Host host) {
        this(identity.verifier(), host, identity.self().index());
    }

    BlockDescent(Verifier verifier, Host host, int firstTurn) {
        this.host = host;
        epoch = verifier.epoch();
        turn = firstTurn;
        stripes = new StripeReader(verifier, host);
        requester = new Requester(
                host,
                RequestPolicy.of(Priority.CATCHING_UP, MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS / 4),
                epoch.ordering().size());
    }

    public void enter(Epoch next) {
        epoch = next;
        requester.enterEpoch(next.ordering().size());
        stripes.enter(next);
    }

    public void connected(Peer peer) {
        requester.connected(peer);
        stripes.connected(peer);
    }

    /**
     * Fetches the anchor's block and about a megabyte or a stripe of those below it, but none below the lowest height. They come lowest first.
     * A second fetch replaces the first.
     */
    public void fetch(Anchor anchor, long lowestHeight, Consumer<List<Block>> done) {
        cancel();
        fetch = new Fetch(anchor, lowestHeight, done);
        turn++;
        if (packsFirst) {
            fetch.readPacks();
        } else {
            fetch.askServers();
        }
    }

    public void cancel() {
        if (fetch != null) {
            fetch.open.cancel();
            fetch.cancelRead.run();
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

    public void receive(Peer sender, StorageMessage.ShardPart part) {
        stripes.receive(sender, part);
    }

    private final class Fetch implements Request, StripeReader.Listener<List<Block>> {
        private final Anchor anchor;
        private final long lowestHeight;
        private final Consumer<List<Block>> done;
        private final OpenRequest open = requester.open(this);
        private final long beganMillis = host.clock().steadyMillis();
        private List<Block> longest = List.of();
        private Runnable cancelRead = () -> {};
        private boolean asksServers;
        private boolean readsPacks;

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
            } else if (StripeReader.prunableAfterMillis(epoch).isPresent()) {
                readPacks();
            }
        }

        @Override
        public Optional<List<Block>> check(DecodedStripe stripe) {
            return Optional.of(stripe.blocks().stream()
                            .filter(block -> block.height() >= lowestHeight && block.height() <= anchor.height())
                            .toList())
                    .filter(blocks -> !blocks.isEmpty());
        }

        @Override
        public void found(List<Block> blocks) {
            cancel();
            packsFirst = true;
            done.accept(blocks);
        }

        @Override
        public void doubted() {
            askServers();
        }

        void askServers() {
            if (!asksServers) {
                asksServers = true;
                open.start();
            }
        }

        void readPacks() {
            if (!readsPacks) {
                readsPacks = true;
                cancelRead = stripes.read(anchor.height(), anchor.digest(), true, this);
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
            cancel();
            packsFirst = false;
            done.accept(longest);
        }
    }
}

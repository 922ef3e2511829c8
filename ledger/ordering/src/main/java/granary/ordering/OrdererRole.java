package granary.ordering;

import granary.ordering.chain.BlockTree;
import granary.ordering.chain.ChainCheck;
import granary.ordering.chain.FinalizedChain;
import granary.ordering.chain.OrdererHistory;
import granary.ordering.consensus.NewcomerSync;
import granary.ordering.consensus.Simplex;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage.Ancestors;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.OrderingMessage.StartRequest;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.message.StorageMessage.SignedTogether;
import granary.protocol.port.Host;

/** What an orderer does during one epoch, apart from serving the chain. A leaver does nothing else. */
sealed interface OrdererRole {
    default void start() {}

    default void stop() {}

    NodeStatus status();

    /** Whether the node has a seat, and has synced every block through the epoch's opening block. */
    default boolean isComplete() {
        return false;
    }

    default void receive(Peer sender, Message message) {}

    default void connected(NodeId orderer) {}

    /** Applies the rules again, after a change that no message has brought. */
    default void step() {}

    record Seated(Host host, BlockTree tree, Simplex simplex, OrdererHistory history, ChainCheck check)
            implements OrdererRole {
        @Override
        public void start() {
            simplex.start();
            history.repeat(host, check);
        }

        @Override
        public void stop() {
            simplex.stop();
            check.stop();
        }

        @Override
        public NodeStatus status() {
            return simplex.status();
        }

        @Override
        public boolean isComplete() {
            return simplex.holdsWholeChain();
        }

        @Override
        public void receive(Peer sender, Message message) {
            switch (message) {
                case OrderingMessage ordering
                when sender instanceof NodeId node && node.layer() == Layer.ORDERING -> simplex.receive(node, ordering);
                case StartRequest request
                when Guest.isNewcomer(sender, Layer.ORDERING) -> simplex.onNewcomerStart(sender, request);
                case Acknowledged(var acknowledgement, var atHalfPace)
                when sender.equals(NodeId.storage(acknowledgement.holder())) ->
                    simplex.onAcknowledged(acknowledgement, atHalfPace);
                case SignedTogether answer
                when sender instanceof NodeId node && node.layer() == Layer.STORAGE ->
                    simplex.onSignedTogether(node, answer);
                case Progress progress
                when sender instanceof NodeId node && node.layer() == Layer.EXECUTION ->
                    simplex.onProgress(node, progress);
                case Ancestors(var segment)
                when (sender instanceof NodeId node && node.layer() == Layer.EXECUTION)
                        || Guest.isLeaver(sender, Layer.ORDERING) -> simplex.onAncestors(sender, segment);
                case TipRequest request -> onTipRequest(sender, request);
                default -> host.monitor().unexpected(sender);
            }
        }

        @Override
        public void connected(NodeId orderer) {
            simplex.onConnected(orderer);
        }

        @Override
        public void step() {
            simplex.step();
        }

        private void onTipRequest(Peer sender, TipRequest request) {
            if (simplex.hasCaughtUp()) {
                FinalizedChain chain = tree.chain();
                VoteCertificate latest =
                        tree.certificates().latestAbove(chain.head().view());
                host.network().send(sender, new Tip(request.nonce(), chain.head(), chain.headFinalization(), latest));
            }
        }
    }

    record Joining(NewcomerSync sync) implements OrdererRole {
        @Override
        public void start() {
            sync.start();
        }

        @Override
        public void stop() {
            sync.stop();
        }

        @Override
        public NodeStatus status() {
            return sync.status();
        }

        @Override
        public void receive(Peer sender, Message message) {
            sync.receive(sender, message);
        }

        @Override
        public void connected(NodeId orderer) {
            sync.onConnected(orderer);
        }
    }

    /** The role of a node that has seen two branches finalized, until the next epoch. It still names the tip of its own. */
    record Forked(OrdererRole stopped, long height) implements OrdererRole {
        @Override
        public void start() {}

        @Override
        public NodeStatus status() {
            return new NodeStatus(
                    NodeStatus.State.HALTED, height, "ordering has forked, and it waits for the members' recovery");
        }

        @Override
        public void receive(Peer sender, Message message) {
            if (message instanceof TipRequest) {
                stopped.receive(sender, message);
            }
        }
    }

    record Leaving(BlockTree tree) implements OrdererRole {
        /** The last blocks of its epoch may still be pending, and its successors may need them. */
        @Override
        public void start() {
            tree.commit(this::start);
        }

        @Override
        public NodeStatus status() {
            return new NodeStatus(
                    NodeStatus.State.CATCHING_UP,
                    tree.chain().head().height(),
                    "it has left, and only serves its blocks");
        }
    }
}

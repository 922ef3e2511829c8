package granary.testbed.scenario.execution;

import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Segment;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.StorageMessage;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.Puppet;
import granary.testbed.sim.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Plays ordering and storage, so that a test decides what is final, with what time, and who hands over pieces. */
final class ScriptedChain {
    private static final int SEGMENT_BLOCKS = 8;

    /** Simulated work takes no time, so unless old batches came slowly, a replay would outrun every snapshot. */
    private static final long EXPIRED_BATCH_DELAY_MILLIS = 1500;

    private record Request(Puppet orderer, Peer follower) {}

    private final World world;
    private final BatchCode code;
    private final List<Puppet> storage = new ArrayList<>();
    private final List<Block> blocks = new ArrayList<>();
    private final Map<Hash, BatchCode.Coded> batches = new HashMap<>();
    private final Map<Request, Long> waiting = new LinkedHashMap<>();
    private BlockHeader tip;

    ScriptedChain(World world) {
        this.world = world;
        code = world.keys().verifier().batches().code();
        tip = BlockHeader.first(world.genesis());
        world.genesis().ordering().nodes().forEach(this::playOrderer);
        world.genesis().storage().nodes().forEach(this::playStorage);
    }

    BlockHeader tip() {
        return tip;
    }

    List<Puppet> storage() {
        return storage;
    }

    BatchCode.Coded encode(List<Transaction> transactions) {
        return code.encode(
                BatchBytes.join(transactions.stream().map(Transaction::bytes).toList()));
    }

    /** A certificate from storage node 0, for a batch that lives from that time on. */
    AvailabilityCertificate certify(BatchCode.Coded coded, long cutMillis) {
        long expiryMillis = cutMillis + world.genesis().timing().batchLifetimeMillis();
        var header = new BatchHeader(0, coded.batch().length(), coded.root(), cutMillis, expiryMillis);
        batches.put(header.id(), coded);
        Signature cut = world.keys().identity(NodeId.storage(0)).sign(SignedHeader.cut(header.id()));
        return new AvailabilityCertificate(
                new SignedHeader(header, cut),
                world.keys().quorum(Layer.STORAGE, AvailabilityCertificate.held(header.id())));
    }

    BlockHeader append(long timeMillis, List<AvailabilityCertificate> certificates) {
        Block block = Block.after(tip, tip.view() + 1, timeMillis, certificates);
        blocks.add(block);
        tip = block.header();
        answerWaiting();
        return tip;
    }

    private void playOrderer(NodeId id) {
        Puppet orderer = world.puppet(id);
        orderer.on(
                ChainMessage.TipRequest.class,
                (follower, request) -> orderer.send(
                        follower,
                        new ChainMessage.Tip(request.nonce(), tip, tip.height() == 0 ? null : finalization(tip))));
        orderer.on(ChainMessage.BlocksRequest.class, (follower, request) -> {
            waiting.put(new Request(orderer, follower), request.fromHeight());
            answerWaiting();
        });
    }

    private void playStorage(NodeId id) {
        Puppet node = world.puppet(id);
        node.on(StorageMessage.PieceRequest.class, (asker, request) -> {
            Piece piece = batches.get(request.batch()).pieces().get(code.pieceOf(id.index(), request.batch()));
            long delayMillis = request.expiryMillis() < world.wallMillis() ? EXPIRED_BATCH_DELAY_MILLIS : 0;
            world.after(
                    delayMillis, () -> node.send(asker, new StorageMessage.Pieces(request.batch(), List.of(piece))));
        });
        storage.add(node);
    }

    private void answerWaiting() {
        waiting.entrySet().removeIf(request -> {
            int from = Math.toIntExact(request.getValue()) - 1;
            if (from >= blocks.size()) {
                return false;
            }
            List<Block> some = blocks.subList(from, Math.min(blocks.size(), from + SEGMENT_BLOCKS));
            var segment =
                    new Segment(some, List.of(), finalization(some.getLast().header()));
            request.getKey().orderer.send(request.getKey().follower, new ChainMessage.Blocks(segment));
            return true;
        });
    }

    private VoteCertificate finalization(BlockHeader header) {
        Vote vote = Vote.toFinalize(header.view(), header.digest());
        return new VoteCertificate(vote, world.keys().quorum(Layer.ORDERING, vote));
    }
}

package granary.testbed.scenario.execution;

import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Segment;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.Statement;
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
import java.util.stream.IntStream;

/** Plays ordering and storage, so that a test decides what is final, with what time, and who hands over pieces. */
final class ScriptedChain {
    private static final int SEGMENT_BLOCKS = 8;

    /** Simulated work takes no time, so unless old batches came slowly, a replay would outrun every snapshot. */
    private static final long EXPIRED_BATCH_DELAY_MILLIS = 1500;

    private record Request(Puppet orderer, Peer follower) {}

    private final World world;
    private final BatchCode code;
    private final List<Puppet> orderers = new ArrayList<>();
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

    List<Puppet> orderers() {
        return orderers;
    }

    List<Puppet> storage() {
        return storage;
    }

    BatchCode.Coded encode(List<Transaction> transactions) {
        return code.encode(
                BatchBytes.join(transactions.stream().map(Transaction::bytes).toList()));
    }

    /** A batch in the lane of storage node 0, which lives from that time on. Every storage node will serve it. */
    SignedHeader disperse(BatchCode.Coded coded, long cutMillis) {
        return disperse(NodeId.storage(0), coded, cutMillis);
    }

    SignedHeader disperse(Principal lane, BatchCode.Coded coded, long cutMillis) {
        int work = BatchBytes.split(coded.batch().array()).stream()
                .mapToInt(BatchBytes::workOf)
                .sum();
        long expiryMillis = cutMillis + world.genesis().timing().batchLifetimeMillis();
        return disperse(
                new BatchHeader(lane, coded.batch().length(), work, coded.root(), cutMillis, expiryMillis), coded);
    }

    SignedHeader disperse(BatchHeader header, BatchCode.Coded coded) {
        batches.put(header.id(), coded);
        Statement cut = SignedHeader.cut(header.id());
        return new SignedHeader(
                header,
                switch (header.disperser()) {
                    case NodeId node -> world.keys().identity(node).sign(cut);
                    case MemberId(int member) ->
                        world.keys().memberSigner(member).sign(world.genesis().bytesToSign(cut));
                });
    }

    AvailabilityCertificate certificate(List<SignedHeader> certified) {
        return certificate(certified, world.genesis().storage().quorum());
    }

    /** The first so many storage nodes each acknowledge all the batches at once. */
    AvailabilityCertificate certificate(List<SignedHeader> certified, int signers) {
        if (certified.isEmpty()) {
            return AvailabilityCertificate.EMPTY;
        }
        Statement held = Acknowledgement.held(
                certified.stream().map(signed -> signed.header().id()).toList());
        var group = new AvailabilityCertificate.Group(
                IntStream.range(0, certified.size()).boxed().toList(),
                world.keys().signedBy(Layer.STORAGE, signers, held));
        return new AvailabilityCertificate(certified, List.of(), List.of(group));
    }

    /** Each storage node sends the executors those of its pieces that are plain, as honest ones do once a tick. */
    void forward(List<SignedHeader> taken) {
        for (int holder = 0; holder < storage.size(); holder++) {
            var plain = new ArrayList<StorageMessage.Store>();
            for (SignedHeader signed : taken) {
                Piece piece = pieceOf(holder, signed.header().id());
                if (piece.index() < code.piecesNeeded()) {
                    plain.add(new StorageMessage.Store(signed, piece));
                }
            }
            if (!plain.isEmpty()) {
                storage.get(holder).sendToAll(world.genesis().execution().nodes(), new StorageMessage.Forwarded(plain));
            }
        }
    }

    /** Executors do not look at reservations, so these blocks keep none. */
    BlockHeader append(long timeMillis, AvailabilityCertificate certificate) {
        Block block = Block.after(tip, tip.view() + 1, timeMillis, certificate, Reservations.FULL);
        blocks.add(block);
        tip = block.header();
        answerWaiting();
        return tip;
    }

    private void playOrderer(NodeId id) {
        Puppet orderer = world.puppet(id);
        orderers.add(orderer);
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
            Piece piece = pieceOf(id.index(), request.batch());
            long delayMillis = request.expiryMillis() < world.wallMillis() ? EXPIRED_BATCH_DELAY_MILLIS : 0;
            world.after(
                    delayMillis, () -> node.send(asker, new StorageMessage.Pieces(request.batch(), List.of(piece))));
        });
        storage.add(node);
    }

    private Piece pieceOf(int holder, Hash batch) {
        return batches.get(batch).pieces().get(code.pieceOf(holder, batch));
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

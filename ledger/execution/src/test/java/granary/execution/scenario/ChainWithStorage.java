package granary.execution.scenario;

import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.Signable;
import granary.protocol.message.StorageMessage;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.ScriptedChain;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A scripted chain that also plays storage, so that a test decides who hands over pieces. */
final class ChainWithStorage extends ScriptedChain {
    private static final int SEGMENT_BLOCKS = 8;

    /** Simulated work takes no time, so unless old batches came slowly, a replay would outrun every snapshot. */
    private static final long EXPIRED_BATCH_DELAY_MILLIS = 1500;

    private final SimWorld world;
    private final BatchCode code;
    private final List<ScriptedMachine> storage = new ArrayList<>();
    private final Map<Hash, BatchCode.Coded> batches = new HashMap<>();

    ChainWithStorage(SimWorld world) {
        super(world, SEGMENT_BLOCKS);
        this.world = world;
        code = world.keys().verifier().batches().code();
        world.genesis().storage().nodes().forEach(this::playStorage);
    }

    List<ScriptedMachine> storage() {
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
        Signable cut = SignedHeader.cut(header.id());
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

    /** The first so many storage nodes each acknowledge all the batches, with as few signatures as they can. */
    AvailabilityCertificate certificate(List<SignedHeader> certified, int signers) {
        if (certified.isEmpty()) {
            return AvailabilityCertificate.EMPTY;
        }
        var groups = new ArrayList<AvailabilityCertificate.Group>();
        for (int first = 0; first < certified.size(); first += Acknowledgement.MAX_BATCHES) {
            List<Integer> names = IntStream.range(first, certified.size())
                    .limit(Acknowledgement.MAX_BATCHES)
                    .boxed()
                    .toList();
            Signable held = Acknowledgement.held(names.stream()
                    .map(name -> certified.get(name).header().id())
                    .toList());
            groups.add(new AvailabilityCertificate.Group(names, world.keys().signedBy(Layer.STORAGE, signers, held)));
        }
        return new AvailabilityCertificate(certified, List.of(), groups);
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

    private void playStorage(NodeId id) {
        ScriptedMachine node = world.scripted(id);
        node.on(StorageMessage.PiecesQuery.class, (asker, query) -> {
            boolean expired = query.batches().getFirst().expiryMillis() < world.wallMillis();
            world.after(
                    expired ? EXPIRED_BATCH_DELAY_MILLIS : 0,
                    () -> node.sendPieces(asker, query, batch -> List.of(pieceOf(id.index(), batch))));
        });
        storage.add(node);
    }

    private Piece pieceOf(int holder, Hash batch) {
        return batches.get(batch).pieces().get(code.pieceOf(holder, batch));
    }
}

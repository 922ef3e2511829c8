package granary.testbed.scenario.storage;

import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signatures;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.message.StorageMessage.Stored;
import granary.testbed.sim.Puppet;
import granary.testbed.sim.SimNode;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** A batch that a test cuts by hand, in the name of a disperser that it plays. */
record HandCut(StorageLayer layer, int rank, SignedHeader signedHeader, BatchCode.Coded coded) {
    static HandCut of(StorageLayer layer, int rank) {
        return of(
                layer,
                rank,
                code(layer).encode(BatchBytes.join(List.of(layer.transferAt(layer.world.wallMillis(), 900)))));
    }

    static HandCut of(StorageLayer layer, int rank, BatchCode.Coded coded) {
        long nowMillis = layer.world.wallMillis();
        return of(layer, rank, coded, nowMillis, nowMillis + layer.lifetimeMillis());
    }

    static HandCut of(StorageLayer layer, int rank, BatchCode.Coded coded, long cutMillis, long expiryMillis) {
        NodeId disperser = layer.ranked(rank);
        var header = new BatchHeader(disperser.index(), coded.batch().length(), coded.root(), cutMillis, expiryMillis);
        Signature signature = layer.world.keys().identity(disperser).sign(SignedHeader.cut(header.id()));
        return new HandCut(layer, rank, new SignedHeader(header, signature), coded);
    }

    /** Each piece is under the root, but one of them is not what the code gives. */
    static HandCut wronglyCoded(StorageLayer layer, int rank) {
        BatchCode.Coded good = of(layer, rank).coded();
        byte[][] pieces = good.pieces().stream()
                .map(piece -> piece.data().array().clone())
                .toArray(byte[][]::new);
        pieces[pieces.length - 1][0] ^= 1;
        return of(layer, rank, BatchCode.commit(good.batch().array(), pieces));
    }

    static BatchCode code(StorageLayer layer) {
        return layer.world.keys().verifier().batches().code();
    }

    BatchHeader header() {
        return signedHeader.header();
    }

    Piece pieceOf(SimNode holder) {
        return coded.pieces().get(code(layer).pieceOf(holder.id().index(), header().id()));
    }

    void sendTo(List<SimNode> holders) {
        holders.forEach(holder -> layer.liar(rank).send(holder.id(), new Store(signedHeader, pieceOf(holder))));
    }

    /** The signatures that have come back, by holder. */
    SortedMap<Integer, Signature> promises() {
        var promises = new TreeMap<Integer, Signature>();
        Hash batch = header().id();
        for (Puppet.Received received : layer.liar(rank).received()) {
            if (received.message() instanceof Stored stored && stored.batch().equals(batch)) {
                promises.put(((NodeId) received.sender()).index(), stored.signature());
            }
        }
        return promises;
    }

    /** Whether the holder signs within a second of being sent its piece. */
    boolean isSignedBy(SimNode holder) {
        layer.liar(rank).forgetReceived();
        sendTo(List.of(holder));
        return layer.world.reaches(() -> promises().containsKey(holder.id().index()), 1000);
    }

    /** Gets these holders' signatures, and adds those of the liars at these ranks, who keep nothing. */
    AvailabilityCertificate certify(List<SimNode> holders, int... lyingRanks) {
        sendTo(holders);
        layer.await(() -> promises().size() == holders.size());
        SortedMap<Integer, Signature> signatures = promises();
        for (int lyingRank : lyingRanks) {
            NodeId liar = layer.ranked(lyingRank);
            signatures.put(
                    liar.index(), layer.world.keys().identity(liar).sign(AvailabilityCertificate.held(header().id())));
        }
        return new AvailabilityCertificate(signedHeader, Signatures.of(signatures));
    }

    AvailabilityCertificate order(List<SimNode> holders, int... lyingRanks) {
        AvailabilityCertificate certificate = certify(holders, lyingRanks);
        layer.chain.see(certificate);
        layer.await(() -> layer.chain.hasOrdered(certificate.batch()));
        return certificate;
    }
}

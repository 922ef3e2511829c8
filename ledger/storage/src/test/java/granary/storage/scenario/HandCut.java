package granary.storage.scenario;

import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertificateBuilder.Part;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.message.StorageMessage.Store;
import granary.testbed.sim.SimNode;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;

/** A batch that a test cuts by hand, in a lane whose owner it plays. It is ordered only when the test says so. */
record HandCut(StorageLayer layer, SignedHeader signedHeader, BatchCode.Coded coded) {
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
        return in(layer, layer.ranked(rank), coded, cutMillis, expiryMillis);
    }

    static HandCut in(StorageLayer layer, Principal lane) {
        return in(layer, lane, of(layer, 0).coded());
    }

    static HandCut in(StorageLayer layer, Principal lane, BatchCode.Coded coded) {
        long nowMillis = layer.world.wallMillis();
        return in(layer, lane, coded, nowMillis, nowMillis + layer.lifetimeMillis());
    }

    static HandCut in(StorageLayer layer, Principal lane, BatchCode.Coded coded, long cutMillis, long expiryMillis) {
        var header = new BatchHeader(lane, coded.batch().length(), 1, coded.root(), cutMillis, expiryMillis);
        Signer signer = switch (lane) {
            case NodeId node -> layer.world.keys().identity(node).signer();
            case MemberId member -> layer.world.keys().memberSigner(member.index());
        };
        Signature signature = signer.sign(layer.world.genesis().bytesToSign(SignedHeader.cut(header.id())));
        layer.chain.withhold(header.id());
        return new HandCut(layer, new SignedHeader(header, signature), coded);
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
        holders.forEach(holder -> layer.ownerOf(header().disperser()).send(holder.id(), storeFor(holder)));
    }

    Store storeFor(SimNode holder) {
        return new Store(signedHeader, pieceOf(holder));
    }

    /** The acknowledgements that have reached the orderers, by holder. */
    SortedMap<Integer, Part> promises() {
        return layer.chain.acknowledgementsOf(header().id());
    }

    boolean wasSignedBy(SimNode holder) {
        return promises().containsKey(holder.id().index());
    }

    /** Whether the holder signs within a second of being sent its piece. */
    boolean isSignedBy(SimNode holder) {
        promises().remove(holder.id().index());
        sendTo(List.of(holder));
        return layer.world.reaches(() -> wasSignedBy(holder), 1000);
    }

    /** Gets these holders' signatures, and adds those of the liars at these ranks, who keep nothing. */
    Certified certify(List<SimNode> holders, int... lyingRanks) {
        sendTo(holders);
        layer.await(() -> holders.stream().allMatch(this::wasSignedBy));
        var parts = new ArrayList<>(promises().values());
        List<Hash> ids = List.of(header().id());
        for (int lyingRank : lyingRanks) {
            NodeId liar = layer.ranked(lyingRank);
            parts.add(new Part(
                    ids, liar.index(), layer.world.keys().identity(liar).sign(Acknowledgement.held(ids))));
        }
        return new Certified(signedHeader, parts);
    }

    Certified order(List<SimNode> holders, int... lyingRanks) {
        Certified certificate = certify(holders, lyingRanks);
        layer.chain.see(certificate);
        layer.await(() -> layer.chain.hasOrdered(certificate.batch()));
        return certificate;
    }
}

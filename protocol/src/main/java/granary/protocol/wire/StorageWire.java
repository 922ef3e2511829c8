package granary.protocol.wire;

import static granary.protocol.wire.Fields.pack;
import static granary.protocol.wire.Fields.packAll;
import static granary.protocol.wire.Fields.unpack;
import static granary.protocol.wire.Fields.unpackAll;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.message.StorageMessage;
import granary.protocol.message.StorageMessage.Available;
import granary.protocol.message.StorageMessage.Deferred;
import granary.protocol.message.StorageMessage.Healing;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.message.StorageMessage.Stored;
import granary.protocol.wire.generated.StorageProto.Storage;

final class StorageWire {
    private StorageWire() {}

    static Storage.Builder encode(StorageMessage message) {
        Storage.Builder out = Storage.newBuilder();
        return switch (message) {
            case Store(var signedHeader, var piece) ->
                out.setStore(Storage.Store.newBuilder()
                        .setSignedHeader(pack(signedHeader))
                        .setPiece(pack(piece)));
            case Stored(var batch, var signature) ->
                out.setStored(Storage.Stored.newBuilder().setBatch(pack(batch)).setSignature(pack(signature)));
            case Deferred(var batch, var waitMillis) ->
                out.setDeferred(
                        Storage.Deferred.newBuilder().setBatch(pack(batch)).setWaitMillis(waitMillis));
            case Available(var certificate) -> out.setAvailable(pack(certificate));
            case PieceRequest(var batch, var expiryMillis) ->
                out.setPieceRequest(
                        Storage.PieceRequest.newBuilder().setBatch(pack(batch)).setExpiryMillis(expiryMillis));
            case Healing() -> out.setHealing(Storage.Healing.getDefaultInstance());
            case Pieces(var batch, var pieces) ->
                out.setPieces(Storage.Pieces.newBuilder().setBatch(pack(batch)).addAllPieces(packAll(pieces)));
        };
    }

    static StorageMessage decode(Storage in) {
        return switch (in.getKindCase()) {
            case STORE ->
                new Store(
                        unpack(in.getStore().getSignedHeader(), SignedHeader::read),
                        unpack(in.getStore().getPiece(), Piece::read));
            case STORED ->
                new Stored(
                        unpack(in.getStored().getBatch(), Hash::read),
                        unpack(in.getStored().getSignature(), Signature::read));
            case DEFERRED ->
                new Deferred(
                        unpack(in.getDeferred().getBatch(), Hash::read),
                        in.getDeferred().getWaitMillis());
            case AVAILABLE -> new Available(unpack(in.getAvailable(), AvailabilityCertificate::read));
            case PIECE_REQUEST ->
                new PieceRequest(
                        unpack(in.getPieceRequest().getBatch(), Hash::read),
                        in.getPieceRequest().getExpiryMillis());
            case HEALING -> new Healing();
            case PIECES ->
                new Pieces(
                        unpack(in.getPieces().getBatch(), Hash::read),
                        unpackAll(in.getPieces().getPiecesList(), Piece::read));
            case KIND_NOT_SET -> throw Fields.unknownKind();
        };
    }
}

package granary.protocol.wire;

import static granary.protocol.wire.ProtobufFields.pack;
import static granary.protocol.wire.ProtobufFields.packAll;
import static granary.protocol.wire.ProtobufFields.unpack;
import static granary.protocol.wire.ProtobufFields.unpackAll;

import com.google.protobuf.ByteString;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.message.StorageMessage;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.message.StorageMessage.Forwarded;
import granary.protocol.message.StorageMessage.LaneShared;
import granary.protocol.message.StorageMessage.LaneSuspended;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.message.StorageMessage.PiecesOffered;
import granary.protocol.message.StorageMessage.PiecesWanted;
import granary.protocol.message.StorageMessage.Repairing;
import granary.protocol.message.StorageMessage.SealRequest;
import granary.protocol.message.StorageMessage.Sealed;
import granary.protocol.message.StorageMessage.ShardPart;
import granary.protocol.message.StorageMessage.ShardRequest;
import granary.protocol.message.StorageMessage.SignAlone;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.state.Seal;
import granary.protocol.wire.generated.StorageProto.Storage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Converts a {@link StorageMessage} to and from Protobuf. */
final class StorageWire {
    private StorageWire() {}

    static Storage.Builder encode(StorageMessage message) {
        Storage.Builder out = Storage.newBuilder();
        return switch (message) {
            case Store store -> out.setStore(encodeStore(store));
            case PiecesOffered(var batches) ->
                out.setPiecesOffered(Storage.Batches.newBuilder().addAllBatches(packAll(batches)));
            case PiecesWanted(var batches) ->
                out.setPiecesWanted(Storage.Batches.newBuilder().addAllBatches(packAll(batches)));
            case Acknowledged(var acknowledgement, var atHalfPace) ->
                out.setAcknowledged(pack(acknowledgement)).setAtHalfPace(atHalfPace);
            case SignAlone(var batches) ->
                out.setSignAlone(Storage.Batches.newBuilder().addAllBatches(packAll(batches)));
            case Forwarded(var pieces) -> out.setForwarded(encodeStores(pieces));
            case StorageMessage.MissedPieces(var pieces) -> out.setMissedPieces(encodeStores(pieces));
            case StorageMessage.SignatureHints(var hints) -> out.setSignatureHints(ProtobufFields.packBytes(hints));
            case PieceRequest request -> out.setPieceRequest(encodeRequest(request));
            case StorageMessage.StripeRequest request -> out.setStripeRequest(encodeStripeRequest(request));
            case StorageMessage.StripePieces(var request, var pieces, var busyMillis) ->
                out.setStripePieces(Storage.StripePieces.newBuilder()
                        .setRequest(request)
                        .setBusyMillis(busyMillis)
                        .addAllPieces(pieces.entrySet().stream()
                                .map(placed -> pack(
                                        layout -> layout.u8(placed.getKey()).put(placed.getValue())))
                                .toList()));
            case ShardRequest request -> out.setShardRequest(encodeShardRequest(request));
            case ShardPart part -> out.setShardPart(encodeShardPart(part));
            case StorageMessage.ReadBack(var volumes, var floor) ->
                out.setReadBack(
                        Storage.ReadBack.newBuilder().setVolumes(volumes).setFloor(floor));
            case StorageMessage.WantForwarding(var wanted) -> out.setWantForwarding(wanted);
            case StorageMessage.DeferAcknowledgements(var deferred, var ordered) ->
                out.setDeferAcknowledgements(Storage.DeferAcknowledgements.newBuilder()
                        .setDeferred(deferred)
                        .addAllOrdered(ordered));
            case LaneSuspended() -> out.setLaneSuspended(Storage.LaneSuspended.getDefaultInstance());
            case LaneShared(var processes) ->
                out.setLaneShared(Storage.LaneShared.newBuilder().setProcesses(processes));
            case SealRequest() -> out.setSealRequest(true);
            case Sealed(var seal) -> out.setSealed(pack(seal));
            case Repairing() -> out.setRepairing(Storage.Repairing.getDefaultInstance());
            case Pieces(var batch, var pieces, var busyMillis) ->
                out.setPieces(Storage.Pieces.newBuilder()
                        .setBatch(pack(batch))
                        .addAllPieces(packAll(pieces))
                        .setBusyMillis(busyMillis));
        };
    }

    static StorageMessage decode(Storage in) {
        return switch (in.getKindCase()) {
            case STORE -> decodeStore(in.getStore());
            case PIECES_OFFERED ->
                new PiecesOffered(unpackAll(in.getPiecesOffered().getBatchesList(), BatchHeader::read));
            case PIECES_WANTED ->
                new PiecesWanted(unpackAll(in.getPiecesWanted().getBatchesList(), Hash::read));
            case ACKNOWLEDGED ->
                new Acknowledged(unpack(in.getAcknowledged(), Acknowledgement::read), in.getAtHalfPace());
            case SIGN_ALONE -> new SignAlone(unpackAll(in.getSignAlone().getBatchesList(), BatchHeader::read));
            case FORWARDED -> new Forwarded(decodeStores(in.getForwarded()));
            case MISSED_PIECES -> new StorageMessage.MissedPieces(decodeStores(in.getMissedPieces()));
            case SIGNATURE_HINTS ->
                new StorageMessage.SignatureHints(ProtobufFields.unpackBytes(in.getSignatureHints()));
            case PIECE_REQUEST -> decodeRequest(in.getPieceRequest());
            case STRIPE_REQUEST -> decodeStripeRequest(in.getStripeRequest());
            case STRIPE_PIECES -> decodeStripe(in.getStripePieces());
            case SHARD_REQUEST -> decodeShardRequest(in.getShardRequest());
            case SHARD_PART -> decodeShardPart(in.getShardPart());
            case READ_BACK ->
                new StorageMessage.ReadBack(
                        in.getReadBack().getVolumes(), in.getReadBack().getFloor());
            case WANT_FORWARDING -> new StorageMessage.WantForwarding(in.getWantForwarding());
            case DEFER_ACKNOWLEDGEMENTS ->
                new StorageMessage.DeferAcknowledgements(
                        in.getDeferAcknowledgements().getDeferred(),
                        in.getDeferAcknowledgements().getOrderedList());
            case LANE_SUSPENDED -> new LaneSuspended();
            case LANE_SHARED -> new LaneShared(in.getLaneShared().getProcesses());
            case SEAL_REQUEST -> new SealRequest();
            case SEALED -> new Sealed(unpack(in.getSealed(), Seal::read));
            case REPAIRING -> new Repairing();
            case PIECES ->
                new Pieces(
                        unpack(in.getPieces().getBatch(), Hash::read),
                        unpackAll(in.getPieces().getPiecesList(), Piece::read),
                        in.getPieces().getBusyMillis());
            case KIND_NOT_SET -> throw ProtobufFields.unknownKind();
        };
    }

    private static Storage.PieceRequest encodeRequest(PieceRequest request) {
        return Storage.PieceRequest.newBuilder()
                .setBatch(pack(request.batch()))
                .setExpiryMillis(request.expiryMillis())
                .build();
    }

    private static PieceRequest decodeRequest(Storage.PieceRequest in) {
        return new PieceRequest(unpack(in.getBatch(), Hash::read), in.getExpiryMillis());
    }

    private static Storage.StripeRequest.Builder encodeStripeRequest(StorageMessage.StripeRequest request) {
        Storage.StripeRequest.Builder out = Storage.StripeRequest.newBuilder()
                .setRequest(request.request())
                .addAllBatches(request.batches().stream()
                        .map(StorageWire::encodeRequest)
                        .toList());
        StorageMessage.PackPlace place = request.unproven();
        return place == null
                ? out
                : out.setUnproven(Storage.PackPlace.newBuilder()
                        .setVolume(place.volume())
                        .setOffset(place.offset())
                        .setLength(place.length()));
    }

    private static StorageMessage.StripeRequest decodeStripeRequest(Storage.StripeRequest in) {
        Storage.PackPlace place = in.getUnproven();
        return new StorageMessage.StripeRequest(
                in.getRequest(),
                in.getBatchesList().stream().map(StorageWire::decodeRequest).toList(),
                in.hasUnproven()
                        ? new StorageMessage.PackPlace(place.getVolume(), place.getOffset(), place.getLength())
                        : null);
    }

    private static StorageMessage.StripePieces decodeStripe(Storage.StripePieces in) {
        var pieces = new TreeMap<Integer, Piece>();
        unpackAll(in.getPiecesList(), layout -> Map.entry(layout.u8(), Piece.read(layout)))
                .forEach(placed -> pieces.put(placed.getKey(), placed.getValue()));
        return new StorageMessage.StripePieces(in.getRequest(), pieces, in.getBusyMillis());
    }

    private static Storage.ShardRequest.Builder encodeShardRequest(ShardRequest request) {
        return Storage.ShardRequest.newBuilder()
                .setRequest(request.request())
                .setHeight(request.height())
                .setBlocksOnly(request.blocksOnly())
                .setEvenWithoutManifest(request.evenWithoutManifest());
    }

    private static ShardRequest decodeShardRequest(Storage.ShardRequest in) {
        return new ShardRequest(in.getRequest(), in.getHeight(), in.getBlocksOnly(), in.getEvenWithoutManifest());
    }

    private static Storage.ShardPart.Builder encodeShardPart(ShardPart part) {
        return Storage.ShardPart.newBuilder()
                .setRequest(part.request())
                .setOffset(part.offset())
                .setTotalBytes(part.totalBytes())
                .setData(ByteString.copyFrom(part.data().array()))
                .setBusyMillis(part.busyMillis());
    }

    private static ShardPart decodeShardPart(Storage.ShardPart in) {
        return new ShardPart(
                in.getRequest(),
                in.getOffset(),
                in.getTotalBytes(),
                Bytes.wrap(in.getData().toByteArray()),
                in.getBusyMillis());
    }

    private static Storage.Store encodeStore(Store store) {
        return Storage.Store.newBuilder()
                .setSignedHeader(pack(store.signedHeader()))
                .setPiece(pack(store.piece()))
                .build();
    }

    private static Storage.Forwarded.Builder encodeStores(List<Store> stores) {
        return Storage.Forwarded.newBuilder()
                .addAllPieces(stores.stream().map(StorageWire::encodeStore).toList());
    }

    private static List<Store> decodeStores(Storage.Forwarded in) {
        return in.getPiecesList().stream().map(StorageWire::decodeStore).toList();
    }

    private static Store decodeStore(Storage.Store in) {
        return new Store(unpack(in.getSignedHeader(), SignedHeader::read), unpack(in.getPiece(), Piece::read));
    }
}

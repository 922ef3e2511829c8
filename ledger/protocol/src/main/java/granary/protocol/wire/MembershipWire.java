package granary.protocol.wire;

import static granary.protocol.wire.ProtobufFields.pack;
import static granary.protocol.wire.ProtobufFields.packAll;
import static granary.protocol.wire.ProtobufFields.unpack;
import static granary.protocol.wire.ProtobufFields.unpackAll;
import static granary.protocol.wire.ProtobufFields.unpackIfAny;

import granary.protocol.chain.OpeningEcho;
import granary.protocol.charter.Amendment;
import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.charter.Ready;
import granary.protocol.charter.SignedAddress;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Signed;
import granary.protocol.message.DirectoryContents;
import granary.protocol.message.MembershipMessage;
import granary.protocol.message.MembershipMessage.Amend;
import granary.protocol.message.MembershipMessage.AmendAnswer;
import granary.protocol.message.MembershipMessage.DirectoryPage;
import granary.protocol.message.MembershipMessage.DirectoryRequest;
import granary.protocol.message.MembershipMessage.EpochConfirmed;
import granary.protocol.message.MembershipMessage.EpochRequest;
import granary.protocol.message.MembershipMessage.Notice;
import granary.protocol.wire.generated.MembershipProto.Epochs;

/** Converts a {@link MembershipMessage} to and from Protobuf. */
final class MembershipWire {
    private MembershipWire() {}

    static Epochs.Builder encode(MembershipMessage message) {
        Epochs.Builder out = Epochs.newBuilder();
        return switch (message) {
            case Notice(var epoch, var directory, var complete, var ready, var echo) ->
                out.setNotice(Epochs.Notice.newBuilder()
                        .setEpoch(epoch)
                        .setDirectory(pack(directory))
                        .setComplete(complete)
                        .addAllReady(packAll(ready))
                        .setEcho(pack(echo)));
            case DirectoryRequest(var epoch, var opening) ->
                out.setDirectoryRequest(
                        Epochs.DirectoryRequest.newBuilder().setEpoch(epoch).setOpening(pack(opening)));
            case DirectoryPage(var directory, var contents) ->
                out.setDirectoryPage(Epochs.DirectoryPage.newBuilder()
                        .setDirectory(pack(directory))
                        .setContents(pack(contents)));
            case Amend(var request, var amendment, var addresses) ->
                out.setAmend(Epochs.Amend.newBuilder()
                        .setRequest(request)
                        .setAmendment(pack(amendment))
                        .addAllAddresses(packAll(addresses)));
            case AmendAnswer(var request, var refusal) ->
                out.setAmendAnswer(Epochs.AmendAnswer.newBuilder()
                        .setRequest(request)
                        .setReason(refusal == null ? "" : refusal.reason().name())
                        .setExplanation(refusal == null ? "" : refusal.explanation()));
            case EpochRequest(var nonce) -> out.setEpochRequest(nonce);
            case EpochConfirmed(var nonce) -> out.setEpochConfirmed(nonce);
        };
    }

    static MembershipMessage decode(Epochs in) {
        MalformedException.require(
                in.getSerializedSize() <= DirectoryPage.MAX_BYTES, "the message is too large for its kind");
        return switch (in.getKindCase()) {
            case NOTICE -> decodeNotice(in.getNotice());
            case DIRECTORY_REQUEST ->
                new DirectoryRequest(
                        in.getDirectoryRequest().getEpoch(),
                        unpack(in.getDirectoryRequest().getOpening(), Hash::read));
            case DIRECTORY_PAGE ->
                new DirectoryPage(
                        unpack(in.getDirectoryPage().getDirectory(), Hash::read),
                        unpack(in.getDirectoryPage().getContents(), DirectoryContents::read));
            case AMEND ->
                new Amend(
                        in.getAmend().getRequest(),
                        unpack(in.getAmend().getAmendment(), Amendment::read),
                        unpackAll(in.getAmend().getAddressesList(), SignedAddress::read));
            case AMEND_ANSWER -> decodeAnswer(in.getAmendAnswer());
            case EPOCH_REQUEST -> new EpochRequest(in.getEpochRequest());
            case EPOCH_CONFIRMED -> new EpochConfirmed(in.getEpochConfirmed());
            case KIND_NOT_SET -> throw ProtobufFields.unknownKind();
        };
    }

    private static Notice decodeNotice(Epochs.Notice in) {
        return new Notice(
                in.getEpoch(),
                unpack(in.getDirectory(), Hash::read),
                in.getComplete(),
                unpackAll(in.getReadyList(), each -> Signed.read(each, Ready::read)),
                unpackIfAny(in.getEcho(), OpeningEcho::readSigned));
    }

    private static AmendAnswer decodeAnswer(Epochs.AmendAnswer in) {
        return new AmendAnswer(
                in.getRequest(),
                in.getReason().isEmpty()
                        ? null
                        : new AmendmentRefusal(
                                ProtobufFields.named(AmendmentRefusal.Reason.class, in.getReason()),
                                in.getExplanation()));
    }
}

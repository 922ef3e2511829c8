package granary.protocol.wire;

import static granary.protocol.wire.ProtobufFields.pack;
import static granary.protocol.wire.ProtobufFields.packAll;
import static granary.protocol.wire.ProtobufFields.unpack;
import static granary.protocol.wire.ProtobufFields.unpackAll;

import granary.protocol.crypto.Signature;
import granary.protocol.list.ListAnswer;
import granary.protocol.list.ListQuery;
import granary.protocol.message.ClientMessage.Leaves;
import granary.protocol.message.ClientMessage.LeavesRequest;
import granary.protocol.message.ClientMessage.ListRequest;
import granary.protocol.message.ClientMessage.Listed;
import granary.protocol.message.ClientMessage.SpanRequest;
import granary.protocol.register.ProvenLeaves;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Seal;
import granary.protocol.statement.EntryPlace;
import granary.protocol.wire.generated.ClientProto.Client;

/** Converts the messages of lists and of assets' feeds to and from Protobuf, for {@link ClientWire}. */
final class ListWire {
    private ListWire() {}

    static Client.SpanRequest.Builder encode(SpanRequest request) {
        return Client.SpanRequest.newBuilder()
                .setRequest(request.request())
                .setFrom(pack(request.from()))
                .setFloorHeight(request.floorHeight())
                .setWaitMillis(request.waitMillis());
    }

    static Client.ListRequest.Builder encode(ListRequest request) {
        return Client.ListRequest.newBuilder()
                .setRequest(request.request())
                .setQuery(pack(request.query()))
                .setSinceMillis(request.sinceMillis());
    }

    static Client.Listed.Builder encode(Listed listed) {
        return Client.Listed.newBuilder()
                .setRequest(listed.request())
                .setHeight(listed.height())
                .setAnswer(pack(listed.answer()))
                .setSignature(pack(listed.signature()));
    }

    static Client.LeavesRequest.Builder encode(LeavesRequest request) {
        return Client.LeavesRequest.newBuilder()
                .setRequest(request.request())
                .addAllKeys(packAll(request.keys()))
                .setFloorHeight(request.floorHeight());
    }

    static Client.Found.Builder encode(Leaves leaves) {
        return Client.Found.newBuilder()
                .setRequest(leaves.request())
                .setSeal(pack(leaves.seal()))
                .setRecords(pack(leaves.leaves()));
    }

    static SpanRequest decode(Client.SpanRequest in) {
        return new SpanRequest(
                in.getRequest(), unpack(in.getFrom(), EntryPlace::read), in.getFloorHeight(), in.getWaitMillis());
    }

    static ListRequest decode(Client.ListRequest in) {
        return new ListRequest(in.getRequest(), unpack(in.getQuery(), ListQuery::read), in.getSinceMillis());
    }

    static Listed decode(Client.Listed in) {
        return new Listed(
                in.getRequest(),
                in.getHeight(),
                unpack(in.getAnswer(), ListAnswer::read),
                unpack(in.getSignature(), Signature::read));
    }

    static LeavesRequest decode(Client.LeavesRequest in) {
        return new LeavesRequest(in.getRequest(), unpackAll(in.getKeysList(), RecordKey::read), in.getFloorHeight());
    }

    static Leaves decode(Client.Found in) {
        return new Leaves(
                in.getRequest(), unpack(in.getSeal(), Seal::read), unpack(in.getRecords(), ProvenLeaves::read));
    }
}

package granary.protocol.wire;

import static granary.protocol.wire.ProtobufFields.pack;
import static granary.protocol.wire.ProtobufFields.unpack;

import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.BlockHeader;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.ExecutionMessage.Archived;
import granary.protocol.message.ExecutionMessage.AttestationRequest;
import granary.protocol.message.ExecutionMessage.Attested;
import granary.protocol.message.ExecutionMessage.Chunk;
import granary.protocol.message.ExecutionMessage.ChunkBusy;
import granary.protocol.message.ExecutionMessage.ChunkCancel;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.protocol.message.ExecutionMessage.Echoed;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.protocol.message.ExecutionMessage.Voided;
import granary.protocol.state.Attestation;
import granary.protocol.wire.generated.ExecutionProto.Execution;

/** Converts an {@link ExecutionMessage} to and from Protobuf. */
final class ExecutionWire {
    private ExecutionWire() {}

    static Execution.Builder encode(ExecutionMessage message) {
        Execution.Builder out = Execution.newBuilder();
        return switch (message) {
            case Attested(var attestation) -> out.setAttested(pack(attestation));
            case Echoed(var block) -> out.setEchoed(pack(block));
            case Archived(var volumes, var indexed) ->
                out.setArchived(
                        Execution.Archived.newBuilder().setVolumes(volumes).setIndexed(indexed));
            case Progress(var height) -> out.setProgress(height);
            case Voided(var batch) -> out.setVoided(pack(batch));
            case AttestationRequest(var height) -> out.setAttestationRequest(height);
            case ChunkRequest(var request, var wanted) ->
                out.setChunkRequest(
                        Execution.ChunkRequest.newBuilder().setRequest(request).setWanted(pack(wanted)));
            case ChunkBusy(var request, var waitMillis) ->
                out.setChunkBusy(
                        Execution.ChunkBusy.newBuilder().setRequest(request).setWaitMillis(waitMillis));
            case ChunkCancel(var request) -> out.setChunkCancel(request);
            case Chunk(var request, var part, var parts, var bytes) ->
                out.setChunk(Execution.Chunk.newBuilder()
                        .setRequest(request)
                        .setPart(part)
                        .setParts(parts)
                        .setBytes(ProtobufFields.packBytes(bytes)));
        };
    }

    static ExecutionMessage decode(Execution in) {
        return switch (in.getKindCase()) {
            case ATTESTED -> new Attested(unpack(in.getAttested(), Attestation::readSigned));
            case ECHOED -> new Echoed(unpack(in.getEchoed(), BlockHeader::read));
            case ARCHIVED ->
                new Archived(in.getArchived().getVolumes(), in.getArchived().getIndexed());
            case PROGRESS -> new Progress(in.getProgress());
            case VOIDED -> new Voided(unpack(in.getVoided(), SignedHeader::read));
            case ATTESTATION_REQUEST -> new AttestationRequest(in.getAttestationRequest());
            case CHUNK_REQUEST ->
                new ChunkRequest(
                        in.getChunkRequest().getRequest(),
                        unpack(in.getChunkRequest().getWanted(), ChunkQuery::read));
            case CHUNK_BUSY ->
                new ChunkBusy(in.getChunkBusy().getRequest(), in.getChunkBusy().getWaitMillis());
            case CHUNK_CANCEL -> new ChunkCancel(in.getChunkCancel());
            case CHUNK ->
                new Chunk(
                        in.getChunk().getRequest(),
                        in.getChunk().getPart(),
                        in.getChunk().getParts(),
                        ProtobufFields.unpackBytes(in.getChunk().getBytes()));
            case KIND_NOT_SET -> throw ProtobufFields.unknownKind();
        };
    }
}

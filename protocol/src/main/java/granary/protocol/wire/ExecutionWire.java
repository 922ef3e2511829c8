package granary.protocol.wire;

import static granary.protocol.wire.Fields.pack;
import static granary.protocol.wire.Fields.unpack;

import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.ExecutionMessage.Attested;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.protocol.state.Attestation;
import granary.protocol.wire.generated.ExecutionProto.Execution;

final class ExecutionWire {
    private ExecutionWire() {}

    static Execution.Builder encode(ExecutionMessage message) {
        Execution.Builder out = Execution.newBuilder();
        return switch (message) {
            case Attested(var attestation) -> out.setAttested(pack(attestation));
            case Progress(var height) -> out.setProgress(height);
        };
    }

    static ExecutionMessage decode(Execution in) {
        return switch (in.getKindCase()) {
            case ATTESTED -> new Attested(unpack(in.getAttested(), Attestation::readSigned));
            case PROGRESS -> new Progress(in.getProgress());
            case KIND_NOT_SET -> throw Fields.unknownKind();
        };
    }
}

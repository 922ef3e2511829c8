package granary.protocol.wire;

import static granary.protocol.wire.ProtobufFields.pack;
import static granary.protocol.wire.ProtobufFields.packAll;
import static granary.protocol.wire.ProtobufFields.unpack;
import static granary.protocol.wire.ProtobufFields.unpackAll;
import static granary.protocol.wire.ProtobufFields.unpackIfAny;

import granary.protocol.chain.Block;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.evidence.Evidence;
import granary.protocol.message.MembershipStatus;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.NodeStatus.State;
import granary.protocol.message.OperatorMessage;
import granary.protocol.message.OperatorMessage.AdoptRequest;
import granary.protocol.message.OperatorMessage.EvidenceItem;
import granary.protocol.message.OperatorMessage.EvidenceRequest;
import granary.protocol.message.OperatorMessage.NonceGiven;
import granary.protocol.message.OperatorMessage.OwnState;
import granary.protocol.message.OperatorMessage.Records;
import granary.protocol.message.OperatorMessage.RecordsRequest;
import granary.protocol.message.OperatorMessage.Reported;
import granary.protocol.message.OperatorMessage.Roots;
import granary.protocol.message.OperatorMessage.RootsRequest;
import granary.protocol.message.OperatorMessage.StateRequest;
import granary.protocol.message.OperatorMessage.Status;
import granary.protocol.message.OperatorMessage.StatusRequest;
import granary.protocol.message.OperatorMessage.StopRequest;
import granary.protocol.recovery.LogReport;
import granary.protocol.recovery.RecoveryPlan;
import granary.protocol.recovery.Stop;
import granary.protocol.state.Attestation;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.Seal;
import granary.protocol.wire.generated.OperatorProto.Operator;
import java.util.TreeMap;

/** Converts an {@link OperatorMessage} to and from Protobuf. */
final class OperatorWire {
    private OperatorWire() {}

    static Operator.Builder encode(OperatorMessage message) {
        Operator.Builder out = Operator.newBuilder();
        return switch (message) {
            case StatusRequest(var request) -> out.setRequest(request).setStatusRequest(true);
            case Status(var request, var status, var metrics, var version, var membership) ->
                out.setRequest(request)
                        .setOnlyReady(isOnlyReady(status.state(), status.verified()))
                        .setStatus(Operator.Status.newBuilder()
                                .setState(nameOf(status.state(), status.verified()))
                                .setHeight(status.height())
                                .setDetail(status.detail())
                                .putAllMetrics(metrics)
                                .setVersion(version)
                                .setMembership(pack(membership)));
            case StateRequest() -> out.setStateRequest(true);
            case OwnState(var state, var verified) ->
                out.setOnlyReady(isOnlyReady(state, verified)).setOwnState(nameOf(state, verified));
            case RootsRequest(var request, var fromHeight) ->
                out.setRequest(request).setRootsRequest(fromHeight);
            case Roots(var request, var attestations) ->
                out.setRequest(request).setRoots(Operator.Roots.newBuilder().addAllAttestations(packAll(attestations)));
            case RecordsRequest(var request, var aboveHeight) ->
                out.setRequest(request).setRecordsRequest(aboveHeight);
            case Records(var request, var seal, var blocks) ->
                out.setRequest(request)
                        .setRecords(Operator.Records.newBuilder()
                                .setSeal(pack(seal))
                                .addAllBlocks(packAll(blocks)));
            case StopRequest(var request, var stop, var height) ->
                out.setRequest(request)
                        .setStopRequest(Operator.StopRequest.newBuilder()
                                .setStop(pack(stop))
                                .setHeight(height));
            case AdoptRequest(var request, var plan) -> out.setRequest(request).setAdoptRequest(pack(plan));
            case NonceGiven(var request, var nonce) -> out.setRequest(request).setNonceGiven(pack(nonce));
            case Reported(var request, var report, var opening, var members) ->
                out.setRequest(request)
                        .setReported(Operator.Reported.newBuilder()
                                .setReport(pack(report))
                                .setOpening(pack(opening))
                                .setMembers(pack(members)));
            case EvidenceRequest(var request, var index) ->
                out.setRequest(request).setEvidenceRequest(index);
            case EvidenceItem(var request, var evidence) ->
                out.setRequest(request).setEvidenceItem(pack(evidence));
        };
    }

    static OperatorMessage decode(Operator in) {
        long request = in.getRequest();
        return switch (in.getKindCase()) {
            case STATUS_REQUEST -> new StatusRequest(request);
            case STATUS -> decodeStatus(request, in.getStatus(), in.getOnlyReady());
            case STATE_REQUEST -> new StateRequest();
            case OWN_STATE -> decodeState(in.getOwnState(), in.getOnlyReady());
            case ROOTS_REQUEST -> new RootsRequest(request, in.getRootsRequest());
            case ROOTS -> new Roots(request, unpackAll(in.getRoots().getAttestationsList(), Attestation::readSigned));
            case RECORDS_REQUEST -> new RecordsRequest(request, in.getRecordsRequest());
            case RECORDS ->
                new Records(
                        request,
                        unpack(in.getRecords().getSeal(), Seal::read),
                        unpackAll(in.getRecords().getBlocksList(), ProvenBlock::read));
            case STOP_REQUEST ->
                new StopRequest(
                        request,
                        unpack(in.getStopRequest().getStop(), Stop::read),
                        in.getStopRequest().getHeight());
            case ADOPT_REQUEST -> new AdoptRequest(request, unpack(in.getAdoptRequest(), RecoveryPlan::read));
            case NONCE_GIVEN -> new NonceGiven(request, unpack(in.getNonceGiven(), Hash::read));
            case REPORTED ->
                new Reported(
                        request,
                        unpack(in.getReported().getReport(), LogReport::readSigned),
                        unpackIfAny(in.getReported().getOpening(), Block::read),
                        unpack(in.getReported().getMembers(), CommitteeSignatures::read));
            case EVIDENCE_REQUEST -> new EvidenceRequest(request, in.getEvidenceRequest());
            case EVIDENCE_ITEM -> new EvidenceItem(request, unpackIfAny(in.getEvidenceItem(), Evidence::read));
            case KIND_NOT_SET -> throw ProtobufFields.unknownKind();
        };
    }

    private static boolean isOnlyReady(State state, boolean verified) {
        return state == State.READY && !verified;
    }

    /** A reader of release 0.4 may destroy a copy on hearing {@code READY}. */
    private static String nameOf(State state, boolean verified) {
        return (isOnlyReady(state, verified) ? State.REFILLING : state).name();
    }

    private static OwnState decodeState(String name, boolean onlyReady) {
        State named = ProtobufFields.named(State.class, name);
        return new OwnState(onlyReady && named == State.REFILLING ? State.READY : named, named == State.READY);
    }

    private static Status decodeStatus(long request, Operator.Status in, boolean onlyReady) {
        OwnState own = decodeState(in.getState(), onlyReady);
        var status = new NodeStatus(own.state(), in.getHeight(), in.getDetail(), own.verified());
        return new Status(
                request,
                status,
                new TreeMap<>(in.getMetricsMap()),
                in.getVersion(),
                unpackIfAny(in.getMembership(), MembershipStatus::read));
    }
}

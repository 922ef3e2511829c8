package granary.protocol.membership;

import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.limit.SharedRate;
import granary.protocol.message.Message;
import granary.protocol.message.OperatorMessage.AdoptRequest;
import granary.protocol.message.OperatorMessage.StopRequest;
import granary.protocol.port.Host;
import granary.protocol.recovery.RecoveryPlan;
import granary.protocol.recovery.Stop;
import granary.protocol.verify.Verifier;
import org.jspecify.annotations.Nullable;

/** Verifies the members' requests of a recovery, so that a layer sees only those that are in force in its epoch. */
final class RecoveryGate {
    /** How many signatures of recoveries a node checks a second, for all members together. */
    private static final long CHECKS_PER_SECOND = 1000;

    private final SharedRate rate;

    /** Members ask many questions under one stop. */
    private @Nullable Stop verified;

    RecoveryGate(Host host) {
        rate = new SharedRate(host.clock(), CHECKS_PER_SECOND, CHECKS_PER_SECOND / 4);
    }

    /** Every other kind of message passes. A sender can make the same checks, so it is not told of a refusal. */
    boolean admits(Peer sender, Message message, Verifier verifier) {
        return switch (message) {
            case StopRequest(long _, Stop stop, long _) -> admitsStop(sender, stop, verifier);
            case AdoptRequest(long _, RecoveryPlan plan) ->
                affords(
                                sender,
                                plan.reports().size()
                                        + 4L * verifier.epoch().members().size())
                        && verifier.recoveries().isInForce(plan.adoption())
                        && verifier.recoveries().flawIn(plan).isEmpty();
            default -> true;
        };
    }

    private boolean admitsStop(Peer sender, Stop stop, Verifier verifier) {
        if (stop.equals(verified)) {
            return affords(sender, 1)
                    && stop.opening().equals(verifier.opening().digest());
        }
        boolean holds = affords(sender, 1L + stop.members().count())
                && verifier.recoveries().isInForce(stop);
        verified = holds ? stop : verified;
        return holds;
    }

    private boolean affords(Peer sender, long signatures) {
        boolean maySend =
                sender instanceof ClientId || (sender instanceof NodeId node && node.layer() == Layer.EXECUTION);
        if (!maySend || !rate.allows(sender)) {
            return false;
        }
        rate.charge(sender, signatures);
        return true;
    }
}

package granary.testbed.sim.check;

import granary.protocol.chain.BlockHeader;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.Message;
import granary.protocol.message.OperatorMessage;
import granary.protocol.state.Attestation;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.Violation;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Honest executors attest only final blocks, with the model's results and state, and so all sign one root for each height. */
final class HonestRoots {
    private final OneChain chain;
    private final ReferenceExecution model;
    private final Map<Long, Attestation> attested = new HashMap<>();

    HonestRoots(OneChain chain, ReferenceExecution model) {
        this.chain = chain;
        this.model = model;
    }

    Optional<Attestation> at(long height) {
        return Optional.ofNullable(attested.get(height));
    }

    void onHonestMessage(SimProcess from, Message message) {
        switch (message) {
            case ExecutionMessage.Attested(Signed<Attestation> signed)
            when from.is(NodeId.execution(signed.signer())) -> {
                check(from, signed.statement());
                checkEpoch(from, signed.statement());
            }
            case OperatorMessage.Roots roots -> roots.attestations().forEach(signed -> check(from, signed.statement()));
            case ClientMessage.Outcomes outcomes -> {
                check(from, outcomes.seal().attestation());
                checkEpoch(from, outcomes.seal().attestation());
            }
            case ClientMessage.Reply reply -> check(from, reply.seal().attestation());
            case ClientMessage.KeyUses uses -> check(from, uses.head().seal().attestation());
            default -> {}
        }
    }

    private void checkEpoch(SimProcess from, Attestation attestation) {
        BlockHeader block = chain.header(attestation.height());
        Violation.unless(
                block.epoch() == from.epoch().number() && !block.isOpening(),
                () -> from + " vouches for " + block + " in epoch "
                        + from.epoch().number());
    }

    void check(SimProcess from, Attestation attestation) {
        chain.onAttested(from, attestation);
        long height = attestation.height();
        Attestation first = attested.putIfAbsent(height, attestation);
        if (first != null) {
            Violation.unless(
                    first.equals(attestation), () -> from + " vouches for " + attestation + ", another for " + first);
            return;
        }
        Violation.unless(
                height <= chain.tip().height()
                        && attestation.block().equals(chain.header(height).digest())
                        && attestation.timeMillis() == chain.header(height).timeMillis(),
                () -> from + " vouches for a block that is not final: " + attestation);
        Violation.unless(
                attestation.resultsRoot().equals(model.resultsRoot(height)),
                () -> from + " has other results than the model at height " + height);
        Violation.unless(
                attestation.stateRoot().equals(model.state(height).root()),
                () -> from + " has another state than the model at height " + height);
    }
}

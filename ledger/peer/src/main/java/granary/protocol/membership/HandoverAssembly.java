package granary.protocol.membership;

import granary.protocol.chain.Block;
import granary.protocol.chain.Decision;
import granary.protocol.chain.OpeningEcho;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.port.Monitor;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Makes the handover that ends one epoch from the final opening block and the executors' echoes, whichever come first. */
final class HandoverAssembly {
    private final Verifier verifier;
    private final Monitor monitor;
    private final SortedMap<Integer, Verified<Signed<OpeningEcho>>> echoes = new TreeMap<>();
    private @Nullable Block opening;
    private @Nullable Decision decision;

    HandoverAssembly(Verifier verifier, Monitor monitor) {
        this.verifier = verifier;
        this.monitor = monitor;
    }

    /** Returns whether that block is decided, and ends this epoch, unless a later round has taken its place. */
    boolean onDecided(Block block, Decision made) {
        if (opening != null && decision != null && made.round() <= decision.round()) {
            if (made.round() < decision.round()) {
                return false;
            }
            if (opening.header().equals(block.header())) {
                return true;
            }
        }
        if (block.header().epoch() != verifier.epoch().number() + 1
                || !verifier.charters().decided(block, made).holds()) {
            return false;
        }
        opening = block;
        decision = made;
        return true;
    }

    void onEcho(NodeId executor, Signed<OpeningEcho> echo) {
        Verified<Signed<OpeningEcho>> known = echoes.get(executor.index());
        if (known != null && known.value().equals(echo)) {
            return;
        }
        if (echo.signer() == executor.index()
                && verifier.charters().echo(echo) instanceof Verified<Signed<OpeningEcho>> verified) {
            echoes.put(executor.index(), verified);
        } else {
            monitor.blame(executor, Fault.BAD_SIGNATURE);
        }
    }

    /** Returns the verifier of the next epoch, once the handover is whole. */
    Optional<Verifier> next() {
        return opening == null || decision == null
                ? Optional.empty()
                : verifier.charters()
                        .gather(opening, decision, echoes.values())
                        .map(handover ->
                                verifier.after(List.of(handover)).orThrow().value());
    }
}

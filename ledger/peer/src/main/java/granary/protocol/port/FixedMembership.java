package granary.protocol.port;

import granary.protocol.chain.Block;
import granary.protocol.chain.Decision;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.charter.Amendment;
import granary.protocol.genesis.Epoch;
import java.util.Optional;

/** The membership of a bare host, which stays in one epoch. A membership machine puts itself in its place. */
public record FixedMembership(Epoch epoch, Clock clock) implements Membership {
    @Override
    public Optional<Amendment> pending() {
        return Optional.empty();
    }

    @Override
    public Optional<Enactment> enactable(long blockTimeMillis) {
        return Optional.empty();
    }

    @Override
    public boolean awaitsNews() {
        return false;
    }

    @Override
    public void finalized(Block opening, VoteCertificate finalization) {}

    @Override
    public void echo(Block opening, Decision decision) {}

    @Override
    public void confirmEpoch(Runnable confirmed) {
        clock.after(0, confirmed);
    }
}

package granary.protocol.membership;

import granary.protocol.chain.Block;
import granary.protocol.chain.Decision;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.message.MembershipMessage;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** A client's membership machine. It follows the directory, and takes no part in making a handover. */
public final class ClientMembership extends MembershipMachine {
    private final Machine client;

    /** The factory builds the client for the stored directory's epoch. */
    public ClientMembership(
            Host host, DirectoryHost store, PublicKey clientKey, Function<Host, ? extends Machine> factory) {
        super(host, store, Roster.ofClient(store.found(), clientKey));
        client = factory.apply(host.with(this));
        requireVersionOf(epoch());
    }

    /** Takes a directory that another client of this process has verified, unless it is of another network or a rival handover. Nodes also move within an epoch. */
    public void offer(Directory other) {
        Epoch known = newest().epoch();
        boolean fits = other.epoch().number() > known.number()
                || other.verifier().opening().equals(newest().verifier().opening());
        if (other.epoch().network().equals(known.network()) && fits) {
            learn(newest().with(other.verifier()).with(other.contents()));
        }
    }

    @Override
    public Optional<Enactment> enactable(long blockTimeMillis) {
        return Optional.empty();
    }

    @Override
    public void finalized(Block opening, VoteCertificate finalization) {
        // The nodes make the handover, and their notices then lead to it.
    }

    @Override
    public void echo(Block opening, Decision decision) {
        throw new IllegalStateException("only an executor echoes");
    }

    @Override
    Machine inner() {
        return client;
    }

    @Override
    void enterInner(Epoch epoch) {
        requireVersionOf(epoch);
        client.enter(epoch);
    }

    @Override
    void onRefuted(Directory truth) {
        host.monitor()
                .warn(
                        "This client had taken a false handover. It goes on under the one that the present executors have.");
        yieldTo(truth);
    }

    private void requireVersionOf(Epoch epoch) {
        if (!client.runsUnderAnyVersion()) {
            ProtocolVersions.require(epoch);
        }
    }

    @Override
    MembershipMessage.Notice ownNotice() {
        return new MembershipMessage.Notice(epoch().number(), directory().hash(), false, List.of(), null);
    }
}

package granary.execution.attest;

import granary.protocol.genesis.Guest;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Peer;
import granary.protocol.port.Membership;
import granary.protocol.port.NodeIdentity;
import java.util.ArrayList;
import java.util.List;

/** Names those to whom an executor sends its echoes and attestations. */
public final class Audience {
    private Audience() {}

    /** Returns its peers, and the newcomers, which confirm blocks and check their state by what the seated executors say. */
    public static List<Peer> of(NodeIdentity identity, Membership membership) {
        var audience = new ArrayList<Peer>(identity.others(Layer.EXECUTION));
        membership
                .pending()
                .ifPresent(pending -> pending
                        .charter()
                        .terms()
                        .newcomersSince(identity.epoch().terms())
                        .stream()
                        .filter(seat -> seat.layer() == Layer.EXECUTION)
                        .forEach(seat -> audience.add(Guest.newcomer(seat))));
        return audience;
    }
}

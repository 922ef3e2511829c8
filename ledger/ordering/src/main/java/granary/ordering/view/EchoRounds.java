package granary.ordering.view;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.OrderingMessage.Echo;
import granary.protocol.message.OrderingMessage.EchoRequest;
import granary.protocol.port.Host;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;

/**
 * Times how soon more than f peers answer an echo. One of them is honest, and at least f other honest peers are no quicker,
 * so liars can neither shorten nor lengthen this time beyond what honest links take. Unlike {@link DelayProbe}, it needs
 * no failed turns, but shows only a delay that most links have.
 */
final class EchoRounds {
    /**
     * A round that more than f peers have not answered in this time is taken for lost. This allows for two messages of
     * four seconds each, and a margin.
     */
    private static final long MAX_ROUND_MILLIS = 10_000;

    private final Host host;
    private final List<NodeId> peers;
    private final int faults;
    private final long pauseMillis;
    private final BitSet answered = new BitSet();

    /** The numbers count down, so they never meet those of {@link DelayProbe}. */
    private long number = Long.MAX_VALUE;

    private long askedMillis = ViewState.NEVER;

    /** Rounds begin at least a deadline apart, since a view that cannot end asks for one at every step. */
    private long nextMillis = Long.MIN_VALUE;

    EchoRounds(Epoch epoch, NodeId self, Host host) {
        this.host = host;
        peers = epoch.ordering().nodesExcept(self);
        faults = epoch.ordering().faults();
        pauseMillis = epoch.timing().viewDeadlineMillis();
    }

    void beginUnlessOpen() {
        if (!isOpen() && host.clock().steadyMillis() >= nextMillis) {
            number--;
            answered.clear();
            askedMillis = host.clock().steadyMillis();
            nextMillis = askedMillis + pauseMillis;
            peers.forEach(peer -> host.network().send(peer, new EchoRequest(number)));
            host.monitor().count("echo.requests", peers.size());
        }
    }

    /** The round keeps its start, so asking again cannot shorten it. */
    void askAgain(NodeId peer) {
        if (isOpen() && !answered.get(peer.index())) {
            host.network().send(peer, new EchoRequest(number));
            host.monitor().count("echo.requests", 1);
        }
    }

    /** Returns the round's time, if this echo ends it. */
    OptionalLong onEcho(NodeId peer, Echo echo) {
        if (echo.number() != number || !isOpen()) {
            return OptionalLong.empty();
        }
        answered.set(peer.index());
        if (answered.cardinality() <= faults) {
            return OptionalLong.empty();
        }
        long tookMillis = host.clock().steadyMillis() - askedMillis;
        askedMillis = ViewState.NEVER;
        return OptionalLong.of(tookMillis);
    }

    private boolean isOpen() {
        return askedMillis != ViewState.NEVER && host.clock().steadyMillis() - askedMillis <= MAX_ROUND_MILLIS;
    }
}

package granary.testbed.sim;

import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.port.Clock;
import granary.testbed.sim.cost.TcpStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One process's end of its link to another. A connection joins one incarnation at each end. Each end learns in its own
 * time that the connection is gone, and until then goes on sending into it.
 */
final class LinkEnd {
    /** Messages that a peer may leave unread before the link has no room, and before more are dropped. */
    private static final int ROOM = 256;

    private static final int QUEUE = 4096;
    private static final int LONGEST_SILENCE_MILLIS = 4_000;

    /** When the runtime's keep-alive probes give up on a peer. */
    private static final int DEAD_AFTER_MILLIS = 10_000;

    private final SimProcess owner;
    private final SimWorld world;
    private LinkEnd far = this;
    private @Nullable Connection connection;
    private @Nullable Peer announced;
    private Clock.Timer pendingChange = Clock.Timer.NONE;
    private long number;
    private boolean allowed = true;
    private int cuts;

    /** One direction of a connection. */
    private static final class Connection {
        final SimIncarnation receiver;
        final long number;
        final @Nullable TcpStream stream;
        int unread;

        Connection(SimIncarnation receiver, long number, @Nullable TcpStream stream) {
            this.stream = stream;
            this.receiver = receiver;
            this.number = number;
        }
    }

    private LinkEnd(SimProcess owner) {
        this.owner = owner;
        this.world = owner.world;
        owner.ends().add(this);
    }

    static void join(SimProcess one, SimProcess other) {
        var near = new LinkEnd(one);
        near.far = new LinkEnd(other);
        near.far.far = near;
    }

    SimProcess peer() {
        return far.owner;
    }

    boolean isDrained() {
        return (connection != null && connection.stream != null) ? connection.stream.isDrained() : hasRoom();
    }

    boolean hasRoom() {
        return connection != null
                && (connection.stream == null ? connection.unread < ROOM : connection.stream.hasRoom());
    }

    /** Cuts add up, so that overlapping partitions heal one by one. Only what this end sends is lost. */
    void changeCuts(int change) {
        boolean wasCut = cuts > 0;
        cuts += change;
        if (cuts > 0) {
            closeStream();
        }
        if (wasCut != cuts > 0) {
            reconsider();
        }
    }

    /** Called when either process starts or ends, or a cut begins or ends. */
    void reconsider() {
        pendingChange.cancel();
        if (!owner.isUp()) {
            drop();
        }
        long delayMicros = delayOfChangeMicros();
        if (delayMicros == 0) {
            reconnect();
        } else {
            pendingChange = world.scheduler().after(delayMicros, this::reconnect);
        }
    }

    /** Files the link under the name that its owner's roster now gives the far end. */
    void rename() {
        if (announced != null) {
            file();
        }
    }

    void reconsiderRights() {
        if (allowed != mayLink()) {
            allowed = !allowed;
            far.allowed = allowed;
            reconsider();
        }
    }

    /** The size of the frame matters only where links have a rate. */
    void carry(SimMessage message, int frameBytes) {
        Connection used = connection;
        if (used != null && used.stream != null) {
            used.stream.offer(frameBytes, () -> used.receiver.execute(() -> deliver(used, message)));
            return;
        }
        if (used == null || used.unread >= QUEUE) {
            return;
        }
        used.unread++;
        if (cuts > 0) {
            return;
        }
        used.receiver.runAfter(world.delayMicros(world.conditions().linkMicros()), () -> {
            used.unread--;
            deliver(used, message);
        });
    }

    /** A node's message may arrive over its next connection, but a client's belongs to one, and ends with its key. */
    private void deliver(Connection used, SimMessage message) {
        if (far.announced != null
                && (owner instanceof SimNode
                        || (used.number == number && far.owner.roster().knows(owner.key())))) {
            world.links().arrive(message, used.receiver, far.announced);
        }
    }

    private void closeStream() {
        if (connection != null && connection.stream != null) {
            connection.stream.close();
        }
    }

    private long delayOfChangeMicros() {
        if (owner.hasVanished()) {
            return DEAD_AFTER_MILLIS * 1000L;
        }
        if (!owner.isUp()) {
            // What the process sent just before its end still arrives, unless it was slow on the way.
            return world.delayMicros(world.conditions().linkMicros() * 2) + 1;
        }
        int longestMillis =
                cuts > 0 ? LONGEST_SILENCE_MILLIS : world.conditions().connectMillis();
        return longestMillis == 0 ? 0 : world.random().nextLong(1, longestMillis * 1000L);
    }

    /** A connection that lost messages to a cut is never resumed, just as TCP never skips bytes. */
    private void reconnect() {
        drop();
        far.drop();
        SimIncarnation here = owner.incarnation();
        SimIncarnation there = far.owner.incarnation();
        allowed = mayLink();
        far.allowed = allowed;
        if (here != null && there != null && cuts == 0 && far.cuts == 0 && allowed) {
            number = world.links().nextConnection();
            far.number = number;
            open(here, there);
            far.open(there, here);
        }
    }

    /**
     * An end accepts only keys that it knows. A seated node is taken to listen at an address that everybody has, so those that do
     * not know its key still reach it by dialing.
     */
    private boolean mayLink() {
        return accepts(owner, far.owner) || accepts(far.owner, owner);
    }

    private static boolean accepts(SimProcess listener, SimProcess dialer) {
        return listener instanceof SimNode
                && listener.roster().knows(dialer.key())
                && (listener.roster().self() instanceof NodeId
                        || dialer.roster().knows(listener.key()));
    }

    private void open(SimIncarnation here, SimIncarnation there) {
        long opened = number;
        connection = new Connection(there, opened, there.streamFrom(owner));
        file();
        here.runAfter(0, () -> here.machine().connected(far.owner.nameAt(owner, opened)));
    }

    private void file() {
        announced = far.owner.nameAt(owner, number);
        owner.endsByPeer().computeIfAbsent(announced, _ -> new ArrayList<>(1)).add(this);
    }

    private void drop() {
        Peer peer = announced;
        closeStream();
        connection = null;
        announced = null;
        if (peer == null) {
            return;
        }
        List<LinkEnd> toPeer = Objects.requireNonNull(owner.endsByPeer().get(peer));
        toPeer.remove(this);
        SimIncarnation incarnation = owner.incarnation();
        if (toPeer.isEmpty()) {
            owner.endsByPeer().remove(peer);
            if (incarnation != null) {
                long closed = number;
                incarnation.runAfter(0, () -> incarnation.machine().disconnected(far.owner.nameAt(owner, closed)));
            }
        }
    }
}

package granary.testbed.sim;

import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.membership.Directory;
import granary.protocol.membership.Roster;
import granary.protocol.message.Message;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.port.UnreadableDataException;
import granary.testbed.sim.cost.Resources;
import granary.testbed.sim.cost.SimHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A node's or a client's process, over all of its incarnations, and what can be done to it from outside. */
public abstract sealed class SimProcess permits SimNode, SimClient {
    /** A delay is drawn when the work begins, so without a bound it would outlast the fault that caused it by minutes. */
    private static final long LONGEST_WORK_MICROS = 20_000_000;

    final SimWorld world;
    private final int number;
    private final PublicKey key;
    private final SimMonitor monitor;
    private final List<LinkEnd> ends = new ArrayList<>();
    private final Map<Peer, List<LinkEnd>> endsByPeer = new HashMap<>();
    private final @Nullable SimHost host;
    private @Nullable SimIncarnation incarnation;
    private boolean vanished;
    private boolean honest = true;
    private boolean everFaulty;
    private long clockSkewMillis;
    private int slowdown = 1;
    private boolean crowded;
    private Roster roster;

    SimProcess(SimWorld world, int number, Peer name, PublicKey key, Directory directory) {
        this.key = key;
        roster = rosterOf(directory);
        this.world = world;
        this.number = number;
        this.monitor = new SimMonitor(this);
        Resources resources = world.resources();
        host = resources == null ? null : resources.newHost(name, world.freshRandom());
    }

    /** Starts a new life, unless one is running. */
    public void start() {
        if (incarnation == null) {
            roster = rosterOf(storedDirectory());
            var born = new SimIncarnation(this);
            incarnation = born;
            vanished = false;
            world.observers().forEach(observer -> observer.started(this));
            ends.forEach(LinkEnd::reconsider);
            born.begin();
        }
    }

    /** Ends the life at once. No callback comes, and a disk may lose what was not synced. */
    public void crash() {
        if (incarnation != null) {
            incarnation.end();
            incarnation = null;
            ends.forEach(LinkEnd::reconsider);
            world.observers().forEach(observer -> observer.stopped(this));
        }
    }

    public final void restart() {
        crash();
        start();
    }

    /** Stops the machine's thread. Its links stay up and its clocks go on. */
    public final void pause() {
        if (incarnation != null) {
            incarnation.pause();
        }
    }

    public final void resume() {
        if (incarnation != null) {
            incarnation.resume();
        }
    }

    /** Makes the wall clock jump, so that it is this far ahead of the true time, or behind if negative. */
    public final void setClockSkew(long millis) {
        clockSkewMillis = millis;
    }

    /** Sets what the process is told about its machine's processors. It makes nothing slower. */
    public final void setCrowded(boolean now) {
        crowded = now;
    }

    final boolean isCrowded() {
        return crowded;
    }

    /** Makes its tasks and its disk this many times slower than usual. */
    public final void setSlowdown(int factor) {
        slowdown = factor;
    }

    /** Runs code on the machine's thread: now, or when it resumes, or never if it is down. */
    public final void run(Runnable event) {
        if (incarnation != null) {
            incarnation.run(event);
        }
    }

    /** Sends in this process's name, behind its machine's back. */
    public final void send(Peer to, Message message) {
        if (incarnation != null) {
            incarnation.send(to, message);
        }
    }

    /** From now on the checkers expect nothing of this process, except that it keeps running. */
    public final void markFaulty() {
        honest = false;
        everFaulty = true;
    }

    /** This stays true of a node that has been reclaimed. */
    public final boolean wasEverFaulty() {
        return everFaulty;
    }

    public final boolean isHonest() {
        return honest;
    }

    public final boolean isUp() {
        return incarnation != null;
    }

    public final boolean isPaused() {
        return incarnation != null && incarnation.isPaused();
    }

    /** The world's elapsed time, less the pauses from which this life has resumed. */
    public final long unpausedMillis() {
        return world.elapsedMillis() - (incarnation == null ? 0 : incarnation.pausedMillis());
    }

    /** Its processors and its link, in a world that has them. */
    public final SimHost host() {
        return Objects.requireNonNull(host, "in this world links have no rate and work takes no time");
    }

    public final PublicKey key() {
        return key;
    }

    /** What its links go by, in this life or its last. */
    public final Roster roster() {
        return roster;
    }

    /** The epoch that it is in, or was in when it stopped. */
    public final Epoch epoch() {
        return roster.directory().epoch().at(roster.epochNumber());
    }

    public final SimMonitor monitor() {
        return monitor;
    }

    public final long wallMillis() {
        return world.wallMillis() + clockSkewMillis;
    }

    public final boolean is(NodeId id) {
        return this instanceof SimNode node && node.id().equals(id);
    }

    public final boolean isIn(Layer layer) {
        return this instanceof SimNode node && node.id().layer() == layer;
    }

    @Override
    public final int hashCode() {
        return number;
    }

    @Override
    public final boolean equals(@Nullable Object other) {
        return this == other;
    }

    abstract Machine createMachine(SimIncarnation incarnation, Host host);

    /** What the other process now calls this one, at the far end of that connection. */
    abstract Peer nameAt(SimProcess other, long connection);

    /** The directory with which its next life begins. */
    abstract Directory storedDirectory();

    abstract void store(SimIncarnation incarnation, Directory directory, Runnable durable);

    final void follow(Roster next) {
        boolean changed = !next.directory().equals(roster.directory());
        roster = next;
        if (changed) {
            endsByPeer.clear();
            ends.forEach(LinkEnd::rename);
            ends.forEach(LinkEnd::reconsiderRights);
            world.onDirectory(next.directory());
        }
    }

    /** Only a spoilt disk excuses that. A liar that died of its own bug would turn its attack into a mere crash. */
    final boolean mayStopItself() {
        return !honest && this instanceof SimNode node && node.disk().wasTampered();
    }

    abstract void onDiskDamage(DiskDamagedException damage);

    abstract void onUnreadableData(UnreadableDataException problem);

    void deliver(SimIncarnation incarnation, Peer sender, Message message) {
        incarnation.machine().receive(sender, message);
    }

    final long delayOfWorkMicros(int usualMicros) {
        return Math.min(LONGEST_WORK_MICROS, world.delayMicros(usualMicros) * slowdown);
    }

    /** Until its next life, peers notice its end only by its silence. */
    final void vanish() {
        vanished = true;
    }

    final void markHonest() {
        honest = true;
    }

    final boolean hasVanished() {
        return vanished;
    }

    final int number() {
        return number;
    }

    final @Nullable SimIncarnation incarnation() {
        return incarnation;
    }

    final List<LinkEnd> ends() {
        return ends;
    }

    /** The links that this process believes are up. A peer has two if it has a twin. */
    final Map<Peer, List<LinkEnd>> endsByPeer() {
        return endsByPeer;
    }

    private Roster rosterOf(Directory directory) {
        return this instanceof SimClient ? Roster.ofClient(directory, key) : new Roster(directory, key);
    }
}

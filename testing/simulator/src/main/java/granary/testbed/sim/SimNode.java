package granary.testbed.sim;

import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.NodeMachine;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.VoteMark;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A node's process. It plays the host's part when the disk fails, as {@link Disk} describes it. */
public final class SimNode extends SimProcess {
    private static final long RESTART_MILLIS = 100;

    private final NodeIdentity identity;
    private final SimDisk disk;
    private final SimVoteMark voteMark = new SimVoteMark(this);
    private NodeFactory program;
    private @Nullable NodeFactory badRelease;
    private boolean keyIsUnused = true;
    private boolean waitingForDisk;
    private boolean stoppedOnUnreadableData;

    /** What was durable on the whole machine at one moment. */
    public record Snapshot(SimDisk.Copy disk, VoteMark.@Nullable Stamp voteMark) {}

    SimNode(SimWorld world, int number, NodeIdentity identity, NodeFactory program) {
        super(world, number, identity.self());
        this.identity = identity;
        this.program = program;
        this.disk = new SimDisk(this, DiskHeader.of(identity.genesis(), identity.self()));
    }

    public NodeId id() {
        return identity.self();
    }

    public NodeIdentity identity() {
        return identity;
    }

    public SimDisk disk() {
        return disk;
    }

    public SimVoteMark voteMark() {
        return voteMark;
    }

    public Snapshot snapshot() {
        return new Snapshot(disk.copy(), voteMark.stamp());
    }

    public <M extends Machine> M machine(Class<M> type) {
        return type.cast(
                Objects.requireNonNull(incarnation(), () -> this + " is down").machine());
    }

    /** A node that is down reports that it is halted. */
    public NodeStatus status() {
        SimIncarnation incarnation = incarnation();
        if (incarnation == null) {
            return new NodeStatus(NodeStatus.State.HALTED, 0, waitingForDisk ? "its disk is out of order" : "down");
        }
        return incarnation.machine() instanceof NodeMachine machine ? machine.status() : NodeStatus.ready(0);
    }

    public boolean isReady() {
        return status().state() == NodeStatus.State.READY;
    }

    public long height() {
        return status().height();
    }

    /** From the next life on, puts something between the program and its ports, or in its place. */
    public void wrap(UnaryOperator<NodeFactory> wrapper) {
        program = wrapper.apply(program);
    }

    /** Restarts the node on a release that may fail to read a sound disk. The checkers still take it for honest. */
    public void installBadRelease(UnaryOperator<NodeFactory> flaw) {
        badRelease = flaw.apply(program);
        restart();
    }

    public void rollBackRelease() {
        badRelease = null;
        restart();
    }

    /** Such a node stays down until it is started, as under its systemd unit. */
    public boolean hasStoppedOnUnreadableData() {
        return stoppedOnUnreadableData;
    }

    /** Starts a second process with the same key and a copy of the disk. Peers take both for this node. */
    public SimNode startTwin() {
        SimNode twin = world.create(id(), program);
        twin.rollBack(snapshot());
        return twin;
    }

    @Override
    public void start() {
        waitingForDisk = false;
        stoppedOnUnreadableData = false;
        super.start();
    }

    @Override
    public void crash() {
        waitingForDisk = false;
        if (isUp()) {
            disk.loseSomeOfTail();
            voteMark.onCrash();
            super.crash();
        }
    }

    /** A crash in which everything that was not synced is lost. */
    public void cutPower() {
        disk.loseTail();
        crash();
    }

    /** As {@link #cutPower}, and its connections are not closed either. */
    public void vanishWithoutPower() {
        vanish();
        cutPower();
    }

    /** Restarts the node on an empty disk. */
    public void wipe() {
        rollBack(SimDisk.Copy.EMPTY);
    }

    /** Its owner takes a faulty node back and restarts it on an empty disk. The checkers hold it to its word again. */
    public void reclaim() {
        replaceDisk(SimDisk.Copy.EMPTY);
        markHonest();
        start();
    }

    /** Restarts the node on an earlier {@link SimDisk#copy}. */
    public void rollBack(SimDisk.Copy older) {
        replaceDisk(older);
        start();
    }

    /** Restarts the node on an earlier {@link #snapshot}, which takes its vote mark back too. */
    public void rollBack(Snapshot older) {
        replaceDisk(older.disk());
        voteMark.replace(older.voteMark());
        start();
    }

    /** Leaves the node down, with this on its disk. */
    public void replaceDisk(SimDisk.Copy contents) {
        crash();
        keyIsUnused = false;
        disk.replace(contents);
        world.observers().forEach(observer -> observer.diskReplaced(this));
    }

    @Override
    public String toString() {
        return id() + (world.node(id()).equals(this) ? "" : "'");
    }

    @Override
    Machine createMachine(SimIncarnation incarnation, Host host) {
        NodeIdentity given = identity.withKeyUnused(keyIsUnused);
        keyIsUnused = false;
        return Objects.requireNonNullElse(badRelease, program).create(given, host, disk.openFor(incarnation));
    }

    @Override
    Peer nameOn(long connection) {
        return id();
    }

    @Override
    void deliver(SimIncarnation incarnation, Peer sender, Message message) {
        if (message instanceof OperatorMessage.StatusRequest(long request)) {
            world.links()
                    .send(
                            this,
                            List.of(sender),
                            new OperatorMessage.Status(
                                    request, status(), monitor().metrics()));
        } else {
            super.deliver(incarnation, sender, message);
        }
    }

    @Override
    void onDiskDamage(DiskDamagedException damage) {
        if (!disk.hasShownRot() && isHonest()) {
            throw new Violation(this + " took its sound disk for damaged", damage);
        }
        world.note(this + " finds its disk damaged");
        replaceDisk(SimDisk.Copy.EMPTY);
        waitingForDisk = true;
        world.after(RESTART_MILLIS, this::onDiskWorking);
    }

    @Override
    void onUnreadableData(UnreadableDataException problem) {
        if (isHonest() && badRelease == null) {
            throw new Violation(this + " cannot read what it wrote", problem);
        }
        world.note(this + " stops, because " + problem.getMessage());
        crash();
        stoppedOnUnreadableData = true;
    }

    void onWriteFailed() {
        world.note(this + " cannot write");
        crash();
        waitingForDisk = true;
    }

    void onDiskWorking() {
        if (waitingForDisk) {
            start();
        }
    }
}

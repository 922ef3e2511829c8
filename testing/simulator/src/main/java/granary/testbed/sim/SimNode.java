package granary.testbed.sim;

import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Role;
import granary.protocol.membership.Directory;
import granary.protocol.membership.NodeMembership;
import granary.protocol.message.MembershipStatus;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.NodeMachine;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.VoteMark;
import granary.protocol.port.Writes;
import granary.protocol.salvage.SalvageRule;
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
    private Directory directory;
    private @Nullable NodeMembership membership;
    private @Nullable Machine layer;
    private NodeFactory program;
    private @Nullable NodeFactory badRelease;
    private boolean keyIsUnused = true;
    private boolean waitingForDisk;
    private boolean stoppedOnUnreadableData;

    /** What was durable on the whole machine at one moment. */
    public record Snapshot(
            SimDisk.Copy disk,
            VoteMark.@Nullable Stamp voteMark,
            @Nullable Directory directory) {
        /** Creates a snapshot that leaves the directory as it is. */
        public Snapshot(SimDisk.Copy disk, VoteMark.@Nullable Stamp voteMark) {
            this(disk, voteMark, null);
        }
    }

    /** Lets any machine stand in a seat. It is always ready. */
    private record StandIn(Machine machine) implements NodeMachine {
        @Override
        public void start() {
            machine.start();
        }

        @Override
        public void receive(Peer sender, Message message) {
            machine.receive(sender, message);
        }

        @Override
        public void connected(Peer peer) {
            machine.connected(peer);
        }

        @Override
        public void disconnected(Peer peer) {
            machine.disconnected(peer);
        }

        @Override
        public void enter(NodeIdentity identity) {
            machine.enter(identity.epoch());
        }

        @Override
        public NodeStatus status() {
            return NodeStatus.verifiedAt(0);
        }
    }

    SimNode(SimWorld world, int number, NodeIdentity identity, Directory directory, NodeFactory program) {
        super(world, number, identity.self(), identity.signer().publicKey(), directory);
        this.directory = directory;
        this.identity = identity;
        this.program = program;
        this.disk = new SimDisk(this, isFounder() ? DiskHeader.of(identity.genesis(), identity.self()) : new Writes());
        if (!isFounder()) {
            voteMark.replace(null);
        }
    }

    public NodeId id() {
        return identity.self();
    }

    /** Its identity in the epoch that it is in, or was in when it stopped. */
    public NodeIdentity identity() {
        return membership == null ? identity : membership.identity();
    }

    public Role role() {
        return membership == null ? identity.role() : membership.role();
    }

    /** What it reports of epochs, in this life or its last. */
    public MembershipStatus membership() {
        return Objects.requireNonNull(membership, () -> this + " has never run").report();
    }

    /** Leaves the node down, with this directory beside its key. */
    public void replaceDirectory(Directory other) {
        crash();
        directory = other;
    }

    public SimDisk disk() {
        return disk;
    }

    public SimVoteMark voteMark() {
        return voteMark;
    }

    public Snapshot snapshot() {
        return new Snapshot(disk.copy(), voteMark.stamp(), directory);
    }

    public <M extends Machine> M machine(Class<M> type) {
        return type.cast(Objects.requireNonNull(isUp() ? layer : null, () -> this + " is down"));
    }

    /** A node that is down reports that it is halted. */
    public NodeStatus status() {
        if (!isUp()) {
            return new NodeStatus(NodeStatus.State.HALTED, 0, waitingForDisk ? "its disk is out of order" : "down");
        }
        return Objects.requireNonNull(membership).status();
    }

    public boolean isReady() {
        return status().state() == NodeStatus.State.READY;
    }

    public boolean isVerified() {
        return status().verified();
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
        SimNode twin = world.create(identity, directory, program);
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
        directory = Objects.requireNonNullElse(older.directory(), directory);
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
        return id()
                + (isFounder() ? "" : "#" + number())
                + (world.holderOf(key()).equals(this) ? "" : "'");
    }

    @Override
    Machine createMachine(SimIncarnation incarnation, Host host) {
        NodeIdentity given = identity.withKeyUnused(keyIsUnused);
        keyIsUnused = false;
        Disk opened = disk.openFor(incarnation);
        layer = null;
        membership = new NodeMembership(given, host, opened, incarnation, (present, inner) -> {
            layer = Objects.requireNonNullElse(badRelease, program).create(present, inner, opened);
            return layer instanceof NodeMachine machine ? machine : new StandIn(layer);
        });
        return membership;
    }

    @Override
    Directory storedDirectory() {
        return directory;
    }

    /** A crash may come before the file is replaced, or after that and before the machine hears of it. */
    @Override
    void store(SimIncarnation incarnation, Directory newer, Runnable durable) {
        long halfMicros = delayOfWorkMicros(world.conditions().syncMicros());
        incarnation.runAfter(halfMicros, () -> {
            directory = newer;
            incarnation.runAfter(halfMicros, durable);
        });
    }

    @Override
    Peer nameAt(SimProcess other, long connection) {
        return other.roster().nameOf(key());
    }

    @Override
    void deliver(SimIncarnation incarnation, Peer sender, Message message) {
        if (message instanceof OperatorMessage.StatusRequest(long request)) {
            world.links()
                    .send(
                            this,
                            List.of(sender),
                            new OperatorMessage.Status(
                                    request, status(), monitor().metrics(), "", membership()));
        } else {
            super.deliver(incarnation, sender, message);
        }
    }

    @Override
    void onDiskDamage(DiskDamagedException damage) {
        if (!disk.hasShownRot() && !mayStopItself()) {
            throw new Violation(this + " took its sound disk for damaged", damage);
        }
        world.note(this + " finds its disk damaged");
        replaceDisk(disk.salvaged(new SalvageRule(identity)));
        waitingForDisk = true;
        world.after(RESTART_MILLIS, this::onDiskWorking);
    }

    @Override
    void onUnreadableData(UnreadableDataException problem) {
        if (!mayStopItself() && badRelease == null) {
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

    private boolean isFounder() {
        return world.genesis().terms().seat(id()).key().equals(key());
    }
}

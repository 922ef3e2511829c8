package granary.testbed.sim;

import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Peer;
import granary.protocol.membership.ClientMembership;
import granary.protocol.membership.Directory;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.port.UnreadableDataException;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One of a member's clients. It has no disk, so a crash makes it forget everything. */
public final class SimClient<M extends Machine> extends SimProcess {
    private final int member;
    private final Directory given;
    private final Function<Host, M> program;
    private @Nullable M machine;

    SimClient(SimWorld world, int number, int member, PublicKey key, Directory given, Function<Host, M> program) {
        super(world, number, new ClientId(member, 0), key, given);
        this.given = given;
        this.member = member;
        this.program = program;
    }

    public int member() {
        return member;
    }

    /** The machine of the latest life. */
    public M machine() {
        return Objects.requireNonNull(machine);
    }

    @Override
    public String toString() {
        return "client:" + member + "#" + number();
    }

    @Override
    Machine createMachine(SimIncarnation incarnation, Host host) {
        return new ClientMembership(host, incarnation, key(), inner -> {
            machine = program.apply(inner);
            return machine;
        });
    }

    @Override
    Directory storedDirectory() {
        return given;
    }

    @Override
    void store(SimIncarnation incarnation, Directory directory, Runnable durable) {
        incarnation.runAfter(0, durable);
    }

    @Override
    Peer nameAt(SimProcess other, long connection) {
        return new ClientId(member, connection);
    }

    @Override
    void onDiskDamage(DiskDamagedException damage) {
        throw new Violation(this + " has no disk, yet found it damaged", damage);
    }

    @Override
    void onUnreadableData(UnreadableDataException problem) {
        throw new Violation(this + " has no disk, yet could not read it", problem);
    }
}

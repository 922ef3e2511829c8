package granary.testbed.sim.check;

import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.VoteMark;
import granary.protocol.port.Writes;
import java.util.List;
import java.util.function.BiConsumer;

/** The same disk, except that something else happens when it is asked to sync. */
record DiskWithOddSync(Disk disk, BiConsumer<Writes, Runnable> instead) implements Disk {
    @Override
    public ImmutableFiles files() {
        return disk.files();
    }

    @Override
    public byte[] get(byte[] key) {
        return disk.get(key);
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] until, int limit) {
        return disk.scan(from, until, limit);
    }

    @Override
    public Entry last(byte[] from, byte[] until) {
        return disk.last(from, until);
    }

    @Override
    public void write(Writes writes, Runnable written) {
        disk.write(writes, written);
    }

    @Override
    public VoteMark voteMark() {
        return disk.voteMark();
    }

    @Override
    public void sync(Writes writes, Runnable durable) {
        instead.accept(writes, durable);
    }
}

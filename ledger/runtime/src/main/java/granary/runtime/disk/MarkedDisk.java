package granary.runtime.disk;

import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.VoteMark;
import granary.protocol.port.Writes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's disk, together with the vote mark that lies outside it. */
record MarkedDisk(Disk data, VoteMark voteMark) implements Disk {
    @Override
    public byte @Nullable [] get(byte[] key) {
        return data.get(key);
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] until, int limit) {
        return data.scan(from, until, limit);
    }

    @Override
    public Skimmed skim(byte[] from, byte[] until, int limit, long mostBytes) {
        return data.skim(from, until, limit, mostBytes);
    }

    @Override
    public @Nullable Entry last(byte[] from, byte[] until) {
        return data.last(from, until);
    }

    @Override
    public void reclaim(byte[] from, byte[] until) {
        data.reclaim(from, until);
    }

    @Override
    public ImmutableFiles files() {
        return data.files();
    }

    @Override
    public void write(Writes writes, Runnable written) {
        data.write(writes, written);
    }

    @Override
    public void sync(Writes writes, Runnable durable) {
        data.sync(writes, durable);
    }
}

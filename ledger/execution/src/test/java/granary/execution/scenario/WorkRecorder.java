package granary.execution.scenario;

import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.VoteMark;
import granary.protocol.port.Workers;
import granary.protocol.port.Writes;
import granary.protocol.state.Entry;
import granary.testbed.sim.NodeFactory;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Records how much a node reads from its disk, on which thread, and how many background tasks it has out at once. */
final class WorkRecorder {
    long bytesReadInTasks;
    long bytesReadOnMachineThread;
    long mostBytesReadInOneTask;
    int mostBackgroundTasks;

    private int backgroundTasks;
    private boolean inTask;

    NodeFactory around(NodeFactory program) {
        return (identity, host, disk) -> program.create(identity, host.with(around(host.workers())), around(disk));
    }

    void reset() {
        bytesReadInTasks = 0;
        bytesReadOnMachineThread = 0;
        mostBytesReadInOneTask = 0;
        mostBackgroundTasks = 0;
    }

    private <T> T record(Supplier<T> task) {
        long before = bytesReadInTasks;
        inTask = true;
        T result = task.get();
        inTask = false;
        mostBytesReadInOneTask = Math.max(mostBytesReadInOneTask, bytesReadInTasks - before);
        return result;
    }

    private Workers around(Workers workers) {
        return new Workers() {
            @Override
            public <T> void run(Supplier<T> task, Consumer<T> done) {
                workers.run(() -> record(task), done);
            }

            @Override
            public <T> void runInBackground(Supplier<T> task, Consumer<T> done) {
                mostBackgroundTasks = Math.max(mostBackgroundTasks, ++backgroundTasks);
                workers.runInBackground(() -> record(task), result -> {
                    backgroundTasks--;
                    done.accept(result);
                });
            }
        };
    }

    private Disk around(Disk disk) {
        return new Disk() {
            @Override
            public byte[] get(byte[] key) {
                byte[] value = disk.get(key);
                int bytes = value == null ? 0 : value.length;
                bytesReadInTasks += inTask ? bytes : 0;
                bytesReadOnMachineThread += inTask ? 0 : bytes;
                return value;
            }

            @Override
            public List<Entry> scan(byte[] from, byte[] until, int limit) {
                return disk.scan(from, until, limit);
            }

            @Override
            public ImmutableFiles files() {
                return disk.files();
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
            public void sync(Writes writes, Runnable durable) {
                disk.sync(writes, durable);
            }

            @Override
            public VoteMark voteMark() {
                return disk.voteMark();
            }
        };
    }
}

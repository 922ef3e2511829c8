package granary.execution.chain;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.recovery.Adoption;
import granary.protocol.recovery.Stop;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a stopped executor must remember until its epoch ends. It is synced with the block log, under the same mark.
 *
 * @param round the highest that it has taken part in
 * @param echoedHeight the log's tip when it first stopped. It has echoed nothing higher
 * @param adopted the last block of a recovery that it may have echoed
 * @param stop the first that it was given. It has none if it stopped for a plan, or under an earlier release
 */
record RecoveryPromise(
        long epoch,
        int round,
        long echoedHeight,
        @Nullable Adoption adopted,
        @Nullable Stop stop) implements Encodable {
    static Optional<RecoveryPromise> storedOn(Disk disk) {
        byte[] storedStop = disk.get(LogTable.STOP.key());
        Stop stop = storedStop == null ? null : UnreadableDataException.decodeStored(storedStop, Stop::read);
        return Optional.ofNullable(disk.get(LogTable.PROMISE.key()))
                .map(stored -> UnreadableDataException.decodeStored(stored, in -> read(in, stop)));
    }

    private static RecoveryPromise read(LayoutReader in, @Nullable Stop stop) {
        return new RecoveryPromise(in.i64(), in.i32(), in.i64(), in.flag() ? Adoption.read(in) : null, stop);
    }

    RecoveryPromise raisedTo(int later) {
        return new RecoveryPromise(epoch, Math.max(round, later), echoedHeight, adopted, stop);
    }

    RecoveryPromise adopting(Adoption offered) {
        return new RecoveryPromise(epoch, round, echoedHeight, offered, stop);
    }

    RecoveryPromise under(Stop given) {
        return stop != null && stop.opening().equals(given.opening())
                ? this
                : new RecoveryPromise(epoch, round, echoedHeight, adopted, given);
    }

    /** The stop has a record of its own, which the disks of earlier releases may lack. */
    Writes writes() {
        Writes writes = new Writes().put(LogTable.PROMISE.key(), encode());
        return stop == null ? writes.delete(LogTable.STOP.key()) : writes.put(LogTable.STOP.key(), stop.encode());
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(epoch).i32(round).i64(echoedHeight).flag(adopted != null);
        if (adopted != null) {
            out.put(adopted);
        }
    }
}

package granary.execution.chain;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.recovery.Adoption;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a stopped executor must remember until its epoch ends. It is synced with the block log, under the same mark.
 *
 * @param round the highest that it has taken part in
 * @param echoedHeight the log's tip when it first stopped. It has echoed nothing higher
 * @param adopted the last block of a recovery that it may have echoed
 */
record RecoveryPromise(
        long epoch, int round, long echoedHeight, @Nullable Adoption adopted) implements Encodable {
    static Optional<RecoveryPromise> storedOn(Disk disk) {
        return Optional.ofNullable(disk.get(LogTable.PROMISE.key()))
                .map(stored -> UnreadableDataException.decodeStored(stored, RecoveryPromise::read));
    }

    private static RecoveryPromise read(LayoutReader in) {
        return new RecoveryPromise(in.i64(), in.i32(), in.i64(), in.flag() ? Adoption.read(in) : null);
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(epoch).i32(round).i64(echoedHeight).flag(adopted != null);
        if (adopted != null) {
            out.put(adopted);
        }
    }
}

package granary.storage;

import granary.protocol.batch.BatchCode;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.Identity;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import java.util.List;
import java.util.Optional;

/**
 * Reads every piece again, slowly, and checks it against its batch's root, so that rot is found while the other pieces
 * are still there. A piece that passes the store's checksum and fails here may be this code's mistake, so it only stops the node.
 */
final class Scrubber {
    /** With one slice a second, a day's 3 GB of pieces takes under two hours. */
    private static final int SLICE_BYTES = 512_000;

    private static final long SLICE_MILLIS = 1000;
    private static final int MIN_COST_BYTES = 1000;
    private static final int PAGE = 4;
    private static final int REST_LIFETIMES = 10;

    private final Identity identity;
    private final Host host;
    private final Disk disk;

    Scrubber(Identity identity, Host host, Disk disk) {
        this.identity = identity;
        this.host = host;
        this.disk = disk;
    }

    /** Goes on where the last life stopped, or a node that restarts often would never reach its newer pieces. */
    void start() {
        byte[] stored = disk.get(Table.SCRUBBED.first());
        scrubAfter(SLICE_MILLIS, stored == null ? Table.PIECES.first() : stored);
    }

    private void scrubAfter(long delayMillis, byte[] from) {
        host.clock().after(delayMillis, () -> host.workers().runInBackground(() -> checkSlice(from), this::onChecked));
    }

    private void onChecked(Optional<byte[]> rest) {
        byte[] next = rest.orElse(Table.PIECES.first());
        long restMillis = REST_LIFETIMES * identity.genesis().timing().batchLifetimeMillis();
        if (rest.isEmpty()) {
            host.monitor().count("scrub_passes", 1);
        }
        disk.write(
                new Writes().put(Table.SCRUBBED.first(), next),
                () -> scrubAfter(rest.isEmpty() ? restMillis : SLICE_MILLIS, next));
    }

    /** Runs as a task. Returns the key to go on from, or nothing at the end. */
    private Optional<byte[]> checkSlice(byte[] from) {
        byte[] next = from;
        int bytes = 0;
        while (bytes < SLICE_BYTES) {
            List<Disk.Entry> page = disk.scan(next, Table.PIECES.end(), PAGE);
            if (page.isEmpty()) {
                return Optional.empty();
            }
            for (Disk.Entry entry : page) {
                check(entry);
                bytes += Math.max(entry.value().length(), MIN_COST_BYTES);
                next = entry.nextKey();
            }
        }
        return Optional.of(next);
    }

    private void check(Disk.Entry entry) {
        BatchKey key = Table.decodeKey(entry.key(), BatchKey::read);
        Holding holding = entry.decode(Holding::read);
        BatchCode code = identity.verifier().batches().code();
        boolean sound = holding.key().equals(key)
                && !holding.pieces().isEmpty()
                && holding.pieces().stream().allMatch(piece -> code.belongs(holding.header(), piece));
        if (!sound) {
            throw new UnreadableDataException("the piece of batch " + key.batch() + " does not match its root");
        }
    }
}

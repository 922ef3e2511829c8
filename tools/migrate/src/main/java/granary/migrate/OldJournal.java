package granary.migrate;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Genesis;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.state.Outcome;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenResult;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import granary.runtime.SetupException;
import granary.runtime.disk.DiskFailedException;
import granary.runtime.disk.ReadOnlyDisk;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** A payer's journal in format 4, as release 0.2 left it. It is only read. */
public final class OldJournal implements AutoCloseable {
    private static final int FORMAT = 4;
    private static final int ROWS_AT_ONCE = 64;

    // The first byte of a row's key names its table.
    private static final int FORMAT_TABLE = 'v';
    private static final int NETWORK_TABLE = 'n';
    private static final int SIGNED_TABLE = 's';
    private static final int ANSWER_TABLE = 'a';
    private static final int NOTE_TABLE = 'o';

    private static final int EXPIRED = 2;

    private final Path folder;
    private final ReadOnlyDisk disk;

    /**
     * What was signed under one key.
     *
     * @param request the leaf hash of the bytes that told the request from any other
     */
    public record Signed(String key, Hash request, List<Transaction> transactions) {}

    /** Whatever the payer wrote under one of its own names. */
    public record Remark(String key, Bytes value) {}

    private OldJournal(Path folder, ReadOnlyDisk disk) {
        this.folder = folder;
        this.disk = disk;
    }

    /** Returns nothing if the folder has no journal. Throws a {@link SetupException} if it is in use or unreadable. */
    public static Optional<OldJournal> open(Path folder, Genesis genesis) {
        Path database = ReadOnlyDisk.databaseIn(folder);
        if (database == null) {
            return Optional.empty();
        }
        ReadOnlyDisk disk = null;
        try {
            disk = ReadOnlyDisk.open(database);
            byte[] network = disk.get(new byte[] {NETWORK_TABLE});
            byte[] format = new LayoutWriter().i32(FORMAT).toArray();
            if (network != null && !Arrays.equals(disk.get(new byte[] {FORMAT_TABLE}), format)) {
                throw new UnreadableDataException("it is not in format " + FORMAT);
            } else if (network != null
                    && !Arrays.equals(network, genesis.network().encode())) {
                throw new UnreadableDataException("it belongs to another network");
            }
            return Optional.of(new OldJournal(folder, disk));
        } catch (DiskFailedException | DiskDamagedException | UnreadableDataException e) {
            if (disk != null) {
                disk.close();
            }
            String advice = e instanceof DiskFailedException
                    ? "cannot open the journal in %s. If a gateway or 'pay' of release 0.2 is running there, stop it (%s)"
                    : "cannot read the journal in %s: %s. Put back a copy of any age. If there is none, move it away:"
                            + " its keys will still not pay again";
            throw new SetupException(advice.formatted(folder, e.getMessage()), e);
        }
    }

    public Path folder() {
        return folder;
    }

    /** Returns all that was signed under keys with this prefix, by their UTF-8 bytes. It is read as it is consumed. */
    public Stream<Signed> signed(String prefix) {
        return rows(SIGNED_TABLE, prefix).map(row -> row.decode(in -> readSigned(nameOf(row), in)));
    }

    public Optional<Signed> signedUnder(String key) {
        return find(place(SIGNED_TABLE, key).toArray(), in -> readSigned(key, in));
    }

    public Stream<Remark> remarks(String prefix) {
        return rows(NOTE_TABLE, prefix).map(row -> new Remark(nameOf(row), row.value()));
    }

    /** Returns how the transaction ended, if the journal had learnt that. */
    Optional<OldOutcome> outcome(TransactionKey key) {
        byte[] place = new LayoutWriter()
                .u8(ANSWER_TABLE)
                .put(key.id())
                .i64(key.origin())
                .put(key.bodyHash())
                .toArray();
        return find(place, in -> {
            OldOutcome outcome = in.u8() == EXPIRED ? OldOutcome.expired(key) : readSaved(key, in);
            in.skip(in.remaining());
            return outcome;
        });
    }

    @Override
    public void close() {
        disk.close();
    }

    /** The result is followed by the key of its seal's row, which begins with the result's block. */
    private OldOutcome readSaved(TransactionKey key, LayoutReader in) {
        ProvenResult proven = ProvenResult.read(in);
        byte[] anchor = in.sized();
        var block = find(anchor, row -> {
                    ProvenBlock first = ProvenBlock.read(row);
                    row.skip(row.remaining());
                    return first.record();
                })
                .orElseThrow(() -> new UnreadableDataException("the seal of a stored receipt is missing"));
        Outcome outcome = proven.result().key().equals(key) ? proven.result().outcome() : Outcome.CONFLICT;
        return new OldOutcome(key, Optional.of(outcome), block.height(), proven.position(), block.timeMillis());
    }

    private static Signed readSigned(String key, LayoutReader in) {
        return new Signed(key, Hash.read(in), in.each(in.i32(), each -> Transaction.parse(Bytes.wrap(each.sized()))));
    }

    private <T> Optional<T> find(byte[] place, Function<LayoutReader, T> read) {
        return Optional.ofNullable(disk.get(place)).map(bytes -> UnreadableDataException.decodeStored(bytes, read));
    }

    private Stream<Disk.Entry> rows(int table, String prefix) {
        // No byte of UTF-8 is this high.
        byte[] until = place(table, prefix).u8(0xff).toArray();
        return Stream.iterate(
                        disk.scan(place(table, prefix).toArray(), until, ROWS_AT_ONCE),
                        rows -> !rows.isEmpty(),
                        rows -> disk.scan(rows.getLast().nextKey(), until, ROWS_AT_ONCE))
                .flatMap(List::stream);
    }

    private static LayoutWriter place(int table, String key) {
        return new LayoutWriter().u8(table).raw(key.getBytes(StandardCharsets.UTF_8));
    }

    private static String nameOf(Disk.Entry row) {
        return new String(row.key().array(), 1, row.key().length() - 1, StandardCharsets.UTF_8);
    }
}

package granary.protocol.rows;

import static java.util.Objects.requireNonNull;

import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.VoteMark;
import granary.protocol.port.Writes;
import granary.protocol.volume.DatabaseScrubber;
import granary.protocol.volume.FileFloors;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A disk whose reads also find the rows that have moved into files. A scan of such rows must stay within one table, and
 * {@link #last} sees only the database, which always has the newest rows.
 */
public final class TieredDisk implements Disk, DatabaseScrubber.Repairs {
    private final Disk database;
    private final FileFloors floors;
    private final @Nullable FiledRows[] byTable = new FiledRows[1 << Byte.SIZE];

    public TieredDisk(Disk database) {
        this.database = database;
        floors = new FileFloors(database);
    }

    /** This must come before the first read of the layout's tables. */
    public TieredDisk with(RowLayout layout) {
        var rows = new FiledRows(database, layout, floors);
        layout.tables().forEach(table -> byTable[table] = rows);
        return this;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        FiledRows rows = rowsAt(key);
        return rows == null ? database.get(key) : rows.get(key, false);
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] until, int limit) {
        FiledRows rows = rowsAt(from);
        return rows == null ? database.scan(from, until, limit) : rows.scan(from, until, limit, false);
    }

    @Override
    public @Nullable Entry last(byte[] from, byte[] until) {
        return database.last(from, until);
    }

    @Override
    public void write(Writes writes, Runnable written) {
        database.write(writes, written);
    }

    @Override
    public void sync(Writes writes, Runnable durable) {
        database.sync(writes, durable);
    }

    @Override
    public VoteMark voteMark() {
        return database.voteMark();
    }

    @Override
    public ImmutableFiles files() {
        return database.files();
    }

    @Override
    public void reclaim(byte[] from, byte[] until) {
        database.reclaim(from, until);
    }

    FileFloors floors() {
        return floors;
    }

    Disk database() {
        return database;
    }

    @Nullable
    FiledRows rowsAt(byte[] key) {
        return key.length == 0 ? null : byTable[Byte.toUnsignedInt(key[0])];
    }

    @Override
    public boolean replacesDamageFrom(byte[] key, int rows) {
        return requireNonNull(rowsAt(key)).hasUnfiledDamageFrom(key, rows);
    }

    @Override
    public byte[] firstOpenKeyFrom(byte[] key) {
        FiledRows filed = rowsAt(key);
        return filed == null ? key : filed.firstOpenKeyFrom(key);
    }

    FiledRows rowsOf(RowLayout layout) {
        return requireNonNull(byTable[layout.tables().getFirst()]);
    }
}

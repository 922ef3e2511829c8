package granary.protocol.rows;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The database's lists of files, which have a row for each name. Tasks may use them. */
public enum FileCatalogue {
    /** The files that the node has written or adopted, and so must have. */
    FILED(0x20),
    /** The files that await repair. */
    DAMAGED(0x21);

    /** Stands for the fingerprint of a file that was listed without one. */
    static final Bytes ANY_FILE = Bytes.wrap(new byte[1]);

    private final byte tag;

    FileCatalogue(int tag) {
        this.tag = (byte) tag;
    }

    public Writes add(Writes writes, Name name) {
        return add(writes, name, ANY_FILE);
    }

    Writes add(Writes writes, Name name, Bytes fingerprint) {
        return writes.put(key(name), fingerprint.array());
    }

    Bytes fingerprintOf(Disk disk, Name name) {
        byte[] stored = disk.get(key(name));
        return stored == null ? ANY_FILE : Bytes.wrap(stored);
    }

    public boolean has(Disk disk, Name name) {
        return disk.get(key(name)) != null;
    }

    public Writes remove(Writes writes, Name name) {
        return writes.delete(key(name));
    }

    /** Removes this name, and all higher ones of its kind. */
    public Writes removeFrom(Writes writes, Name name) {
        return writes.deleteRange(key(name), key(new Name(name.kind(), Long.MAX_VALUE)));
    }

    /** Removes this name, and the higher ones of its kind that are below that number. */
    Writes removeBetween(Writes writes, Name name, long until) {
        return writes.deleteRange(key(name), key(new Name(name.kind(), until)));
    }

    /** Returns the first names after that one, of all kinds, or the very first. */
    public List<Name> after(Disk disk, @Nullable Name last, int limit) {
        byte[] from = last == null ? new byte[] {0, tag} : key(new Name(last.kind(), last.number() + 1));
        return names(disk.scan(from, new byte[] {0, (byte) (tag + 1)}, limit));
    }

    /** Returns the first names of one kind with {@code from <= number < until}. */
    public List<Name> between(Disk disk, String kind, long from, long until, int limit) {
        return names(disk.scan(key(new Name(kind, from)), key(new Name(kind, until)), limit));
    }

    private byte[] key(Name name) {
        return new LayoutWriter(32)
                .u8(0)
                .u8(tag)
                .raw(name.kind().getBytes(StandardCharsets.US_ASCII))
                .u8(0)
                .i64(name.number())
                .toArray();
    }

    private static List<Name> names(List<Disk.Entry> rows) {
        return rows.stream()
                .map(row -> UnreadableDataException.decodeStored(row.key().array(), FileCatalogue::readKey))
                .toList();
    }

    private static Name readKey(LayoutReader in) {
        in.skip(2);
        var kind = new String(in.raw(in.remaining() - 1 - Long.BYTES), StandardCharsets.US_ASCII);
        in.skip(1);
        return new Name(kind, in.i64());
    }
}

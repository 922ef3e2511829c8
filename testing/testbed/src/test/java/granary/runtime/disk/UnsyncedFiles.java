package granary.runtime.disk;

import granary.protocol.port.ImmutableFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Writes the files of a {@link HistoryFolder} without a sync, for a generator. Several nodes share each file by hard links. */
public final class UnsyncedFiles implements ImmutableFiles {
    private final List<Path> dataFolders;
    private final HistoryFolder first;
    private final Set<Path> made = ConcurrentHashMap.newKeySet();

    public UnsyncedFiles(List<Path> dataFolders) {
        this.dataFolders = dataFolders;
        first = HistoryFolder.openToRead(dataFolders.getFirst());
    }

    @Override
    public Reader open(Name name) {
        return first.open(name);
    }

    @Override
    public Draft create(Name name) {
        var contents = new ByteArrayOutputStream();
        return new Draft() {
            @Override
            public void append(byte[] bytes) {
                contents.writeBytes(bytes);
            }

            @Override
            public Reader sync() {
                return readerOf(contents.toByteArray());
            }

            @Override
            public void publish() {
                write(name, contents.toByteArray());
            }

            @Override
            public void discard() {}
        };
    }

    @Override
    public void delete(Name name) {
        throw new UnsupportedOperationException("a generator deletes nothing");
    }

    @Override
    public void setAside(Name name, int copy) {
        throw new UnsupportedOperationException("a generator replaces nothing");
    }

    @Override
    public List<Long> numbers(String kind, long from, long until) {
        return first.numbers(kind, from, until);
    }

    @Override
    public OptionalLong last(String kind) {
        return first.last(kind);
    }

    @Override
    public boolean hasRoomFor(long bytes) {
        return true;
    }

    private void write(Name name, byte[] bytes) {
        try {
            Path file = placeFor(name, dataFolders.getFirst());
            try (OutputStream out = Files.newOutputStream(file)) {
                for (int start = 0; start < bytes.length; start += ChunkedFile.DATA_BYTES) {
                    int length = Math.min(ChunkedFile.DATA_BYTES, bytes.length - start);
                    var chunk = ByteBuffer.allocate(length + ChunkedFile.TRAILER_BYTES);
                    chunk.put(bytes, start, length).putInt(ChunkedFile.tagOf(name));
                    chunk.putInt(ChunkedFile.checksum(
                            start / ChunkedFile.DATA_BYTES,
                            start + length == bytes.length,
                            chunk.array(),
                            chunk.position()));
                    out.write(chunk.array());
                }
            }
            for (Path other : dataFolders.subList(1, dataFolders.size())) {
                Files.createLink(placeFor(name, other), file);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path placeFor(Name name, Path dataFolder) throws IOException {
        Path folder = dataFolder.resolve(HistoryFolder.NAME, name.kind(), Long.toString(name.number() / 1000));
        if (!made.contains(folder)) {
            Files.createDirectories(folder);
            made.add(folder);
        }
        return folder.resolve(Long.toString(name.number()));
    }

    private static Reader readerOf(byte[] bytes) {
        return new Reader() {
            @Override
            public long length() {
                return bytes.length;
            }

            @Override
            public byte[] read(long offset, int length) {
                return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
            }

            @Override
            public void close() {}
        };
    }
}

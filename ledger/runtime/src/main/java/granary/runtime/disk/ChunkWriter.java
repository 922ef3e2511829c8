package granary.runtime.disk;

import granary.protocol.port.ImmutableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Writes the chunks that a {@link ChunkedFile} reads. */
final class ChunkWriter implements AutoCloseable {
    /** Syncing a large file all at once would hold up the database's syncs, for which transfers wait. */
    private static final int CHUNKS_PER_SYNC = 16;

    private final ImmutableFiles.Name name;
    private final FileChannel channel;
    private final ByteBuffer chunk = ByteBuffer.allocate(ChunkedFile.CHUNK_BYTES);
    private long written;

    ChunkWriter(ImmutableFiles.Name name, Path path) throws IOException {
        this.name = name;
        channel = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    }

    void append(byte[] bytes) throws IOException {
        for (int done = 0; done < bytes.length; ) {
            if (chunk.position() == ChunkedFile.DATA_BYTES) {
                writeChunk(false);
            }
            int count = Math.min(bytes.length - done, ChunkedFile.DATA_BYTES - chunk.position());
            chunk.put(bytes, done, count);
            done += count;
        }
    }

    /** Writes the last chunk, and syncs the file. */
    void finish() throws IOException {
        if (chunk.position() == 0) {
            throw new IllegalStateException(name + " is empty, or has been synced already");
        }
        writeChunk(true);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void writeChunk(boolean isLast) throws IOException {
        chunk.putInt(ChunkedFile.tagOf(name));
        chunk.putInt(ChunkedFile.checksum(written++, isLast, chunk.array(), chunk.position()))
                .flip();
        while (chunk.hasRemaining()) {
            channel.write(chunk);
        }
        chunk.clear();
        if (isLast || written % CHUNKS_PER_SYNC == 0) {
            channel.force(false);
        }
    }
}

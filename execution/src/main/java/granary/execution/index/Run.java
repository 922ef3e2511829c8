package granary.execution.index;

import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import granary.protocol.port.Disk;
import java.nio.ByteBuffer;
import java.util.List;

/** Where the entries of one member, or one account, lie within one slice. The indexes are the block's, and rise. */
record Run(long height, List<Integer> indexes) {
    static Run of(Disk.Entry stored) {
        return Reader.decode(stored.value().array(), in -> {
            var run = new Run(in.i64(), in.each(in.remaining() / Integer.BYTES, Reader::i32));
            MalformedException.require(!run.indexes.isEmpty(), "a run is empty");
            return run;
        });
    }

    byte[] toArray() {
        ByteBuffer out =
                ByteBuffer.allocate(Long.BYTES + indexes.size() * Integer.BYTES).putLong(height);
        indexes.forEach(out::putInt);
        return out.array();
    }
}

package granary.execution.index.store;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.execution.ledger.history.EntryTree;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Entry;
import granary.protocol.state.PackedEntries;
import org.junit.jupiter.api.Test;

class EntrySliceTest {
    private static final int ENTRIES = 3;

    @Test
    void aSliceWithAnyByteAlteredIsNotTheBlocks() {
        var tree = new EntryTree(new PackedEntries(Bytes.wrap(new byte[ENTRIES * Entry.MIN_BYTES])));
        var block = new BlockRecord(1, Hash.ZERO, 1, 0, Hash.ZERO, ENTRIES, tree.root());
        var genuine = new EntrySlice(1, 0, MerklePath.EMPTY, tree.packed());

        assertThatCode(() -> genuine.checkedAgainst(block)).doesNotThrowAnyException();
        for (int at = 0; at < ENTRIES * Entry.MIN_BYTES; at++) {
            var bytes = new byte[ENTRIES * Entry.MIN_BYTES];
            bytes[at] = 1;

            assertThatThrownBy(() -> new EntrySlice(1, 0, genuine.path(), new PackedEntries(Bytes.wrap(bytes)))
                            .checkedAgainst(block))
                    .isInstanceOf(MalformedException.class);
        }
    }
}

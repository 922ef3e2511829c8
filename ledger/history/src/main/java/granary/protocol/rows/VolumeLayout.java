package granary.protocol.rows;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Volumes;
import java.util.List;

/** Gives each volume one file, for tables whose keys begin with a height. */
public record VolumeLayout(String kind, Hash label, List<Integer> tables, Volumes volumes, boolean readsLossAsAbsence)
        implements RowLayout {
    @Override
    public long numberOf(byte[] key) {
        return volumes.of(Math.max(1, RowLayout.numberIn(key, 0)));
    }

    @Override
    public byte[] firstKey(int table, long number) {
        return key(table, volumes.firstHeight(number));
    }

    static byte[] key(int table, long height) {
        return new LayoutWriter(1 + Long.BYTES).u8(table).i64(height).toArray();
    }
}

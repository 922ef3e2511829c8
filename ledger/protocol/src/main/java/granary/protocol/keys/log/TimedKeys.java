package granary.protocol.keys.log;

import granary.protocol.keys.PaymentKey;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The keys of consecutive entries of a key log, each with its block's time. An executor's start needs no more of them, and
 * reads millions, so they are taken from the two ends of each {@link KeyUse}'s layout.
 */
public final class TimedKeys {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int WORDS = 3;

    private final long[] words;

    TimedKeys(byte[] entries, int[] starts) {
        int count = 0;
        for (int entry = 0; entry + 1 < starts.length; entry++) {
            count += Byte.toUnsignedInt(entries[starts[entry]]);
        }
        words = new long[count * WORDS];
        for (int entry = 0, word = 0; word < words.length; entry++) {
            long timeMillis = (long) LONGS.get(entries, starts[entry + 1] - Long.BYTES);
            for (int key = 0; key < Byte.toUnsignedInt(entries[starts[entry]]); key++) {
                int at = starts[entry] + 1 + key * PaymentKey.BYTES;
                words[word++] = (long) LONGS.get(entries, at);
                words[word++] = (long) LONGS.get(entries, at + Long.BYTES);
                words[word++] = timeMillis;
            }
        }
    }

    public int count() {
        return words.length / WORDS;
    }

    public long high(int index) {
        return words[index * WORDS];
    }

    public long low(int index) {
        return words[index * WORDS + 1];
    }

    public long timeMillis(int index) {
        return words[index * WORDS + 2];
    }
}

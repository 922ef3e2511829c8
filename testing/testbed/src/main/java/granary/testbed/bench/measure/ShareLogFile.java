package granary.testbed.bench.measure;

import granary.protocol.transaction.Operation;
import granary.testbed.bench.load.Load;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The log of one share of a generated load, at 53 bytes a row: first the rows, then the fate of each. The ids of all
 * shares together count up from 1, which is how they are shuffled back into one log.
 */
public final class ShareLogFile {
    private static final int BUFFER_BYTES = 1 << 20;
    private static final int NO_MORE = -1;

    private ShareLogFile() {}

    public static void write(TransferLog log, Path file) throws IOException {
        try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file), BUFFER_BYTES))) {
            for (int row = 0; row < log.rows(); row++) {
                Operation.Transfer transfer = log.load().transfer(row);
                out.writeInt(Integer.parseInt(log.load().id(row)));
                out.writeLong(log.load().atMicros(row));
                out.writeInt(Math.toIntExact(transfer.from()));
                out.writeInt(Math.toIntExact(transfer.to()));
                out.writeInt(Math.toIntExact(transfer.amount()));
            }
            out.writeInt(NO_MORE);
            for (int row = 0; row < log.rows(); row++) {
                log.writeFate(row, out);
            }
        }
    }

    /** Takes the file of every share, in their order. */
    public static TransferLog join(List<Path> files) throws IOException {
        var shares = new ArrayList<DataInputStream>();
        try {
            for (Path file : files) {
                shares.add(new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES)));
            }
            var log = new TransferLog(joinRows(shares));
            for (int row = 0; row < log.rows(); row++) {
                log.readFate(row, shares.get(log.load().member(row) % shares.size()));
            }
            return log;
        } finally {
            for (DataInputStream share : shares) {
                share.close();
            }
        }
    }

    private static Load joinRows(List<DataInputStream> shares) throws IOException {
        int[] nextId = new int[shares.size()];
        for (int share = 0; share < nextId.length; share++) {
            nextId[share] = shares.get(share).readInt();
        }
        var load = new Load();
        for (int share = indexOf(1, nextId); share >= 0; share = indexOf(load.rows() + 1, nextId)) {
            DataInputStream in = shares.get(share);
            load.add(in.readLong(), new Operation.Transfer(in.readInt(), in.readInt(), in.readInt()));
            nextId[share] = in.readInt();
        }
        if (Arrays.stream(nextId).anyMatch(id -> id != NO_MORE)) {
            throw new IOException("no share has transfer " + (load.rows() + 1));
        }
        return load;
    }

    private static int indexOf(int id, int[] ids) {
        int index = ids.length - 1;
        while (index >= 0 && ids[index] != id) {
            index--;
        }
        return index;
    }
}

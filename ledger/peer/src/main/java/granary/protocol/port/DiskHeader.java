package granary.protocol.port;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The record that names a disk's format, network and node. It is written when the node is created, so a disk without it
 * has always lost its data. A node that finds it missing writes it again only together with its own record of that
 * loss.
 */
public final class DiskHeader {
    /**
     * The version of the layout of everything on a node's disk. Raise it with any change that the last release would
     * misread. The key of this record, and the number's place at the start of its value, never change.
     */
    public static final int FORMAT = 8;

    /** The format of 0.2.0. Format 8 only adds tables, which count as empty where they are missing. */
    public static final int OLDEST_FORMAT = 7;

    private static final byte[] KEY = {0, 0};

    public interface Lookup {
        byte @Nullable [] get(byte[] key);
    }

    public record Owner(Hash network, NodeId node) {}

    private DiskHeader() {}

    public static Writes of(Epoch epoch, NodeId node) {
        return new Writes().put(KEY, owner(epoch, node));
    }

    /** Throws if the disk is another node's, or in an unknown format. Neither case counts as lost data. */
    public static boolean isOn(Disk disk, Epoch epoch, NodeId node) {
        return isOn(disk::get, epoch, node);
    }

    /** Makes the same check through any key lookup. */
    public static boolean isOn(Lookup lookUp, Epoch epoch, NodeId node) {
        byte[] stored = lookUp.get(KEY);
        if (stored != null && !decode(stored).equals(new Owner(epoch.network(), node))) {
            throw new IllegalStateException("this data folder belongs to another node or network, not to " + node);
        }
        return stored != null;
    }

    /**
     * Returns the one write that brings an older disk to this format, or empty if none is needed. It must be synced
     * before anything else is written, so that the older release refuses the disk from then on.
     */
    public static Optional<Writes> upgradeOf(Lookup lookUp, Epoch epoch, NodeId node) {
        return isOn(lookUp, epoch, node) && !Arrays.equals(lookUp.get(KEY), owner(epoch, node))
                ? Optional.of(of(epoch, node))
                : Optional.empty();
    }

    public static Optional<Owner> ownerOf(Disk disk) {
        return Optional.ofNullable(disk.get(KEY)).map(DiskHeader::decode);
    }

    private static Owner decode(byte[] stored) {
        return UnreadableDataException.decodeStored(stored, in -> {
            int format = in.i32();
            if (format < OLDEST_FORMAT || format > FORMAT) {
                throw new UnreadableDataException("the data is in format " + format
                        + ", and this release reads only formats " + OLDEST_FORMAT + " to " + FORMAT);
            }
            return new Owner(Hash.read(in), NodeId.parse(new String(in.sized(), StandardCharsets.UTF_8)));
        });
    }

    private static byte[] owner(Epoch epoch, NodeId node) {
        return new LayoutWriter()
                .i32(FORMAT)
                .put(epoch.network())
                .text(node.toString())
                .toArray();
    }
}

package granary.testbed.sim.check;

import granary.protocol.genesis.Layer;
import granary.protocol.port.Writes;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Looks for bytes on a node's disk, wherever the node chose to put them. */
final class DiskSearch implements Observer {
    private final Map<SimNode, List<Writes.Put>> synced = new HashMap<>();

    @Override
    public void madeDurable(SimNode node, Writes writes) {
        if (!node.isIn(Layer.EXECUTION)) {
            for (Writes.Change change : writes.changes()) {
                if (change instanceof Writes.Put put) {
                    syncedBy(node).add(put);
                }
            }
        }
    }

    @Override
    public void diskReplaced(SimNode node) {
        synced.remove(node);
        node.disk().copy().entries().forEach(entry -> syncedBy(node).add(new Writes.Put(entry.key(), entry.value())));
    }

    /** The key of a durable entry that holds all of these. The newest are tried first, as they are mostly the ones. */
    byte @Nullable [] findSynced(SimNode node, byte[]... parts) {
        return find(node, node.disk()::durableValue, parts);
    }

    /** Whether a durable entry holds this, or would but for rot that the node cannot know of. */
    boolean isSyncedButForUnreadRot(SimNode node, byte[] part) {
        return find(node, node.disk()::trustedValue, part) != null;
    }

    private byte @Nullable [] find(SimNode node, Function<byte[], byte @Nullable []> valueNow, byte[]... parts) {
        for (Writes.Put put : syncedBy(node).reversed()) {
            byte[] key = put.key().array();
            if (holds(key, put.value().array(), parts) && holds(key, valueNow.apply(key), parts)) {
                return key;
            }
        }
        return null;
    }

    /** The key of a durable entry that holds the name and any one of the alternatives, found in one pass. */
    byte @Nullable [] findSyncedWithAny(SimNode node, byte[] name, List<byte[]> alternatives) {
        for (Writes.Put put : syncedBy(node).reversed()) {
            byte[] key = put.key().array();
            if (holds(key, put.value().array(), name)
                    && alternatives.stream()
                            .anyMatch(part -> holds(key, node.disk().durableValue(key), name, part))) {
                return key;
            }
        }
        return null;
    }

    /** Whether such an entry was ever durable on this disk, even if it has been deleted since. */
    boolean wasSynced(SimNode node, byte[] part) {
        return syncedBy(node).stream()
                .anyMatch(put -> holds(put.key().array(), put.value().array(), part));
    }

    static boolean holds(byte[] key, byte @Nullable [] value, byte[]... parts) {
        if (value == null) {
            return false;
        }
        for (byte[] part : parts) {
            if (!contains(key, part) && !contains(value, part)) {
                return false;
            }
        }
        return true;
    }

    private static boolean contains(byte[] whole, byte[] part) {
        int last = part.length - 1;
        for (int at = 0; at + last < whole.length; at++) {
            if (whole[at + last] == part[last] && Arrays.equals(whole, at, at + part.length, part, 0, part.length)) {
                return true;
            }
        }
        return false;
    }

    private List<Writes.Put> syncedBy(SimNode node) {
        return synced.computeIfAbsent(node, _ -> new ArrayList<>());
    }
}

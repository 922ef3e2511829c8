package granary.cli.terminal;

import static java.util.Objects.requireNonNullElse;

import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Pruning;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options that let a ledger prune, for genesis and for an amendment. */
public final class PruningOptions {
    // Keeps the other nodes' disks from growing. Off because it leaves fewer copies of old history. Turn it on once the
    // members have agreed who keeps those. See journal/archivers.md.
    @Option(
            names = "--archivers",
            paramLabel = "N|NODES",
            description =
                    "Prune old history, except on the first N executors, or on those listed as in execution:0,execution:3. They must be more than may lie. 0 prunes nothing.")
    private @Nullable String archivers;

    @Option(
            names = "--keep",
            paramLabel = "SECONDS",
            description = "With archivers: how long the other nodes keep history (default: eight days).")
    private @Nullable Integer keepSeconds;

    public boolean areGiven() {
        return archivers != null || keepSeconds != null;
    }

    public Pruning givenOr(Pruning otherwise) {
        List<Integer> seats = archivers == null ? otherwise.archivers() : seatsIn(archivers);
        MalformedException.require(keepSeconds == null || !seats.isEmpty(), "--keep needs --archivers");
        return seats.isEmpty()
                ? Pruning.NONE
                : new Pruning(seats, requireNonNullElse(keepSeconds, otherwise.keepSeconds()));
    }

    private static List<Integer> seatsIn(String text) {
        if (text.matches("-?\\d{1,9}")) {
            return Pruning.withFirst(Integer.parseInt(text), 0).archivers();
        }
        List<NodeId> nodes = Stream.of(text.split(",", -1)).map(NodeId::parse).toList();
        MalformedException.require(
                nodes.stream().allMatch(node -> node.layer() == Layer.EXECUTION), "only executors can be archivers");
        return nodes.stream().map(NodeId::index).sorted().toList();
    }
}

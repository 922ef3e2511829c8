package granary.protocol.genesis;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A charter's permission to delete old history. Age alone deletes nothing: a node must also know that others keep what it deletes.
 *
 * @param archivers the seats of the executors that keep all history, in rising order. With none, no node deletes any
 * @param keepSeconds for how long every other node keeps history at least, in ledger time
 */
public record Pruning(List<Integer> archivers, int keepSeconds) {
    public static final int STANDARD_KEEP_SECONDS = 8 * 86_400;

    /** The setting of a ledger that does not prune. */
    public static final Pruning NONE = new Pruning(List.of(), STANDARD_KEEP_SECONDS);

    public Pruning {
        archivers = List.copyOf(archivers);
        MalformedException.require(
                archivers.equals(archivers.stream().sorted().distinct().toList())
                        && archivers.stream().allMatch(seat -> seat >= 0 && seat < Committee.MAX_SIZE),
                "the archivers must be different executors, in rising order");
        MalformedException.require(keepSeconds >= 0, "the time to keep history cannot be negative");
    }

    /** Returns the setting in which the first so many executors archive. */
    public static Pruning withFirst(int archivers, int keepSeconds) {
        MalformedException.require(
                archivers >= 0 && archivers <= Committee.MAX_SIZE, "there cannot be " + archivers + " archivers");
        return new Pruning(IntStream.range(0, archivers).boxed().toList(), keepSeconds);
    }

    /** Reads the start of a charter's later parameters. A layout that this release cannot read lets it delete nothing. */
    static Pruning in(Bytes extension) {
        if (extension.length() == 0) {
            return NONE;
        }
        try {
            var in = new LayoutReader(extension.array());
            return new Pruning(in.each(in.u8(), LayoutReader::u8), in.i32());
        } catch (MalformedException _) {
            return NONE;
        }
    }

    /** Returns the setting as a charter has it. A ledger that does not prune has no bytes for it. */
    public Bytes asExtension() {
        if (!prunes()) {
            return Bytes.EMPTY;
        }
        var out = new LayoutWriter().u8(archivers.size());
        archivers.forEach(out::u8);
        return Bytes.wrap(out.i32(keepSeconds).toArray());
    }

    public boolean prunes() {
        return !archivers.isEmpty();
    }

    /** Whether this node must keep all the history of its layer. */
    public boolean keepsAll(NodeId node) {
        return !prunes() || (node.layer() == Layer.EXECUTION && archivers.contains(node.index()));
    }

    public long keepMillis() {
        return keepSeconds * 1000L;
    }

    /** Says why a ledger of that version, with those executors, cannot prune like this. */
    public Optional<String> misfit(int version, Committee execution) {
        if (!prunes()) {
            return Optional.empty();
        }
        if (version < ProtocolVersions.THIRD) {
            return Optional.of("pruning needs version 3 of the protocol");
        }
        if (archivers.size() <= execution.faults()) {
            return Optional.of("%d of the %d executors may lie, so there must be at least %d archivers"
                    .formatted(execution.faults(), execution.size(), execution.faults() + 1));
        }
        return archivers.stream()
                // An expelled archiver counts among those that may fail, and vouches for nothing.
                .filter(seat -> !execution.has(seat)
                        || (version < ProtocolVersions.FOURTH
                                && execution.seats().get(seat).isVacant()))
                .findFirst()
                .map(seat -> "no node has the seat of the archiver " + NodeId.execution(seat));
    }

    public String archiversInWords() {
        return archivers.stream().map(seat -> NodeId.execution(seat).toString()).collect(Collectors.joining(","));
    }

    public String inWords() {
        return prunes()
                ? "The archivers %s keep all history. Other nodes may prune what is %s old."
                        .formatted(
                                archiversInWords(),
                                keepSeconds > 86_400 && keepSeconds % 86_400 == 0
                                        ? keepSeconds / 86_400 + " days"
                                        : keepSeconds + " s")
                : "No node prunes history.";
    }
}

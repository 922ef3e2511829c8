package granary.execution.ledger.keys;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleFrontier;
import granary.protocol.keys.log.PackedUses;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.RecordKey;
import java.util.ArrayList;
import java.util.List;

/**
 * Entries that have been appended to a key log, with what is needed to store them and prove them later.
 *
 * @param before the log just before the first of the entries
 * @param head the log after the last of the entries
 * @param completed the subtrees over a {@link #GROUP} of entries or more, which these entries completed
 */
public record KeyLogGrowth(MerkleFrontier before, KeyLogHead head, PackedUses uses, List<Node> completed) {
    public static final int GROUP_LEVEL = 6;

    /** The roots of subtrees smaller than this are not kept, but computed from the entries when they are needed. */
    public static final int GROUP = 1 << GROUP_LEVEL;

    public record Node(MerkleFrontier.Subtree subtree, Hash root) {}

    public static KeyLogGrowth of(RecordKey.OfKeyLog log, MerkleFrontier before, PackedUses uses) {
        var completed = new ArrayList<Node>();
        MerkleFrontier after =
                uses.appendTo(before, GROUP_LEVEL, (subtree, root) -> completed.add(new Node(subtree, root)));
        return new KeyLogGrowth(before, new KeyLogHead(log, after), uses, List.copyOf(completed));
    }

    /** The index of the first of the entries. */
    public long first() {
        return before.size();
    }
}

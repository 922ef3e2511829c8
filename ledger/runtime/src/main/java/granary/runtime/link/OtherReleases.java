package granary.runtime.link;

import granary.protocol.genesis.NodeId;
import granary.runtime.monitor.Release;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The nodes that, when last reached, proved their keys and then did not speak this release's link. Any thread may use
 * it.
 */
public final class OtherReleases {
    /** What is said of such a peer. The handshake does not show which release it runs. */
    public static final String IN_WORDS = "another release, which cannot link with this one (" + Release.VERSION + ")";

    private final SortedSet<NodeId> nodes = new TreeSet<>();

    OtherReleases() {}

    public synchronized boolean contains(NodeId node) {
        return nodes.contains(node);
    }

    /** Returns a sentence for whoever got no answer, if there are any such nodes. */
    public synchronized Optional<String> explanation() {
        if (nodes.isEmpty()) {
            return Optional.empty();
        }
        String who = nodes.size() == 1 ? " runs " : " and " + (nodes.size() - 1) + " more run ";
        return Optional.of(nodes.first() + who + IN_WORDS + ". " + LinkFailure.OTHER_RELEASES.advice + ".");
    }

    synchronized void add(NodeId node) {
        nodes.add(node);
    }

    synchronized void remove(NodeId node) {
        nodes.remove(node);
    }
}

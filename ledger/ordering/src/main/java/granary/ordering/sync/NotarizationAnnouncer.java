package granary.ordering.sync;

import granary.ordering.chain.BlockTree;
import granary.ordering.view.DeadlineTimer;
import granary.ordering.view.ViewDeadline;
import granary.protocol.chain.Block;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage.Notarized;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Shows executors a notarized block that has missed its finalization, so that they fetch its batches meanwhile. Otherwise
 * a run of slow leaders could pile up blocks whose work all begins when the run ends.
 */
public final class NotarizationAnnouncer {
    private final Host host;
    private final DeadlineTimer timer;
    private final ViewDeadline deadline;
    private final BlockTree tree;

    /** Each executor hears from f + 1 orderers, of which one is honest. */
    private final List<NodeId> executors;

    private long view;
    private @Nullable VoteCertificate unannounced;
    private long dueMillis;

    public NotarizationAnnouncer(
            NodeIdentity identity, Host host, DeadlineTimer timer, ViewDeadline deadline, BlockTree tree) {
        this.host = host;
        this.timer = timer;
        this.deadline = deadline;
        this.tree = tree;
        Committee orderers = identity.epoch().ordering();
        int senders = orderers.faults() + 1;
        executors = identity.epoch().execution().nodes().stream()
                .filter(executor ->
                        Math.floorMod(identity.self().index() - executor.index() * senders, orderers.size()) < senders)
                .toList();
    }

    /** A block is late once it has a notarized child, its view is nullified, or the votes to finalize have had two message delays. */
    public void step() {
        tree.certificates().highestOpenNotarization().ifPresent(notarization -> {
            if (notarization.view() > view) {
                announce();
                view = notarization.view();
                unannounced = notarization;
                dueMillis = timer.nowMillis() + 2 * deadline.delayMillis();
            }
            if (unannounced != null && (tree.certificates().isNullified(view) || timer.hasCome(dueMillis))) {
                announce();
            }
        });
    }

    private void announce() {
        VoteCertificate notarization = unannounced;
        if (notarization == null || notarization.view() <= tree.certificates().finalizedView()) {
            return;
        }
        Block block =
                tree.pending().get(notarization.view(), notarization.vote().block());
        if (block != null) {
            unannounced = null;
            if (!block.isEmpty()) {
                List<NodeId> listening =
                        executors.stream().filter(host.network()::hasRoom).toList();
                host.network().sendToAll(listening, new Notarized(block, notarization));
            }
        }
    }
}

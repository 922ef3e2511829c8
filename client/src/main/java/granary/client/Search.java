package granary.client;

import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Host;
import granary.protocol.transaction.Transaction;
import java.util.List;

/**
 * Looks for a disperser that works, once one home after another has failed. It sends a single transaction to twice as
 * many each time, so that a run of faulty dispersers is not tried one by one with the whole backlog.
 */
final class Search {
    private final Host host;
    private final DisperserChoice dispersers;
    private final int maxWidth;
    private List<Standing> asked = List.of();

    /** Counts down from below zero, apart from the numbers of {@link Offers}. */
    private long request;

    private int moves;
    private long movedMillis = LedgerClock.NEVER;
    private boolean due;

    Search(Genesis genesis, Host host, DisperserChoice dispersers) {
        this.host = host;
        this.dispersers = dispersers;
        maxWidth = genesis.storage().faults() + 1;
    }

    /** Homes that were left since anybody last dispersed. When it is nobody's fault, moving on gets ever slower. */
    int fruitlessMoves() {
        return moves;
    }

    void moved(long nowMillis) {
        if (nowMillis != movedMillis) {
            movedMillis = nowMillis;
            due = ++moves > 1;
        }
    }

    void end() {
        moves = 0;
        due = false;
        asked = List.of();
    }

    /** Does nothing unless the client has just moved again. */
    void probeWith(Transaction transaction, long nowMillis) {
        if (due) {
            due = false;
            asked = dispersers
                    .best(nowMillis)
                    .limit(1L + Math.min(maxWidth, 1 << Math.min(moves, 8)))
                    .toList();
            List<NodeId> others =
                    asked.stream().skip(1).map(standing -> standing.node).toList();
            host.network().sendToAll(others, new ClientMessage.Submit(--request, List.of(transaction.bytes())));
        }
    }

    /** The first to disperse the probe becomes home: all that came before it are left. */
    void dispersed(NodeId sender, long answered, long nowMillis) {
        if (answered == request && asked.stream().anyMatch(standing -> standing.node.equals(sender))) {
            asked.stream()
                    .takeWhile(standing -> !standing.node.equals(sender))
                    .forEach(standing -> standing.strike(nowMillis));
            end();
        }
    }
}

package granary.ordering.consensus;

import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Monitor;

/** Tells the operator how many of each leader's last turns have failed. No rule depends on it. */
final class TurnHistory {
    /** So many of each leader's last turns count in its share of failed ones. */
    private static final int KEPT_TURNS = 10;

    private final Monitor monitor;

    /** One bit for each turn, with the latest lowest. */
    private final int[] failures;

    /** A seat may have changed hands, so each epoch begins afresh. */
    TurnHistory(Committee orderers, Monitor monitor) {
        this.monitor = monitor;
        failures = new int[orderers.size()];
        orderers.nodes().forEach(leader -> onTurn(leader, false));
    }

    void onTurn(NodeId leader, boolean failed) {
        int seat = leader.index();
        failures[seat] = ((failures[seat] << 1) | (failed ? 1 : 0)) & ((1 << KEPT_TURNS) - 1);
        monitor.gauge("failed_turns_percent." + leader, 100L * Integer.bitCount(failures[seat]) / KEPT_TURNS);
    }
}

package granary.protocol.follow;

import granary.protocol.chain.BlockHeader;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.Message;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.verify.Verifier;
import java.util.function.Consumer;

/**
 * A client that waits until ledger time is more than a given span past every block that was final when it started. No
 * clock has a part in this, and no Byzantine orderer can shorten it, so the wait lasts for as long as finality stalls.
 */
public final class LedgerTimeWait implements Machine {
    /** How often {@code status --confirm} asks the next orderer for the tip. */
    private static final long POLL_MILLIS = 250;

    private final Host host;
    private final Committee orderers;
    private final ChainTipQuery tipQuery;
    private final long spanMillis;
    private final Consumer<BlockHeader> done;
    private long endMillis = Long.MAX_VALUE;
    private int next;

    /** @param done takes a final block from after the span */
    public LedgerTimeWait(Verifier verifier, Host host, long spanMillis, Consumer<BlockHeader> done) {
        this.host = host;
        this.spanMillis = spanMillis;
        this.done = done;
        orderers = verifier.epoch().ordering();
        tipQuery = new ChainTipQuery(verifier, host, verifier.epoch().ordering(), () -> {});
    }

    @Override
    public void start() {
        tipQuery.askUntilQuorumAnswers();
        host.clock().after(POLL_MILLIS, this::poll);
    }

    @Override
    public void receive(Peer sender, Message message) {
        if (sender instanceof NodeId node && node.layer() == Layer.ORDERING && message instanceof Tip tip) {
            tipQuery.receive(node, tip);
        } else {
            host.network().unwanted(sender);
        }
    }

    private void poll() {
        BlockHeader tip = tipQuery.tip();
        if (tipQuery.coversStartAt(tip.view())) {
            endMillis = Math.min(endMillis, tip.timeMillis() + spanMillis);
        }
        if (tip.timeMillis() > endMillis) {
            done.accept(tip);
        } else {
            next = (next + 1) % orderers.size();
            tipQuery.ask(orderers.node(next));
            host.clock().after(POLL_MILLIS, this::poll);
        }
    }
}

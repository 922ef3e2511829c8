package granary.testbed.byzantine.ordering;

import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.OperatorMessage;
import granary.testbed.byzantine.support.AdversaryContext;
import granary.testbed.byzantine.support.ByzantineBehaviour;
import java.util.List;

/** Keeps its links up, and says nothing to orderers or followers. */
public final class SilentOrderer extends ByzantineBehaviour {
    public SilentOrderer(AdversaryContext context) {
        super(context);
    }

    @Override
    public void onOutgoing(List<Peer> to, Message message) {
        if (message instanceof OperatorMessage) {
            context.send(to, message);
        } else {
            context.told();
        }
    }
}

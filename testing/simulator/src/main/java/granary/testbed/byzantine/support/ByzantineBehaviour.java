package granary.testbed.byzantine.support;

import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import java.util.List;

/**
 * The base class of a behaviour that tells one lie by intercepting messages. A message that it does not pass on is
 * lost.
 */
public abstract class ByzantineBehaviour {
    public final AdversaryContext context;

    public ByzantineBehaviour(AdversaryContext context) {
        this.context = context;
    }

    /** A message for the honest machine. */
    public void onIncoming(Peer sender, Message message) {
        context.deliver(sender, message);
    }

    /** A message from the honest machine. */
    public void onOutgoing(List<Peer> to, Message message) {
        context.send(to, message);
    }

    /** Every {@link granary.testbed.byzantine.ByzantineInterceptor#TICK_MILLIS}, for lies that wait for no message. */
    public void tick() {}

    /** The lie has been switched off. */
    public void onEnd() {}

    /** What becomes of a message from the honest machine once the lie is switched off. */
    public Message inHindsight(Message message) {
        return message;
    }
}

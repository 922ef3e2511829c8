package granary.testbed.byzantine.storage;

import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.testbed.byzantine.support.AdversaryContext;
import granary.testbed.byzantine.support.ByzantineBehaviour;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Keeps all its acknowledgements back, and sends them at the moment when the {@link HoardingDisperser}s release. */
public final class HoardingHolder extends ByzantineBehaviour {
    /** In the order of their signing, each once, however often the honest node sends it again. */
    private final Map<Signature, Acknowledged> kept = new LinkedHashMap<>();

    private long releaseMillis;

    public HoardingHolder(AdversaryContext context) {
        super(context);
    }

    @Override
    public void onOutgoing(List<Peer> to, Message message) {
        if (message instanceof Acknowledged acknowledged) {
            context.told();
            kept.put(acknowledged.acknowledgement().signature(), acknowledged);
        } else {
            context.send(to, message);
        }
    }

    @Override
    public void tick() {
        if (context.wallMillis() >= releaseMillis) {
            releaseMillis = HoardingDisperser.nextReleaseMillis(context);
            onEnd();
        }
    }

    @Override
    public void onEnd() {
        List<Acknowledged> released = List.copyOf(kept.values());
        kept.clear();
        released.forEach(
                acknowledged -> context.send(context.genesis().ordering().nodes(), acknowledged));
    }
}

package granary.testbed.byzantine.execution;

import granary.protocol.genesis.Peer;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ClientMessage.Absent;
import granary.protocol.message.ClientMessage.BlockResults;
import granary.protocol.message.ClientMessage.Found;
import granary.protocol.message.ClientMessage.Lookup;
import granary.protocol.message.ClientMessage.Outcomes;
import granary.protocol.message.ClientMessage.Read;
import granary.protocol.message.Message;
import granary.protocol.register.LeafRange;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Seal;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.support.AdversaryContext;
import granary.testbed.byzantine.support.BoundedCache;
import granary.testbed.byzantine.support.ByzantineBehaviour;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Forges nothing, but gives clients only stale data. It answers a read with a state that was once validly sealed, and
 * sends every new seal to the clients that watch, so that it seems to be working. It hides results, or shows only the
 * first of them, or sends them as late as it can without losing the client.
 */
public final class StaleExecutor extends ByzantineBehaviour {
    /** Clients refuse a much older seal out of hand, whatever they have seen saved. */
    private static final long MAX_AGE_MILLIS = 20_000;

    private static final long TURN_MILLIS = 4000;

    /** Only small answers are worth keeping. */
    private static final int MAX_KEPT_LEAVES = 64;

    private record Asked(Peer client, long request) {}

    private final BoundedCache<LeafRange, Found> answers = new BoundedCache<>(16_384);
    private final BoundedCache<Asked, RecordKey> asked = new BoundedCache<>(4096);
    private final BoundedCache<RecordKey, Found> found = new BoundedCache<>(16_384);

    public StaleExecutor(AdversaryContext context) {
        super(context);
    }

    @Override
    public void onIncoming(Peer sender, Message message) {
        ClientMessage.Reply old = oldAnswerTo(message);
        if (old != null && context.host().clock().wallMillis() - old.seal().timeMillis() < MAX_AGE_MILLIS) {
            context.told();
            context.send(sender, old);
            return;
        }
        if (message instanceof Lookup lookup) {
            asked.put(new Asked(sender, lookup.request()), lookup.key());
        }
        context.deliver(sender, message);
    }

    /** It has no old answer to a question that is new to it. The true one keeps the client coming back. */
    @Override
    public void onOutgoing(List<Peer> to, Message message) {
        switch (message) {
            case Found answer
            when answer.records().leaves().size() <= MAX_KEPT_LEAVES -> {
                answers.put(answer.records().range(), answer);
                RecordKey key = asked.get(new Asked(to.getFirst(), answer.request()));
                if (key != null) {
                    found.put(key, answer);
                }
                context.send(to, answer);
            }
            case Outcomes(Seal seal, var blocks)
            when !blocks.isEmpty() -> {
                context.told();
                tell(to, seal, blocks);
            }
            case Absent _ -> context.told();
            default -> context.send(to, message);
        }
    }

    private void tell(List<Peer> to, Seal seal, List<BlockResults> blocks) {
        BlockResults first = blocks.getFirst();
        switch (context.variant(context.wallMillis() / TURN_MILLIS, Lie.STALE_READ.variants())) {
            case PART ->
                context.send(
                        to,
                        new Outcomes(
                                seal,
                                List.of(new BlockResults(
                                        first.block(), first.results().subList(0, 1)))));
            case DAWDLE ->
                context.sendAfter(
                        context.share(context.genesis().timing().receiptDeadlineMillis()),
                        to,
                        new Outcomes(seal, blocks));
            default -> context.send(to, new Outcomes(seal, List.of()));
        }
    }

    private ClientMessage.@Nullable Reply oldAnswerTo(Message message) {
        if (message instanceof Read read) {
            Found old = answers.get(read.range());
            return old == null ? null : new Found(read.request(), old.seal(), old.records());
        }
        if (message instanceof Lookup lookup) {
            Found old = found.get(lookup.key());
            return old == null ? null : new Found(lookup.request(), old.seal(), old.records());
        }
        return null;
    }
}

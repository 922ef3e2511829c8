package granary.testbed.byzantine.execution;

import granary.protocol.genesis.Peer;
import granary.protocol.list.ListAnswer;
import granary.protocol.list.ListQuery;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.Message;
import granary.protocol.statement.EntryChainPage;
import granary.protocol.statement.FeedPage;
import granary.testbed.byzantine.support.AdversaryContext;
import granary.testbed.byzantine.support.BoundedCache;
import granary.testbed.byzantine.support.ByzantineBehaviour;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** Falsifies every page of a feed, a statement, a list or a key log that has an entry, in each way by turns. All liars sign the same false keys for one query of a list. */
public final class FalseIndexer extends ByzantineBehaviour {
    private static final List<PageFalsification> WAYS = List.of(PageFalsification.values());

    private record Asked(Peer client, long request) {}

    private final BoundedCache<Asked, Optional<ListQuery>> queries = new BoundedCache<>(256);
    private int turn;

    public FalseIndexer(AdversaryContext context) {
        super(context);
        turn = context.random().nextInt(WAYS.size());
    }

    @Override
    public void onIncoming(Peer sender, Message message) {
        if (message instanceof ClientMessage.ListRequest request) {
            var _ = queries.obtain(new Asked(sender, request.request()), () -> Optional.of(request.query()));
        }
        context.deliver(sender, message);
    }

    @Override
    public void onOutgoing(List<Peer> to, Message message) {
        Message shown = switch (message) {
            case ClientMessage.Feed(long request, FeedPage page) ->
                new ClientMessage.Feed(request, nextWay().in(page, context.random()));
            case ClientMessage.Chain(long request, EntryChainPage page) ->
                new ClientMessage.Chain(request, nextWay().in(page, context.random()));
            case ClientMessage.KeyUses(long request, var head, var page) ->
                new ClientMessage.KeyUses(request, head, nextWay().in(page, context.random()));
            case ClientMessage.Span(long request, var span) ->
                new ClientMessage.Span(request, nextWay().in(span, context.random()));
            case ClientMessage.Leaves(long request, var seal, var leaves) ->
                new ClientMessage.Leaves(request, seal, nextWay().in(leaves, context.random()));
            case ClientMessage.Listed truth ->
                queries.obtain(new Asked(to.getFirst(), truth.request()), Optional::empty)
                        .map(query -> falsified(query, truth))
                        .orElse(truth);
            default -> message;
        };
        if (message instanceof ClientMessage.IndexReply && !shown.equals(message)) {
            context.told();
        }
        context.send(to, shown);
    }

    /** This lie is only outvoted and never caught, since an honest executor at another height may differ too. */
    private ClientMessage.Listed falsified(ListQuery query, ClientMessage.Listed truth) {
        var shared = new SplittableRandom(truth.request());
        ListAnswer answer = WAYS.get(shared.nextInt(WAYS.size())).in(truth.answer(), shared);
        return new ClientMessage.Listed(
                truth.request(),
                shared.nextBoolean() ? 0 : Long.MAX_VALUE,
                answer,
                context.identity().sign(query.claim(answer)));
    }

    private PageFalsification nextWay() {
        turn = (turn + 1) % WAYS.size();
        return WAYS.get(turn);
    }
}

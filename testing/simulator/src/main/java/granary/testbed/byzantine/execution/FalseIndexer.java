package granary.testbed.byzantine.execution;

import granary.protocol.genesis.Peer;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.Message;
import granary.protocol.statement.EntryChainPage;
import granary.protocol.statement.FeedPage;
import granary.testbed.byzantine.support.AdversaryContext;
import granary.testbed.byzantine.support.ByzantineBehaviour;
import java.util.List;

/** Falsifies every page of a feed, a statement or a key log that has an entry, in each way by turns. */
public final class FalseIndexer extends ByzantineBehaviour {
    private static final List<PageFalsification> WAYS = List.of(PageFalsification.values());

    private int turn;

    public FalseIndexer(AdversaryContext context) {
        super(context);
        turn = context.random().nextInt(WAYS.size());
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
            default -> message;
        };
        if (message instanceof ClientMessage.IndexReply && !shown.equals(message)) {
            context.told();
        }
        context.send(to, shown);
    }

    private PageFalsification nextWay() {
        turn = (turn + 1) % WAYS.size();
        return WAYS.get(turn);
    }
}

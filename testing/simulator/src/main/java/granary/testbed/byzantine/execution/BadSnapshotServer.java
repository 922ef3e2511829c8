package granary.testbed.byzantine.execution;

import granary.protocol.codec.Bytes;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage.Chunk;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.protocol.message.Message;
import granary.testbed.byzantine.support.AdversaryContext;
import granary.testbed.byzantine.support.BoundedCache;
import granary.testbed.byzantine.support.ByzantineBehaviour;
import granary.testbed.byzantine.support.Forgery;
import java.util.Arrays;
import java.util.List;

/**
 * Gives a state sync client no chunk that it can use: one bit is wrong, the end is cut off, or the answer begins and
 * never ends. For the register it also gives valid proofs of the wrong thing: a page from another place or height.
 */
public final class BadSnapshotServer extends ByzantineBehaviour {
    private record Asked(Peer requester, long request) {}

    private final BoundedCache<Asked, Boolean> misdirected = new BoundedCache<>(256);

    public BadSnapshotServer(AdversaryContext context) {
        super(context);
    }

    @Override
    public void onIncoming(Peer sender, Message message) {
        if (message instanceof ChunkRequest(long request, ChunkQuery.Page(long height, int index))
                && context.random().nextBoolean()) {
            context.told();
            misdirected.put(new Asked(sender, request), true);
            context.deliver(
                    sender,
                    new ChunkRequest(
                            request,
                            context.random().nextBoolean()
                                    ? new ChunkQuery.Page(height, index ^ 1)
                                    : new ChunkQuery.Page(height / 2, index)));
        } else {
            context.deliver(sender, message);
        }
    }

    @Override
    public void onOutgoing(List<Peer> to, Message message) {
        if (message instanceof Chunk chunk
                && chunk.parts() > 0
                && chunk.part() == chunk.parts() - 1
                && !misdirected.has(new Asked(to.getFirst(), chunk.request()))) {
            context.told();
            context.send(to, spoilt(chunk));
        } else {
            context.send(to, message);
        }
    }

    private Chunk spoilt(Chunk last) {
        byte[] bytes = last.bytes().array();
        return switch (context.random().nextInt(4)) {
            case 0 -> new Chunk(last.request(), 0, Chunk.MAX_PARTS, last.bytes());
            case 1 ->
                new Chunk(
                        last.request(), last.part(), last.parts(), Bytes.wrap(Arrays.copyOf(bytes, bytes.length / 2)));
            default ->
                new Chunk(last.request(), last.part(), last.parts(), Forgery.altered(last.bytes(), context.random()));
        };
    }
}

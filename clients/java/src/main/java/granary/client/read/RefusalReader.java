package granary.client.read;

import granary.client.peer.Backoff;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage.Refusals;
import granary.protocol.message.ClientMessage.RefusalsRequest;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.state.RefusalPage;
import granary.protocol.state.RefusalQuery;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Reads pages of refusals. A path could prove that a refusal happened, but not that none was left out. So every executor
 * is asked, and a page is believed once as many have sent it as must sign a seal, since one of those is honest.
 */
public final class RefusalReader {
    /** The first wait before an executor is asked again for a page of refusals. */
    private static final long REPEAT_MILLIS = 500;

    private static final class Call {
        private final RefusalsRequest request;
        private final Consumer<Optional<RefusalPage>> answer;
        private final Map<NodeId, RefusalPage> pages = new TreeMap<>();
        private Clock.Timer deadline = Clock.Timer.NONE;
        private Clock.Timer repeat = Clock.Timer.NONE;

        Call(RefusalsRequest request, Consumer<Optional<RefusalPage>> answer) {
            this.request = request;
            this.answer = answer;
        }
    }

    private final Committee executors;
    private final Host host;
    private final Map<Long, Call> open = new TreeMap<>();

    /** By executor, the requests that it has not answered. A late answer to one of those is not held against it. */
    private final long[] owed;

    private long requests;

    public RefusalReader(Epoch epoch, Host host) {
        executors = epoch.execution();
        requests = RequestNumbers.firstIn(epoch);
        this.host = host;
        owed = new long[executors.size()];
    }

    /** The answer is empty if too few executors agreed in time. */
    public void page(RefusalQuery query, long timeoutMillis, Consumer<Optional<RefusalPage>> answer) {
        var call = new Call(new RefusalsRequest(requests++, query), answer);
        open.put(call.request.request(), call);
        call.deadline = host.clock().after(timeoutMillis, () -> end(call, Optional.empty()));
        ask(call, 0);
    }

    public void reply(NodeId executor, Refusals reply) {
        if (owed[executor.index()] == 0) {
            host.network().unwanted(executor);
            return;
        }
        owed[executor.index()]--;
        Call call = open.get(reply.request());
        if (call != null
                && call.pages.putIfAbsent(executor, reply.page()) == null
                && Collections.frequency(call.pages.values(), reply.page()) >= executors.quorum()) {
            end(call, Optional.of(reply.page()));
        }
    }

    public void connected(NodeId executor) {
        open.values().forEach(call -> send(executor, call));
    }

    private void send(NodeId executor, Call call) {
        if (!call.pages.containsKey(executor) && host.network().isConnected(executor)) {
            owed[executor.index()]++;
            host.network().send(executor, call.request);
        }
    }

    private void ask(Call call, int tries) {
        executors.nodes().forEach(executor -> send(executor, call));
        call.repeat = host.clock().after(Backoff.millisAfter(REPEAT_MILLIS, tries), () -> ask(call, tries + 1));
    }

    private void end(Call call, Optional<RefusalPage> page) {
        open.remove(call.request.request());
        call.deadline.cancel();
        call.repeat.cancel();
        call.answer.accept(page);
    }
}

package granary.gateway.watch;

import granary.protocol.crypto.Signer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.membership.Directory;
import granary.protocol.message.Message;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import granary.runtime.HostedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Asks one node after another for parts of history, which it does not verify. It is thread-safe. */
final class BlockSource implements PacedRequests.Sender {
    private final RoundRobin nodes;
    private final HostedClient<RequestMachine> requester;

    private record PendingRequest(
            NodeId node, Message request, Predicate<Message> isAnswer, CompletableFuture<Message> answer) {}

    BlockSource(
            ClientRuntime runtime, Directory directory, Signer clientKey, Predicate<NodeId> dialed, RoundRobin nodes) {
        this.nodes = nodes;
        requester = runtime.host(DirectorySource.of(directory), clientKey, dialed, RequestMachine::new);
    }

    @Override
    public void sendToNext(Message request, Predicate<Message> isAnswer, CompletableFuture<Message> answer) {
        among(nodes).sendToNext(request, isAnswer, answer);
    }

    /** Returns a sender that uses the same links, and has turns of its own. */
    PacedRequests.Sender among(RoundRobin turns) {
        return (request, isAnswer, answer) -> requester.post(machine -> machine.ask(
                new PendingRequest(turns.next(machine.host.network()::isConnected), request, isAnswer, answer)));
    }

    void close() {
        requester.close();
    }

    private static final class RequestMachine implements Machine {
        private final Host host;
        private final List<PendingRequest> open = new ArrayList<>();

        RequestMachine(Host host) {
            this.host = host;
        }

        @Override
        public void start() {}

        void ask(PendingRequest pending) {
            open.removeIf(earlier -> earlier.answer.isDone()
                    || (earlier.node.equals(pending.node) && earlier.request.equals(pending.request)));
            open.add(pending);
            send(pending);
        }

        @Override
        public void connected(Peer peer) {
            open.stream().filter(pending -> pending.node.equals(peer)).forEach(this::send);
        }

        @Override
        public void receive(Peer sender, Message message) {
            open.stream()
                    .filter(pending ->
                            pending.node.equals(sender) && !pending.answer.isDone() && pending.isAnswer.test(message))
                    .forEach(pending -> pending.answer.complete(message));
        }

        private void send(PendingRequest pending) {
            host.network().send(pending.node, pending.request);
        }
    }
}

package granary.gateway.watch;

import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.membership.Directory;
import granary.protocol.message.ChainMessage;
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

/** Asks one orderer after another for parts of the finalized chain, which it does not verify. It is thread-safe. */
final class BlockSource implements PacedRequests.Sender {
    private final RoundRobin orderers;
    private final HostedClient<RequestMachine> requester;

    private record PendingRequest(
            NodeId orderer, ChainMessage request, Predicate<Message> isAnswer, CompletableFuture<Message> answer) {}

    BlockSource(ClientRuntime runtime, Directory directory, Signer clientKey, RoundRobin orderers) {
        this.orderers = orderers;
        requester = runtime.host(
                DirectorySource.of(directory), clientKey, node -> node.layer() == Layer.ORDERING, RequestMachine::new);
    }

    @Override
    public void sendToNext(ChainMessage request, Predicate<Message> isAnswer, CompletableFuture<Message> answer) {
        var pending = new PendingRequest(orderers.next(), request, isAnswer, answer);
        requester.post(machine -> machine.ask(pending));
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
                    || (earlier.orderer.equals(pending.orderer) && earlier.request.equals(pending.request)));
            open.add(pending);
            send(pending);
        }

        @Override
        public void connected(Peer peer) {
            open.stream().filter(pending -> pending.orderer.equals(peer)).forEach(this::send);
        }

        @Override
        public void receive(Peer sender, Message message) {
            open.stream()
                    .filter(pending -> pending.orderer.equals(sender) && pending.isAnswer.test(message))
                    .forEach(pending -> pending.answer.complete(message));
        }

        private void send(PendingRequest pending) {
            host.network().send(pending.orderer, pending.request);
        }
    }
}

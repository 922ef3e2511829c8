package granary.testbed.bounds;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.OperatorMessage.StatusRequest;
import granary.protocol.port.Machine;
import granary.protocol.wire.Wire;
import granary.runtime.ClientHooks;
import granary.runtime.ClientRuntime;
import granary.runtime.HostedClient;
import granary.runtime.link.ConnectionHook;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Hostile members open the rest of their connections to one node, fill them with requests, and hang up together. */
final class HangUps implements ClientHooks {
    private static final int CONNECTIONS_EACH = 48;
    private static final int BURST_BYTES = 600_000;
    private static final long PHASE_NANOS = TimeUnit.SECONDS.toNanos(8);

    private final Queue<Channel> channels = new ConcurrentLinkedQueue<>();

    private HangUps() {}

    /** Attacks once, and returns when the connections are closed. */
    static void attack(ClientRuntime runtime, Genesis genesis, List<Signer> members, NodeId victim) {
        var hooks = new HangUps();
        var clients = new ArrayList<HostedClient<?>>();
        for (Signer member : members) {
            for (int connection = 0; connection < CONNECTIONS_EACH; connection++) {
                clients.add(runtime.with(hooks).host(genesis, member, victim::equals, _ -> new Deaf()));
            }
        }
        LockSupport.parkNanos(PHASE_NANOS);
        byte[] burst = burst();
        List<Channel> open = hooks.channels.stream().filter(Channel::isActive).toList();
        open.forEach(channel -> channel.writeAndFlush(Unpooled.wrappedBuffer(burst))
                .addListener(_ -> {
                    var _ = ((DuplexChannel) channel).shutdownOutput();
                }));
        LockSupport.parkNanos(PHASE_NANOS);
        clients.forEach(HostedClient::close);
        System.err.println(open.size() + " connections hung up on " + victim);
    }

    @Override
    public ConnectionHook connections() {
        return channels::add;
    }

    private static byte[] burst() {
        byte[] request = Wire.encode(new StatusRequest(1));
        var frames = new LayoutWriter();
        for (int bytes = 0; bytes < BURST_BYTES; bytes += Integer.BYTES + request.length) {
            frames.sized(request);
        }
        return frames.toArray();
    }

    private static final class Deaf implements Machine {
        @Override
        public void start() {}

        @Override
        public void receive(Peer sender, Message message) {}
    }
}

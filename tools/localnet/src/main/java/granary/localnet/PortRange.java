package granary.localnet;

import granary.protocol.membership.Address;
import granary.protocol.membership.Directory;
import granary.runtime.SetupException;
import granary.runtime.metrics.OperatorHttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds and reserves loopback ports for one network, in blocks of 16. No node listens on the first port of a block. A
 * command that works with the network binds that port as a guard, which keeps new networks away even while the nodes
 * are not running. The same guard covers the nodes' metrics ports, which lie at a fixed offset above.
 */
public final class PortRange implements AutoCloseable {
    static final String HOST = "127.0.0.1";

    private static final int LOWEST = 4096;
    private static final int LIMIT = LOWEST + OperatorHttpServer.USUAL_OFFSET;
    private static final int BLOCK = 16;
    private static final int ATTEMPTS = 200;

    private final List<Integer> ports;
    private final List<ServerSocket> guards = new ArrayList<>();

    private PortRange(List<Integer> ports) {
        this.ports = ports;
    }

    public static PortRange findFree(int nodes) {
        int blocks = Math.ceilDiv(nodes, BLOCK - 1);
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            int first = BLOCK * ThreadLocalRandom.current().nextInt(LOWEST / BLOCK, LIMIT / BLOCK - blocks + 1);
            var range = new PortRange(IntStream.range(first, LIMIT)
                    .filter(port -> port % BLOCK != 0)
                    .limit(nodes)
                    .boxed()
                    .toList());
            if (range.guard()
                    && range.ports.stream()
                            .allMatch(port -> isFree(port) && isFree(port + OperatorHttpServer.USUAL_OFFSET))) {
                return range;
            }
            range.close();
        }
        throw new SetupException("found no " + nodes + " free ports in a row on " + HOST + " below " + LIMIT);
    }

    /** Takes ports without checking them, for other machines, where nothing can be known to be free. */
    public static PortRange from(int first, int nodes) {
        return new PortRange(IntStream.iterate(first, port -> port + 1)
                .filter(port -> port % BLOCK != 0)
                .limit(nodes)
                .boxed()
                .toList());
    }

    /** If the blocks are guarded already, it is most likely by another command on the same network. */
    static PortRange of(Directory directory) {
        var range = new PortRange(directory.epoch().terms().seated().stream()
                .flatMap(node -> directory.addressOf(directory.epoch().keyOf(node)).stream())
                .map(Address::port)
                .toList());
        range.guard();
        return range;
    }

    /** Reserves a port that was found earlier, unless something has taken it since. */
    static Optional<PortRange> again(int port) {
        var range = new PortRange(List.of(port));
        if (range.guard() && isFree(port)) {
            return Optional.of(range);
        }
        range.close();
        return Optional.empty();
    }

    public int port(int number) {
        return ports.get(number);
    }

    @Override
    public void close() {
        guards.forEach(PortRange::release);
        guards.clear();
    }

    boolean areFree() {
        return ports.stream().allMatch(PortRange::isFree);
    }

    private boolean guard() {
        firstsOfBlocks().forEach(port -> listen(port).ifPresent(guards::add));
        return guards.size() == firstsOfBlocks().size();
    }

    private List<Integer> firstsOfBlocks() {
        return ports.stream().map(port -> port - port % BLOCK).distinct().toList();
    }

    private static boolean isFree(int port) {
        Optional<ServerSocket> socket = listen(port);
        socket.ifPresent(PortRange::release);
        return socket.isPresent();
    }

    private static Optional<ServerSocket> listen(int port) {
        try {
            return Optional.of(new ServerSocket(port, 1, InetAddress.ofLiteral(HOST)));
        } catch (IOException inUse) {
            return Optional.empty();
        }
    }

    private static void release(ServerSocket socket) {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

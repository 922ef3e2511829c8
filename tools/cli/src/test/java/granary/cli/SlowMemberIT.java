package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.localnet.LocalNetwork;
import granary.protocol.genesis.NodeId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One member's three nodes run for an eighth of the time. */
@Timeout(300)
class SlowMemberIT {
    private static final List<NodeId> STUTTERING = List.of(NodeId.ordering(1), NodeId.storage(1), NodeId.execution(1));

    @Test
    void statusNamesItsNodes(@TempDir Path dir) throws InterruptedException {
        var granary = new Terminal(dir);
        granary.offline("up --accounts 100").done();
        try (LocalNetwork network = LocalNetwork.open(dir)) {
            var done = new AtomicBoolean();
            Thread stutter = Thread.startVirtualThread(() -> stutter(network, done));
            var owners = new HashMap<String, Integer>();
            try {
                while (!STUTTERING.stream().map(NodeId::toString).allMatch(owners::containsKey)) {
                    granary.offline("status")
                            .done()
                            .get("slow")
                            .forEach(slow -> owners.put(
                                    slow.get("node").asString(),
                                    slow.get("member").asInt()));
                }
            } finally {
                done.set(true);
                stutter.join();
            }

            STUTTERING.forEach(node -> assertThat(owners)
                    .containsEntry(node.toString(), network.genesis().seat(node).member()));
        } finally {
            granary.offline("down").done();
        }
    }

    private static void stutter(LocalNetwork network, AtomicBoolean done) {
        while (!done.get()) {
            network.pause(STUTTERING);
            LockSupport.parkNanos(Duration.ofMillis(350).toNanos());
            network.resume(STUTTERING);
            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
        }
    }
}

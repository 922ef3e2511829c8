package granary.testbed.demo;

import granary.localnet.LocalNetwork;
import granary.localnet.NodeProgram;
import granary.protocol.genesis.NodeId;
import granary.testbed.byzantine.plan.AdversaryPlan;
import granary.testbed.byzantine.plan.AdversaryPlanFile;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** One executor, made to sign false roots until this is closed. A production node cannot, so it is swapped for one that can. */
final class FalseRootExecutor implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(150);
    private static final Duration POLL = Duration.ofMillis(250);
    private static final String BLAME = "blamed.false-root";

    private final LocalNetwork network;
    private final NodeId liar;
    private final AdversaryPlanFile adversaryPlan;
    private final Thread onInterrupt;
    private final long blamedBefore;

    FalseRootExecutor(LocalNetwork network, NodeId liar) {
        this.network = network;
        this.liar = liar;
        adversaryPlan = new AdversaryPlanFile(network.dataDir(liar));
        blamedBefore = blamed();
        onInterrupt = new Thread(this::restore);
        Runtime.getRuntime().addShutdownHook(onInterrupt);
    }

    void begin() {
        restartAs(NodeProgram.TESTBED);
        awaitReady();
        adversaryPlan.write(AdversaryPlan.NONE.with(liar, List.of("lie:false-root")));
    }

    /** Evidence may be left from an earlier telling, so it takes the other executors' count of lies to show a new catch. */
    boolean awaitCaught() throws InterruptedException {
        Instant deadline = Instant.now().plus(TIMEOUT);
        while (blamed() <= blamedBefore) {
            if (Instant.now().isAfter(deadline)) {
                return false;
            }
            Thread.sleep(POLL);
        }
        return true;
    }

    @Override
    public void close() {
        restore();
        Runtime.getRuntime().removeShutdownHook(onInterrupt);
        awaitReady();
    }

    private void restore() {
        adversaryPlan.write(AdversaryPlan.NONE);
        restartAs(network.nodeProgram());
    }

    private void restartAs(NodeProgram nodeProgram) {
        if (network.nodeProgram() != NodeProgram.TESTBED) {
            network.stop(List.of(liar));
        }
        network.start(List.of(liar), nodeProgram);
    }

    private void awaitReady() {
        if (!network.awaitReady(List.of(liar), TIMEOUT).isEmpty()) {
            throw new DemoFailedException(liar + " is not ready. Its log is " + network.logFile(liar), true);
        }
    }

    private long blamed() {
        List<NodeId> others = network.genesis().execution().nodes().stream()
                .filter(node -> !node.equals(liar))
                .toList();
        return network.status(others, TIMEOUT).stream()
                .mapToLong(report -> report.metrics().getOrDefault(BLAME, 0L))
                .sum();
    }
}

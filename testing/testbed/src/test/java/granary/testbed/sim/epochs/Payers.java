package granary.testbed.sim.epochs;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;

/** Sends a transfer every few milliseconds, from each member in turn, and times every one from its sending to its receipt. */
final class Payers {
    private final Simulation ledger;
    private final SimWorld world;
    private final long gapMillis;
    private int sent;
    private int saved;
    private long longestWaitMillis;
    private boolean stopped;

    Payers(Simulation ledger, long gapMillis) {
        this.ledger = ledger;
        this.gapMillis = gapMillis;
        world = ledger.world();
        world.after(0, this::pay);
    }

    /** Stops, waits until every transfer has settled, and returns the longest wait. */
    long finish() {
        stopped = true;
        world.pollUntil(() -> (sent - saved) + " receipts", () -> saved == sent);
        return longestWaitMillis;
    }

    private void pay() {
        if (stopped) {
            return;
        }
        long sentMillis = world.elapsedMillis();
        int from = sent++ % TestGenesis.ACCOUNTS;
        ledger.clientOf(from)
                .submit(ledger.transfer(from, sent % TestGenesis.ACCOUNTS, 1), Simulation.TIMEOUT_MILLIS, answer -> {
                    assertThat(answer).isInstanceOf(Answer.Settled.class);
                    saved++;
                    longestWaitMillis = Math.max(longestWaitMillis, world.elapsedMillis() - sentMillis);
                });
        world.after(gapMillis, this::pay);
    }
}

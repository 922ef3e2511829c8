package granary.testbed.scenario.audit;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.Ledger;
import granary.member.audit.AuditReplay;
import granary.member.audit.AuditReplay.Replayed;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.StorageMessage.PiecesAnswer;
import granary.protocol.state.Seal;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An audit runs at a member's office. Its link carries one answer at a time, each for as long as a large one would take. */
class ReplayOnASlowLinkTest {
    private static final int BATCHES = 100;

    private final Simulation ledger = Simulation.of(3, new NetworkSize(13, 12, 4));
    private final SimWorld world = ledger.world();
    private final List<Replayed> replayed = new ArrayList<>();

    /** One copy of each piece takes 20 s in the first case, and one of each segment at most 6 s in the second. */
    @ParameterizedTest
    @CsvSource({"0, 50, 40000", "2000, 1, 12000"})
    void copiesDoNotFillTheLink(long segmentMillis, long pieceMillis, long limitMillis) {
        for (int i = 1; i < BATCHES; i++) {
            ledger.save(ledger.transfer(0, 1, 1));
        }
        Seal seal = ledger.save(ledger.transfer(0, 1, 1)).receipt().seal();
        TestGenesis keys = world.keys();
        SimClient<AuditReplay> auditor = world.startClient(0, host -> {
            var replay = new AuditReplay(
                    keys.verifier(), host, Ledger.open(keys.genesis(), keys.accounts(), 1), replayed::add);
            replay.runTo(seal.height());
            return replay;
        });
        var freeMillis = new AtomicLong();
        world.links().delay(envelope -> {
            long takesMillis = envelope.message() instanceof Blocks(var segment)
                            && segment.blocks().size() >= 10
                    ? segmentMillis
                    : envelope.carries(PiecesAnswer.class) ? pieceMillis : 0;
            if (!envelope.to().equals(auditor) || takesMillis == 0) {
                return 0;
            }
            long nowMillis = world.elapsedMillis();
            return freeMillis.updateAndGet(free -> Math.max(free, nowMillis) + takesMillis) - nowMillis;
        });
        long startMillis = world.elapsedMillis();
        world.allowWaitsOf(400_000);
        var longestQuietMillis = new AtomicLong();
        world.runUntil(() -> {
            longestQuietMillis.accumulateAndGet(auditor.machine().millisSinceProgress(), Math::max);
            return replayed.size() == seal.height();
        });

        assertThat(longestQuietMillis.get())
                .as("the longest time for which the audit seems stalled")
                .isLessThan(10_000);
        assertThat(replayed.getLast().attestation()).isEqualTo(seal.attestation());
        assertThat(freeMillis.get() - startMillis)
                .as("the time until the link is free")
                .isLessThan(limitMillis);
    }
}

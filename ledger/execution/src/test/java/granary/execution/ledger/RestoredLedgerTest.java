package granary.execution.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.archive.Archive;
import granary.execution.archive.Checkpointer;
import granary.execution.archive.LedgerRestorer;
import granary.protocol.chain.BlockHeader;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.keys.KeyLog;
import granary.protocol.message.Message;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.port.Parallel;
import granary.protocol.state.Outcome;
import granary.protocol.state.Result;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The register, one key log and the ids are each large enough to be loaded in many parts, on real threads. */
class RestoredLedgerTest {
    private static final int ACCOUNTS = 140_000;
    private static final int BLOCKS = 90;
    private static final int PER_BLOCK = 500;
    private static final Parallel THREADS =
            (parts, part) -> IntStream.range(0, parts).parallel().forEach(part);

    private final Fixture fixture = new Fixture(Collections.nCopies(ACCOUNTS, 1000L));
    private final RandomGenerator random = new SplittableRandom(1);
    private final SimWorld world = new SimWorld(1, NetworkSize.SMALL);
    private final List<Transaction> sent = new ArrayList<>();

    private record Node(Archive archive, Host host, Disk disk) implements Machine {
        @Override
        public void start() {}

        @Override
        public void receive(Peer sender, Message message) {}
    }

    @Test
    void aRestoredLedgerKnowsEveryIdAndKeyThatTheRunningOneKnows() {
        Node node = startNode();
        Archive.Restored opened = restore(node.disk, Parallel.SERIAL);
        Ledger running = opened.ledger();
        var checkpointer = new Checkpointer(
                node.archive, node.host, opened, new Checkpointer.Period(1, 1), Runnable::run, () -> {});
        for (int height = 1; height <= BLOCKS; height++) {
            ExecutedBlock block =
                    running.apply(next(running), transfers(running.head().timeMillis()));
            node.archive.append(block, null, () -> {});
            checkpointer.ran(block, null);
            world.runUntil(() -> node.archive.checkpointHeight() == block.height());
        }
        world.runFor(1000);

        Ledger restored = restore(node.disk, THREADS).ledger();

        BlockHeader header = next(running);
        List<Transaction> again = new ArrayList<>(sent);
        long oldestMillis = header.timeMillis() - Fixture.TIMING.idWindowMillis();
        LongStream.range(0, 2L * sent.size())
                .forEach(key -> again.add(transfer(fixture.idAt(header.timeMillis()), oldestMillis, key)));
        ExecutedBlock expected = running.apply(header, again);
        assertThat(restored.apply(header, again).head()).isEqualTo(expected.head());
        assertThat(Fixture.resultsOf(expected))
                .hasSize(2 * sent.size())
                .extracting(Result::outcome)
                .containsOnly(Outcome.SETTLED, Outcome.KEY_TAKEN);
    }

    @ParameterizedTest
    @CsvSource({"8000, true", "80000, false"})
    void slowBlocksAreCheckpointedByTheirTimeOnlyIfTheLedgerIsBusy(int periodResults, boolean isExpected) {
        Node node = startNode();
        Archive.Restored opened = restore(node.disk, Parallel.SERIAL);
        Ledger running = opened.ledger();
        var checkpointer = new Checkpointer(
                node.archive, node.host, opened, new Checkpointer.Period(32, periodResults), Runnable::run, () -> {});
        for (int height = 1; height <= 8; height++) {
            BlockHeader header =
                    Fixture.after(running.head().header(), running.head().timeMillis() + 1000);
            checkpointer.ran(running.apply(header, transfers(header.timeMillis() - 1)), null);
        }
        world.runFor(1000);

        assertThat(node.archive.checkpointHeight() > 0).isEqualTo(isExpected);
    }

    /** The ids are scattered over the window, so that every stretch of blocks adds to every bucket. */
    private List<Transaction> transfers(long nowMillis) {
        for (int i = 0; i < PER_BLOCK; i++) {
            long key = 2L * sent.size();
            sent.add(transfer(fixture.idAt(nowMillis - random.nextInt(7000)), nowMillis, key, key + 1));
        }
        return List.copyOf(sent.subList(sent.size() - PER_BLOCK, sent.size()));
    }

    private Transaction transfer(TransactionId id, long sinceMillis, long... keys) {
        int from = random.nextInt(ACCOUNTS - 1);
        return ClaimRulesTest.with(
                fixture.transfer(id, from, from + 1, 1), ClaimRulesTest.claim(0, KeyLog.RUNS, -1, sinceMillis, keys));
    }

    private Archive.Restored restore(Disk disk, Parallel parallel) {
        return new LedgerRestorer(disk, fixture.genesis, fixture.opening, random.nextLong(), parallel).restore();
    }

    private Node startNode() {
        var started = new ArrayList<Node>();
        world.start(NodeId.execution(0), (identity, host, disk) -> {
            started.add(new Node(new Archive(identity, host, disk), host, disk));
            return started.getLast();
        });
        world.runUntil(() -> !started.isEmpty());
        return started.getFirst();
    }

    private static BlockHeader next(Ledger ledger) {
        return Fixture.after(ledger.head().header(), ledger.head().timeMillis() + 100);
    }
}

package granary.testbed.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.Layer;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ClientMessage.Watch;
import granary.protocol.message.ExecutionMessage.Chunk;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.protocol.message.OperatorMessage.RootsRequest;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.PiecesAnswer;
import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.Workload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a node reads while it comes back: its own disk, and its peers' chunks. These make sense only within a run, so an
 * input is not the bytes but an {@link Edit} to them, after three bytes that say where it goes.
 */
final class Recoveries {
    static final Target CHUNKS = target(Recoveries::spoilChunks, 15);
    static final Target DISKS = target(Recoveries::spoilDisk, 45);

    private static final int INPUT_BYTES = 3 + Edit.BYTES;

    private Recoveries() {}

    /** The node's records, grouped by the first byte of their keys. */
    static List<List<Disk.Entry>> tablesOf(SimNode node) {
        node.disk().writeBack();
        return List.copyOf(node.disk().copy().entries().stream()
                .collect(Collectors.groupingBy(entry -> entry.key().array()[0], TreeMap::new, Collectors.toList()))
                .values());
    }

    private static Target target(Consumer<ByteBuffer> check, int seeds) {
        return new Target(
                () -> drawInputs(seeds), input -> check.accept(ByteBuffer.wrap(Arrays.copyOf(input, INPUT_BYTES))), 0);
    }

    private static List<byte[]> drawInputs(int count) {
        var random = new SplittableRandom(1);
        return Stream.generate(() -> {
                    var where = new byte[3];
                    random.nextBytes(where);
                    return Edit.draw(random)
                            .writeTo(ByteBuffer.allocate(INPUT_BYTES).put(where))
                            .array();
                })
                .limit(count)
                .toList();
    }

    /** Whatever one teacher sends, the learner must end with the true state, which the checkers hold it to. */
    private static void spoilChunks(ByteBuffer input) {
        Simulation ledger = Simulation.of(next(input), NetworkSize.SMALL);
        ledger.world().allowWaitsOf(Simulation.TIMEOUT_MILLIS);
        SimNode liar = ledger.execution().get(next(input) % 3);
        var honestChunks = new AtomicInteger(next(input) % 4);
        Edit edit = Edit.read(input);
        Workload workload = new Workload(ledger).start(60);
        ledger.world().runFor(3_000);
        workload.stop();

        liar.markFaulty();
        ledger.world()
                .links()
                .rewrite(envelope -> envelope.from().equals(liar)
                                && envelope.message() instanceof Chunk(long request, int part, int parts, Bytes bytes)
                                && parts > 0
                                && honestChunks.getAndDecrement() <= 0
                        ? new Chunk(request, part, parts, Bytes.wrap(edit.applyTo(bytes.array())))
                        : envelope.message());
        // Replaying takes no time in the simulator, so with pieces to read the learner would never need a snapshot.
        SimNode learner = ledger.execution().getLast();
        SimNetwork.Rule noPieces = ledger.world()
                .links()
                .drop(envelope -> envelope.to().equals(learner) && envelope.carries(PiecesAnswer.class));
        learner.wipe();
        ledger.world().runUntil(() -> learner.monitor().metric("snapshot.adopted") > 0);
        noPieces.lift();
        ledger.awaitReady().save(ledger.transfer(0, 1, 1));
    }

    /**
     * The record changes behind the store's checksums. The node may find its data unreadable, or stop on a broken invariant,
     * or notice nothing and be one of the faulty. It may not throw anything else.
     */
    private static void spoilDisk(ByteBuffer input) {
        Simulation ledger = Simulation.small(1);
        ledger.world().allowWaitsOf(Simulation.TIMEOUT_MILLIS);
        var workload = new Workload(ledger);
        workload.rush(10);
        Transaction old = ledger.transfer(0, 1, 1);
        ledger.save(old);
        // So that some ids are known only to the disk.
        ledger.world().runFor(ledger.world().genesis().timing().idWindowMillis() + 6_000);
        workload.rush(5);
        ledger.world().runFor(150);

        SimNode node = List.of(ledger.storage(), ledger.ordering(), ledger.execution())
                .get(next(input) % 3)
                .getFirst();
        List<String> thrown = watchForThrows(ledger);
        List<List<Disk.Entry>> tables = tablesOf(node);
        node.markFaulty();
        node.cutPower();
        node.disk().tamper(spoil(tables.get(next(input) % tables.size()), next(input), Edit.read(input)));
        node.start();
        ledger.world().runFor(500);
        askForEverything(ledger, node, old);
        ledger.world().runFor(1_500);

        assertThat(thrown).allMatch(note -> note.contains(IllegalStateException.class.getName()));
    }

    /** One key, one value, or every value of the table. */
    private static Writes spoil(List<Disk.Entry> table, int choice, Edit edit) {
        Disk.Entry one = table.get(choice / 4 % table.size());
        var writes = new Writes();
        if (choice % 4 == 0) {
            return writes.delete(one.key().array())
                    .put(edit.applyTo(one.key().array()), one.value().array());
        }
        for (Disk.Entry entry : choice % 4 == 1 ? List.of(one) : table) {
            writes.put(entry.key().array(), edit.applyTo(entry.value().array()));
        }
        return writes;
    }

    private static void askForEverything(Simulation ledger, SimNode node, Transaction old) {
        ScriptedMachine client = ledger.world().scriptedClient(0);
        ledger.world().runFor(100);
        client.send(node.id(), new BlocksRequest(1));
        client.send(node.id(), new RootsRequest(1, 0));
        for (long height = 1; height <= ledger.checkers().chain().tip().height(); height++) {
            for (BatchHeader batch : ledger.checkers().chain().block(height).batches()) {
                client.send(node.id(), new PieceRequest(batch.id(), batch.expiryMillis()));
            }
        }
        client.send(node.id(), new Watch(List.of(old.key())));
        if (node.isIn(Layer.EXECUTION)) {
            SimNode peer = ledger.execution().getLast();
            peer.send(node.id(), new ChunkRequest(-1, new ChunkQuery.Records(2, 5)));
            peer.send(node.id(), new ChunkRequest(-2, new ChunkQuery.Results(1, 5)));
        }
    }

    private static List<String> watchForThrows(Simulation ledger) {
        var thrown = new ArrayList<String>();
        ledger.world().observe(new Observer() {
            @Override
            public void noted(String event) {
                if (event.contains(" threw ")) {
                    thrown.add(event);
                }
            }
        });
        return thrown;
    }

    private static int next(ByteBuffer input) {
        return Byte.toUnsignedInt(input.get());
    }
}

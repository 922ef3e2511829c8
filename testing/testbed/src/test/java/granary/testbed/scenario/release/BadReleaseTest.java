package granary.testbed.scenario.release;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Peer;
import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.Monitor;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.VoteMark;
import granary.protocol.port.Writes;
import granary.protocol.state.Entry;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Verifier;
import granary.testbed.sim.NodeFactory;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A whole layer gets, at once and under load, a release that cannot read sound disks. Then the good release returns. */
class BadReleaseTest {
    private final Simulation ledger = Simulation.small(1);
    private final SimWorld world = ledger.world();
    private final Workload workload = new Workload(ledger).start(60);
    private final List<SimNode> replacedDisks = new ArrayList<>();
    private Transaction old;
    private Answer.Saved savedBefore;

    @BeforeEach
    void makeSomeHistory() {
        world.observe(new Observer() {
            @Override
            public void diskReplaced(SimNode node) {
                replacedDisks.add(node);
            }
        });
        old = ledger.transfer(0, 1, 1);
        savedBefore = ledger.save(old);
        world.runFor(5_000);
    }

    @Test
    void orderersThatCannotVerifyTheirChainStopAndLoseNothing() {
        assertStopsAndComesBack(Layer.ORDERING, BadReleaseTest::rejectingEverySignature);
    }

    @Test
    void storageNodesThatCannotVerifyTheirPiecesStopAndLoseNothing() {
        assertStopsAndComesBack(Layer.STORAGE, misreading(value -> {
            // Only pieces are this long.
            if (value.length > 300) {
                value[value.length - 1] ^= 1;
            }
            return value;
        }));
    }

    @ParameterizedTest
    @EnumSource(Layer.class)
    void nodesThatCannotDecodeTheirRecordsStopAndLoseNothing(Layer layer) {
        assertStopsAndComesBack(layer, misreading(value -> Arrays.copyOf(value, value.length - 1)));
    }

    private void assertStopsAndComesBack(Layer layer, UnaryOperator<NodeFactory> flaw) {
        List<SimNode> nodes = world.nodes(layer);
        nodes.forEach(node -> node.installBadRelease(flaw));
        world.allowWaitsOf(12_000);
        world.runUntil(() -> nodes.stream().allMatch(SimNode::hasStoppedOnUnreadableData));
        world.runFor(10_000);
        assertThat(nodes).noneMatch(SimNode::isUp);

        nodes.forEach(SimNode::rollBackRelease);

        ledger.awaitReady();
        assertThat(ledger.save(ledger.transfer(0, 1, 1)).receipt().height())
                .isGreaterThan(savedBefore.receipt().height());
        workload.finish();
        assertThat(replacedDisks).isEmpty();
        assertThat(nodes).allMatch(node -> node.monitor().metric("disk_losses") == 0);

        // Executors with empty disks can give the old answer only if the other layers still hold all that led to it.
        ledger.execution().forEach(SimNode::wipe);
        assertThat(ledger.awaitReady().save(old).receipt().height())
                .isEqualTo(savedBefore.receipt().height());
    }

    private static NodeFactory rejectingEverySignature(NodeFactory good) {
        var broken = new SignatureScheme() {
            @Override
            public boolean verify(PublicKey key, byte[] message, Signature signature) {
                return false;
            }

            @Override
            public Signer signer(byte[] seed) {
                throw new UnsupportedOperationException();
            }
        };
        return (identity, host, disk) -> good.create(
                new NodeIdentity(identity.self(), identity.signer(), new Verifier(identity.genesis(), broken)),
                host.with(new BlamingNobody(host.monitor())),
                disk);
    }

    private static UnaryOperator<NodeFactory> misreading(UnaryOperator<byte[]> mistake) {
        return good -> (identity, host, disk) -> good.create(identity, host, new MisreadDisk(disk, mistake));
    }

    /** A verifier that rejects everything blames every peer, which the checkers would rightly report at once. */
    private record BlamingNobody(Monitor monitor) implements Monitor {
        @Override
        public void count(String name, long amount) {
            monitor.count(name, amount);
        }

        @Override
        public void gauge(String name, long value) {
            monitor.gauge(name, value);
        }

        @Override
        public void time(String stage, long millis) {
            monitor.time(stage, millis);
        }

        @Override
        public void blame(Peer peer, Fault fault) {}
    }

    /** Stands for a wrong decoder. It spares the first record, or no node would get as far as its other records. */
    private record MisreadDisk(Disk sound, UnaryOperator<byte[]> mistake) implements Disk {
        @Override
        public ImmutableFiles files() {
            return sound.files();
        }

        @Override
        public byte[] get(byte[] key) {
            byte[] value = sound.get(key);
            return value == null ? null : misread(key, value);
        }

        @Override
        public List<Entry> scan(byte[] from, byte[] until, int limit) {
            return sound.scan(from, until, limit).stream().map(this::misread).toList();
        }

        @Override
        public Entry last(byte[] from, byte[] until) {
            Entry entry = sound.last(from, until);
            return entry == null ? null : misread(entry);
        }

        @Override
        public void write(Writes writes, Runnable written) {
            sound.write(writes, written);
        }

        @Override
        public VoteMark voteMark() {
            return sound.voteMark();
        }

        @Override
        public void sync(Writes writes, Runnable durable) {
            sound.sync(writes, durable);
        }

        private Entry misread(Entry entry) {
            return new Entry(
                    entry.key(),
                    Bytes.wrap(misread(entry.key().array(), entry.value().array())));
        }

        private byte[] misread(byte[] key, byte[] value) {
            return Arrays.equals(key, new byte[2]) || value.length == 0 ? value : mistake.apply(value);
        }
    }
}

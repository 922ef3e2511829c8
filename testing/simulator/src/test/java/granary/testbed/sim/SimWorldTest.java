package granary.testbed.sim;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.Message;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.Writes;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The kernel keeps the promises of the ports, and takes the liberties that they allow. */
class SimWorldTest {
    private static final NodeId ALICE = NodeId.storage(0);
    private static final NodeId BOB = NodeId.storage(1);

    private final SimWorld world = new SimWorld(1, NetworkSize.SMALL);

    @Test
    void heldMessagesOutliveANodeButNotAClient() {
        ScriptedMachine alice = world.scripted(ALICE);
        ScriptedMachine bob = world.scripted(BOB);
        ScriptedMachine client = world.scriptedClient(0);
        client.send(BOB, new ChainMessage.TipRequest(1));
        world.runFor(100);
        Peer connection = bob.received().getFirst().sender();
        bob.forgetReceived();
        SimNetwork.Rule holding = world.links().hold(_ -> true);
        alice.send(BOB, new ChainMessage.TipRequest(2));
        client.send(BOB, new ChainMessage.TipRequest(3));
        bob.send(connection, new ChainMessage.TipRequest(4));

        alice.process().restart();
        client.process().restart();
        world.runFor(100);
        holding.lift();
        world.runFor(100);

        assertThat(bob.received()).map(ScriptedMachine.Received::sender).containsExactly(ALICE);
        assertThat(client.received()).isEmpty();
    }

    @Test
    void crashKeepsEverySyncedWriteAndSomeFirstPartOfTheRest() {
        var survivors = new TreeSet<Integer>();
        for (int seed = 0; seed < 50; seed++) {
            var world = new SimWorld(seed, NetworkSize.SMALL);
            SimNode node = world.start(ALICE, Idle::new);
            var synced = new AtomicBoolean();
            diskOf(node).write(put(1), () -> {});
            diskOf(node).sync(put(2), () -> synced.set(true));
            world.runUntil(synced::get, 1_000);
            diskOf(node).write(put(3), () -> {});
            diskOf(node).write(put(4), () -> {});
            world.runFor(1_000);

            node.restart();

            List<Disk.Entry> kept = diskOf(node).scan(key(1), key(9), 9);
            assertThat(kept.getLast().key()).isEqualTo(Bytes.wrap(key(kept.size())));
            survivors.add(kept.size());
        }
        assertThat(survivors).containsExactly(2, 3, 4);
    }

    @Test
    void noCallbackComesAfterACrash() {
        SimNode node = world.start(ALICE, Idle::new);
        var calls = new AtomicInteger();
        Host host = node.machine(Idle.class).host();
        host.clock().after(1, calls::incrementAndGet);
        host.workers().run(() -> 1, calls::addAndGet);
        diskOf(node).sync(put(1), calls::incrementAndGet);

        node.restart();
        world.runFor(1_000);

        assertThat(calls).hasValue(0);
    }

    @Test
    void fullDiskEndsTheMachineUntilThereIsRoom() {
        SimNode node = world.start(ALICE, Idle::new);
        node.disk().fill();
        var synced = new AtomicBoolean();
        diskOf(node).sync(put(1), () -> synced.set(true));
        world.runFor(1_000);
        assertThat(node.isUp()).isFalse();

        node.disk().makeRoom();

        assertThat(synced).isFalse();
        assertThat(diskOf(node).get(key(1))).isNull();
    }

    @Test
    void readingRotRestartsTheNodeOnAnEmptyDisk() {
        SimNode node = world.start(ALICE, Idle::new);
        node.disk().tamper(put(1));
        node.disk().rot(key(1));

        node.run(() -> diskOf(node).get(key(1)));
        world.runFor(1_000);

        assertThat(DiskHeader.isOn(diskOf(node), world.genesis(), ALICE)).isFalse();
    }

    @Test
    void oneWayCutLosesOneDirectionAndThenTheLink() {
        ScriptedMachine alice = world.scripted(ALICE);
        ScriptedMachine bob = world.scripted(BOB);
        SimNetwork.Rule cut = world.links().cutOneWay(List.of(alice.process()), List.of(bob.process()));
        alice.send(BOB, new ChainMessage.TipRequest(1));
        bob.send(ALICE, new ChainMessage.TipRequest(2));
        world.runUntil(() -> !bob.host().network().isConnected(ALICE), 10_000);
        assertThat(bob.received()).isEmpty();
        assertThat(alice.received()).hasSize(1);

        cut.lift();
        alice.send(BOB, new ChainMessage.TipRequest(3));
        world.runFor(1_000);

        assertThat(bob.received(ChainMessage.class)).containsExactly(new ChainMessage.TipRequest(3));
    }

    @Test
    void pausedPeerFillsItsLinkAndReadsWhenItResumes() {
        ScriptedMachine alice = world.scripted(ALICE);
        ScriptedMachine bob = world.scripted(BOB);
        bob.process().pause();
        int sent = 0;
        while (alice.host().network().hasRoom(BOB)) {
            alice.send(BOB, new ChainMessage.TipRequest(sent++));
            world.runFor(10);
        }
        assertThat(bob.received()).isEmpty();

        bob.process().resume();

        assertThat(bob.received()).hasSize(sent);
    }

    @Test
    void clientHasANewNameOnEachConnection() {
        ScriptedMachine node = world.scripted(ALICE);
        ScriptedMachine client = world.scriptedClient(2);
        for (int incarnation = 0; incarnation < 2; incarnation++) {
            client.send(ALICE, new ChainMessage.TipRequest(incarnation));
            world.runFor(100);
            client.process().restart();
        }
        assertThat(node.received())
                .extracting(ScriptedMachine.Received::sender)
                .hasSize(2)
                .doesNotHaveDuplicates();
    }

    @Test
    void cheapSignatureNoticesEveryFlippedBit() {
        var scheme = new CheapSignatures();
        Signer signer = scheme.signer(key(1));
        var message = new byte[77];
        Signature signature = signer.sign(message);
        assertThat(scheme.verify(signer.publicKey(), message, signature)).isTrue();

        for (byte[] part :
                List.of(message, signature.bytes(), signer.publicKey().bytes())) {
            for (int bit = 0; bit < part.length * 8; bit++) {
                part[bit / 8] ^= (byte) (1 << bit % 8);
                assertThat(scheme.verify(signer.publicKey(), message, signature))
                        .isFalse();
                part[bit / 8] ^= (byte) (1 << bit % 8);
            }
        }
    }

    private static Disk diskOf(SimNode node) {
        return node.machine(Idle.class).disk();
    }

    private static byte[] key(int number) {
        return new byte[] {(byte) number};
    }

    private static Writes put(int number) {
        return new Writes().put(key(number), key(number));
    }

    private record Idle(NodeIdentity identity, Host host, Disk disk) implements Machine {
        @Override
        public void start() {}

        @Override
        public void receive(Peer sender, Message message) {}
    }
}

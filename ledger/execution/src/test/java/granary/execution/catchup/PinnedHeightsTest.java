package granary.execution.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.archive.Archive;
import granary.execution.ledger.Fixture;
import granary.execution.ledger.Market;
import granary.execution.ledger.dedup.KeyedHash;
import granary.execution.ledger.register.AccountTails;
import granary.execution.ledger.register.PageCopy;
import granary.execution.ledger.register.Register;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.Disk;
import granary.protocol.port.NodeMachine;
import granary.protocol.port.Parallel;
import granary.protocol.port.Writes;
import granary.protocol.register.Account;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.register.RegisterRecord;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.Keyring;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A height that a peer keeps asking for outlives the undo log, on a bounded part of the disk that is given back. */
class PinnedHeightsTest {
    private static final NodeId LEARNER = NodeId.execution(1);
    private static final NodeId OTHER = NodeId.execution(2);
    private static final int ACCOUNTS = 9000;
    private static final int PAGES = 2;
    private static final int BEYOND_THE_LOG = 17_000;

    private final RandomGenerator random = new SplittableRandom(1);
    private final List<Keyring> rings = IntStream.rangeClosed(1, Keyring.MAX_KEYS)
            .mapToObj(keys -> Market.keys(1, LongStream.range(0, keys).toArray()))
            .toList();
    private final Fixture fixture = new Fixture(List.of(1L));
    private final Register register =
            Register.open(fixture.genesis, fixture.opening, new KeyedHash(1), Parallel.SERIAL);
    private final SimWorld world = new SimWorld(1, NetworkSize.SMALL);
    private final AtomicReference<Archive> archive = new AtomicReference<>();
    private final AtomicReference<PinnedHeights> pins = new AtomicReference<>();
    private final SimNode node = world.create(NodeId.execution(0), (identity, host, disk) -> {
        archive.set(new Archive(identity, host, disk));
        pins.set(new PinnedHeights(host, archive.get().pinnedUndos(), 0));
        return new IdleNode();
    });
    private long height;

    PinnedHeightsTest() {
        node.start();
        world.runFor(100);
        register.update(
                new AccountTails(0),
                List.of(),
                List.of(),
                LongStream.range(100, 4200).mapToObj(this::account).toList());
    }

    @Test
    void eachPeerIsServedItsOwnHeightLongAfterTheLogHasPassedIt() {
        List<ProvenRecords> first = pagesNow();
        run(5);
        long later = height;
        List<ProvenRecords> second = pagesNow();
        while (height < BEYOND_THE_LOG) {
            assertThat(served(LEARNER, 0)).isEqualTo(first);
            assertThat(served(OTHER, later)).isEqualTo(second);
            run(1500);
        }

        assertThat(served(LEARNER, 0)).isEqualTo(first);
        assertThat(served(OTHER, 0)).isEmpty();
        assertThat(served(OTHER, later)).isEqualTo(second);
        long oneCopy = first.stream().mapToLong(page -> page.encode().length).sum();
        assertThat(storedBytes()).as("what two pins keep").isBetween(oneCopy, 3 * oneCopy);
    }

    @Test
    void aPinThatNobodyAsksForIsDeleted() {
        pinAndSave();

        world.runFor(61_000);
        run(1);

        assertThat(storedBytes()).isZero();
    }

    @Test
    void aRestartDeletesEveryPin() {
        pinAndSave();

        node.crash();
        node.start();
        world.runFor(1000);

        assertThat(storedBytes()).isZero();
    }

    @Test
    void aReadThatIsOvertakenByItsPeersNextPinGivesNothing() {
        pinAndSave();
        PinnedHeights.WayBack overtaken = Objects.requireNonNull(pins.get().wayBack(LEARNER, 0, 0));

        assertThat(served(LEARNER, height)).isEqualTo(pagesNow());

        assertThat(windBack(overtaken, 0)).isEmpty();
        assertThat(storedBytes()).isZero();
    }

    private void pinAndSave() {
        assertThat(served(LEARNER, 0)).isNotEmpty();
        run(1500);
        assertThat(storedBytes()).isPositive();
    }

    /** Each block rewrites a few accounts, and opens or removes one, so that leaves change their lengths and slots. */
    private void run(int blocks) {
        for (int block = 0; block < blocks; block++) {
            var replaced = new ArrayList<Register.Replacement>();
            for (int slot : random.ints(4, 0, register.size()).distinct().toArray()) {
                if (register.keyAt(slot) instanceof RecordKey.OfAccount(long number)) {
                    replaced.add(new Register.Replacement(
                            slot, new RegisterLeaf(register.leaf(slot).next(), account(number))));
                }
            }
            RegisterRecord toggled = account(random.nextInt(100, ACCOUNTS));
            boolean exists = register.get(toggled.key()) != null;
            pins.get()
                    .ran(register.update(
                                    new AccountTails(0),
                                    replaced,
                                    exists ? List.of(toggled.key()) : List.of(),
                                    exists ? List.of() : List.of(toggled))
                            .undo());
            height++;
            world.runFor(2);
        }
        world.runFor(100);
    }

    private RegisterRecord account(long number) {
        Keyring keys = random.nextInt(4) == 0 ? rings.get(random.nextInt(rings.size())) : rings.getLast();
        return new Account(
                number, 0, Fixture.UNIT, AccountStatus.OPEN, false, keys, random.nextInt(1000), 0, Hash.ZERO);
    }

    private List<ProvenRecords> pagesNow() {
        return IntStream.range(0, PAGES)
                .mapToObj(page -> register.prove(LeafRange.page(page)))
                .toList();
    }

    private List<ProvenRecords> served(NodeId peer, long wanted) {
        var pages = new ArrayList<ProvenRecords>();
        for (int page = 0; page < PAGES; page++) {
            PinnedHeights.WayBack wayBack = pins.get().wayBack(peer, wanted, page);
            if (wayBack != null) {
                windBack(wayBack, page).ifPresent(pages::add);
            }
        }
        return pages;
    }

    private Optional<ProvenRecords> windBack(PinnedHeights.WayBack wayBack, int page) {
        PageCopy copy = register.copyOfPage(LeafRange.page(page));
        var proven = new ArrayList<ProvenRecords>();
        archive.get()
                .queryMetered(
                        wayBack,
                        (found, _) -> found.ifPresent(undos -> {
                            undos.forEach(copy::undo);
                            proven.add(copy.prove());
                        }));
        world.runFor(100);
        return proven.stream().findFirst();
    }

    private long storedBytes() {
        Disk disk = node.disk().inspect();
        return disk.scan(new byte[] {(byte) Writes.SHORT_LIVED}, new byte[] {-1, -1}, Integer.MAX_VALUE).stream()
                .mapToLong(entry -> entry.value().length())
                .sum();
    }

    private static final class IdleNode implements NodeMachine {
        @Override
        public void start() {}

        @Override
        public void receive(Peer sender, Message message) {}

        @Override
        public NodeStatus status() {
            return NodeStatus.verifiedAt(0);
        }
    }
}

package granary.testbed.bounds;

import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.transaction.Transaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A hostile member's lane. It always has full batches of new ids waiting to be ordered.
 * It spends most of its other places at the holders on a hoard, which is one holder short of a quorum until
 * all hoarders release at the same moment.
 */
final class LaneFiller implements Machine {
    private static final int UNDER_WAY = 10;
    private static final int HOARDED = 44;
    private static final long RELEASE_MILLIS = 40_000;

    /** A hoard must be ordered within a batch's lifetime, so it is made only this long before its release. */
    private static final long HOARDING_MILLIS = 15_000;

    private record Cut(SignedHeader signed, List<Piece> pieces, List<Transaction> transactions) {}

    /** The holders that have not yet been sent their pieces. */
    private record Unsent(Cut cut, List<NodeId> holders) {}

    private final Host host;
    private final Genesis genesis;
    private final BatchCode code;
    private final CostlyTransactions maker;
    private final Consumer<List<Transaction>> made;
    private final Set<BatchHeader> underWay = new HashSet<>();
    private final Set<BatchHeader> hoarded = new HashSet<>();
    private final List<Unsent> withheld = new ArrayList<>();
    private final List<Unsent> unsent = new ArrayList<>();
    private boolean cutting;

    LaneFiller(Host host, BatchCode code, CostlyTransactions maker, Consumer<List<Transaction>> made) {
        this.host = host;
        this.code = code;
        this.maker = maker;
        this.made = made;
        genesis = maker.genesis();
    }

    @Override
    public void start() {
        host.clock().every(10, this::step);
    }

    @Override
    public void receive(Peer sender, Message message) {}

    void ordered(BatchHeader batch) {
        underWay.remove(batch);
        hoarded.remove(batch);
    }

    private void step() {
        long nowMillis = host.clock().wallMillis();
        boolean hoarding = nowMillis % RELEASE_MILLIS >= RELEASE_MILLIS - HOARDING_MILLIS;
        if (!hoarding) {
            unsent.addAll(withheld);
            withheld.clear();
        }
        underWay.removeIf(batch -> batch.expiryMillis() < nowMillis);
        hoarded.removeIf(batch -> batch.expiryMillis() < nowMillis);
        unsent.forEach(batch -> batch.holders().removeIf(holder -> send(batch.cut(), holder)));
        unsent.removeIf(batch ->
                batch.holders().isEmpty() || batch.cut().signed().header().expiryMillis() < nowMillis);
        boolean toHoard = underWay.size() >= UNDER_WAY;
        if (!cutting && (!toHoard || (hoarding && hoarded.size() < HOARDED))) {
            cutting = true;
            var random = new SplittableRandom(host.random().nextLong());
            host.workers().run(() -> cut(nowMillis, random), cut -> disperse(cut, toHoard));
        }
    }

    /** Runs as a task. */
    private Cut cut(long nowMillis, RandomGenerator random) {
        List<Transaction> transactions = maker.refusals(nowMillis, random);
        byte[] bytes =
                BatchBytes.join(transactions.stream().map(Transaction::bytes).toList());
        BatchCode.Coded coded = code.encode(bytes);
        var header = new BatchHeader(
                new MemberId(maker.member()),
                bytes.length,
                transactions.size(),
                coded.root(),
                nowMillis,
                nowMillis + genesis.timing().batchLifetimeMillis());
        var signed = new SignedHeader(header, maker.key().sign(genesis.bytesToSign(SignedHeader.cut(header.id()))));
        return new Cut(signed, coded.pieces(), transactions);
    }

    private void disperse(Cut cut, boolean toHoard) {
        cutting = false;
        made.accept(cut.transactions());
        List<NodeId> holders = genesis.storage().nodes();
        int later = toHoard ? holders.size() - genesis.storage().quorum() + 1 : 0;
        (toHoard ? hoarded : underWay).add(cut.signed().header());
        unsent.add(new Unsent(cut, new ArrayList<>(holders.subList(later, holders.size()))));
        withheld.add(new Unsent(cut, new ArrayList<>(holders.subList(0, later))));
        withheld.removeIf(batch -> batch.holders().isEmpty());
    }

    private boolean send(Cut cut, NodeId holder) {
        boolean hasRoom = host.network().hasRoom(holder);
        if (hasRoom) {
            Piece piece = cut.pieces()
                    .get(code.pieceOf(holder.index(), cut.signed().header().id()));
            host.network().send(holder, new StorageMessage.Store(cut.signed(), piece));
        }
        return hasRoom;
    }
}

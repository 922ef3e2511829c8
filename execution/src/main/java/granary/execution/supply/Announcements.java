package granary.execution.supply;

import granary.execution.limit.Quota;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Batches that their dispersers have announced, which we fetch while they are being ordered. All this is only a head start. */
final class Announcements {
    /** However small a batch is, checking its certificate costs the same. */
    private static final int LEAST_BYTES_CHARGED = 64 << 10;

    private static final int ORDERED_REMEMBERED = 1024;

    private record Announced(NodeId sender, Delivery delivery) {
        BatchHeader header() {
            return delivery.certificate.header();
        }
    }

    private final Courier courier;
    private final long lifetimeMillis;
    private final Quota quota;
    private final Map<Hash, Announced> announced = new LinkedHashMap<>();

    /** An announcement may arrive after its block, and would then be fetched a second time for nothing. */
    private final LinkedHashSet<Hash> latelyOrdered = new LinkedHashSet<>();

    Announcements(Genesis genesis, Courier courier) {
        this.courier = courier;
        lifetimeMillis = genesis.timing().batchLifetimeMillis();
        quota = new Quota(genesis.storage().size(), 1 << 20, 8 << 20, 32 << 20);
    }

    /** One whose certificate proves invalid stays until it expires, so that it goes on costing its sender. */
    void add(NodeId sender, AvailabilityCertificate certificate, long ledgerMillis) {
        BatchHeader header = certificate.header();
        Hash batch = header.id();
        boolean timely =
                header.expiryMillis() > ledgerMillis && header.expiryMillis() - ledgerMillis <= 2 * lifetimeMillis;
        boolean news = !announced.containsKey(batch) && !latelyOrdered.contains(batch);
        if (timely && news && quota.admits(sender.index(), charge(header))) {
            quota.charge(sender.index(), charge(header));
            announced.put(batch, new Announced(sender, courier.send(certificate)));
        }
    }

    /** Our work so far counts only if the block's certificate is, byte for byte, the one that we checked. */
    Delivery claim(AvailabilityCertificate ordered) {
        Hash batch = ordered.batch();
        latelyOrdered.add(batch);
        if (latelyOrdered.size() > ORDERED_REMEMBERED) {
            latelyOrdered.removeFirst();
        }
        Announced early = announced.remove(batch);
        if (early != null) {
            refund(early);
            if (early.delivery.certificate.equals(ordered)) {
                return early.delivery;
            }
            courier.abandon(early.delivery);
        }
        return courier.send(ordered);
    }

    @Nullable
    NodeId senderOf(Delivery delivery) {
        Announced early = announced.get(delivery.batch);
        return early != null && early.delivery.certificate.equals(delivery.certificate) ? early.sender : null;
    }

    void forgetExpiredAt(long ledgerMillis) {
        for (Iterator<Announced> all = announced.values().iterator(); all.hasNext(); ) {
            Announced early = all.next();
            if (early.header().expiryMillis() <= ledgerMillis) {
                all.remove();
                refund(early);
                courier.abandon(early.delivery);
            }
        }
    }

    private void refund(Announced early) {
        quota.charge(early.sender.index(), -charge(early.header()));
    }

    private static long charge(BatchHeader header) {
        return Math.max(header.length(), LEAST_BYTES_CHARGED);
    }
}

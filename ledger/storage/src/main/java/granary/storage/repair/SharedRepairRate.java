package granary.storage.repair;

import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;

/** The one rate at which a node repairs both single pieces and volumes. It tells the other storage nodes when it does so in bulk. */
public final class SharedRepairRate {
    private final Host host;
    private final RepairPacer pace;
    private NodeIdentity identity;
    private long nextAnnouncementMillis = Long.MIN_VALUE;

    public SharedRepairRate(NodeIdentity identity, Host host) {
        this.identity = identity;
        this.host = host;
        pace = new RepairPacer(identity.epoch().storage(), host.clock());
    }

    public void enter(NodeIdentity next) {
        identity = next;
    }

    public void onRepairing(NodeId other) {
        pace.onRepairing(other);
    }

    RepairPacer pace() {
        return pace;
    }

    /** Returns the wait before more may be fetched. */
    long waitMillis() {
        pace.shareWithNewcomers(identity.isSeated() ? 0 : otherNewcomers());
        return pace.waitMillis();
    }

    void charge(int batchBytes, boolean inBulk) {
        pace.charge(batchBytes);
        long nowMillis = host.clock().steadyMillis();
        if (inBulk && nowMillis >= nextAnnouncementMillis) {
            nextAnnouncementMillis = nowMillis + RepairPacer.ANNOUNCE_MILLIS;
            host.network().sendToAll(identity.others(Layer.STORAGE), new StorageMessage.Repairing());
        }
    }

    private long otherNewcomers() {
        return host.membership().pending().stream()
                .flatMap(pending -> pending
                        .charter()
                        .terms()
                        .newcomersSince(identity.epoch().terms())
                        .stream())
                .filter(seat -> seat.layer() == Layer.STORAGE && !seat.equals(identity.self()))
                .count();
    }
}

package granary.protocol.dispersal;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.message.StorageMessage.MissedPieces;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.port.Host;
import java.util.List;

/** Keeps the pieces for which a holder's link was down or full, and sends them once it is idle. See journal/missed-pieces.md. */
final class UnsentPieces {
    /** How often a disperser sends missed pieces to the holders that are back. */
    private static final long PERIOD_MILLIS = 250;

    /** About how much it sends to each at a time. */
    private static final int MESSAGE_BYTES = 192 << 10;

    private final Epoch epoch;
    private final Host host;
    private final PieceBacklog backlog;
    private boolean ticking;

    UnsentPieces(Epoch epoch, Host host) {
        this.epoch = epoch;
        this.host = host;
        backlog = new PieceBacklog(host.clock());
    }

    void add(NodeId holder, Store store) {
        if (epoch.version() >= ProtocolVersions.THIRD) {
            backlog.add(holder, store);
            keepTicking();
        }
    }

    private void keepTicking() {
        if (!ticking) {
            ticking = true;
            host.clock().after(PERIOD_MILLIS, this::sendSome);
        }
    }

    private void sendSome() {
        ticking = false;
        backlog.forgetOld();
        for (Principal holder : backlog.peers()) {
            if (host.network().isDrained(holder.asPeer())) {
                List<Store> stores = backlog.takeOldest(holder, MESSAGE_BYTES);
                host.network().send(holder.asPeer(), new MissedPieces(stores));
            }
            keepTicking();
        }
    }
}

package granary.storage.accept;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.genesis.ClientId;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ClientMessage.Ordered;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.port.Network;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;

/**
 * Tells a disperser's clients which of their parcels have been ordered. A client whose receipts are late can then tell a late
 * ledger from a disperser that fails it.
 */
final class OrderReports {
    /** Counts down one parcel's transactions as they are ordered. A parcel that lost any of them is never reported. */
    static final class Countdown {
        private final ClientId client;
        private final long parcel;
        private int unordered;

        Countdown(ClientId client, Submit submit) {
            this.client = client;
            parcel = submit.parcel();
            unordered = submit.transactions().size();
        }
    }

    private record Part(Countdown of, int count) {}

    private final Network network;

    /** The lane's own batches that may still be ordered, of which the disperser's window bounds the number. */
    private final Map<BatchHeader, List<Part>> unordered = new LinkedHashMap<>();

    OrderReports(Network network) {
        this.network = network;
    }

    void onDispersed(BatchHeader batch, Countdown parcel, int count) {
        if (parcel.parcel != Submit.UNNUMBERED) {
            unordered.computeIfAbsent(batch, _ -> new ArrayList<>()).add(new Part(parcel, count));
        }
    }

    void onFinal(Block block) {
        var complete = new LinkedHashMap<ClientId, List<Long>>();
        for (BatchHeader batch : block.batches()) {
            for (Part part : Objects.requireNonNullElse(unordered.remove(batch), List.<Part>of())) {
                part.of.unordered -= part.count;
                if (part.of.unordered == 0) {
                    complete.computeIfAbsent(part.of.client, _ -> new ArrayList<>())
                            .add(part.of.parcel);
                }
            }
        }
        unordered
                .keySet()
                .removeIf(batch -> batch.expiryMillis() < block.header().timeMillis());
        complete.forEach((client, parcels) -> parcels.stream()
                .gather(Gatherers.windowFixed(ClientMessage.MAX_ITEMS))
                .filter(_ -> network.hasRoom(client))
                .forEach(some -> network.send(client, new Ordered(block.height(), some))));
    }
}

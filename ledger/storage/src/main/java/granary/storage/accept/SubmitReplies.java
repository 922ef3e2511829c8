package granary.storage.accept;

import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.ClientMessage.SubmitReply;
import granary.protocol.port.Host;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;

/** Tells a disperser's clients what it does with their parcels. Refusals leave at once, and the other replies once a tick. */
final class SubmitReplies {
    private record Subject(ClientId client, SubmitReply.Intent intent) {}

    private final Host host;
    private final Epoch epoch;
    private final IntSupplier lanes;
    private final IntPredicate backlogged;
    private final Map<Subject, List<Long>> waiting = new LinkedHashMap<>();
    private boolean due;

    SubmitReplies(Host host, Epoch epoch, IntSupplier lanes, IntPredicate backlogged) {
        this.backlogged = backlogged;
        this.lanes = lanes;
        this.host = host;
        this.epoch = epoch;
    }

    /** A client of an earlier release would misread a reply. */
    boolean areSent() {
        return epoch.version() >= ProtocolVersions.THIRD;
    }

    void add(ClientId client, long parcel, SubmitReply.Intent intent) {
        if (parcel == Submit.UNNUMBERED || !areSent()) {
            return;
        }
        if (!due) {
            due = true;
            host.clock().after(epoch.timing().tickMillis(), () -> {
                due = false;
                sendWaiting();
            });
        }
        var subject = new Subject(client, intent);
        List<Long> parcels = waiting.computeIfAbsent(subject, _ -> new ArrayList<>());
        parcels.add(parcel);
        if (intent == SubmitReply.Intent.REFUSED || parcels.size() == ClientMessage.MAX_ITEMS) {
            send(subject, parcels);
            waiting.remove(subject);
        }
    }

    private void sendWaiting() {
        waiting.forEach(this::send);
        waiting.clear();
    }

    private void send(Subject subject, List<Long> parcels) {
        if (host.network().hasRoom(subject.client())) {
            host.network()
                    .send(
                            subject.client(),
                            new SubmitReply(
                                    subject.intent(),
                                    parcels,
                                    lanes.getAsInt(),
                                    backlogged.test(subject.client().member())));
        }
    }
}

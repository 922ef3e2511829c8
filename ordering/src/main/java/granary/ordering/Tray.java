package granary.ordering;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Clock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Availability certificates that have come to a voter and are not checked yet. The leader is about to propose them, and
 * checking a whole block at once is much cheaper than checking each as it comes. Any that the leader leaves here are
 * checked after all, in time to hold it to account for them.
 */
final class Tray {
    private final Clock clock;
    private final Pace pace;
    private final Consumer<Arrival> check;
    private final Map<BatchHeader, Arrival> waiting = new LinkedHashMap<>();
    private Clock.Timer timer = Clock.Timer.NONE;

    record Arrival(NodeId sender, AvailabilityCertificate certificate, long millis) {}

    Tray(Clock clock, Pace pace, Consumer<Arrival> check) {
        this.clock = clock;
        this.pace = pace;
        this.check = check;
    }

    /** Nothing is dropped for lack of room or because of a rival, so a liar can only bring checks forward. */
    void put(Arrival arrival) {
        if (waiting.isEmpty()) {
            timer = clock.after(pace.graceMillis(), this::checkAll);
        }
        if (waiting.size() >= Block.MAX_CERTIFICATES
                || waiting.putIfAbsent(arrival.certificate().header(), arrival) != null) {
            check.accept(arrival);
        }
    }

    /** For a batch whose certificate has been checked by now. Says since when the batch has waited. */
    long remove(BatchHeader header) {
        Arrival arrival = waiting.remove(header);
        if (waiting.isEmpty()) {
            timer.cancel();
        }
        return arrival == null ? clock.steadyMillis() : arrival.millis();
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    void checkAll() {
        List<Arrival> arrivals = List.copyOf(waiting.values());
        waiting.clear();
        timer.cancel();
        arrivals.forEach(check);
    }
}

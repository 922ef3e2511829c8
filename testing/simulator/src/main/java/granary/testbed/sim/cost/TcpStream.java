package granary.testbed.sim.cost;

import static granary.testbed.sim.cost.CongestionWindow.PACKET_BYTES;

import granary.protocol.port.Network;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;

/**
 * One direction of a connection: the runtime's outbox, and TCP beneath it. Frames arrive in order. A lost packet holds up
 * all behind it until it has been sent again, and narrows the window.
 */
public final class TcpStream {
    /** The bounds of the runtime's outbox. */
    private static final int FULL_BYTES = Network.MAX_MESSAGE_BYTES;

    private static final int ROOMY_BYTES = FULL_BYTES / 4;

    /** Packets travel in segments of up to this size, which keeps the events few. */
    private static final int SEGMENT_BYTES = 11 * PACKET_BYTES;

    private static final int PACKET_HEADER_BYTES = 66;
    private static final int FRAME_HEADER_BYTES = 26;
    private static final int RECEIVE_BUFFER_BYTES = 3 << 20;
    private static final long LEAST_TIMEOUT_MICROS = 200_000;

    private final Timeline timeline;
    private final WorkMeter meter;
    private final RandomGenerator random;
    private final Path path;
    private final SimThreads reader;
    private final IntConsumer countSent;
    private final SimThreads.Source source;
    private final CongestionWindow window = new CongestionWindow();
    private final Queue<Frame> undelivered = new ArrayDeque<>(4);
    private final Queue<Acknowledgement> acknowledgements = new ArrayDeque<>(4);

    /** Each of these is a place in the stream, in bytes from its start. */
    private long accepted;

    private long flushed;
    private long sent;
    private long acknowledged;
    private long delivered;
    private long read;
    private long recoveryEnd;

    private long mostInFlight;
    private long mostInFlightUntil;
    private long lastSentMicros;
    private long lastArrivalMicros;
    private long inOrderMicros;
    private boolean awaitingTurn;
    private boolean awaitingAcknowledgement;
    private boolean aged;
    private boolean closed;

    record Path(AccessLink from, AccessLink to, long oneWayMicros, int lostPerMillion, long agedAtMillis) {
        long thereMicros() {
            return oneWayMicros + from.delayMicros() + from.throttledMicros();
        }

        long backMicros() {
            return oneWayMicros + to.delayMicros() + to.throttledMicros();
        }

        long roundTripMicros() {
            return thereMicros() + backMicros();
        }
    }

    private record Frame(long end, int bytes, Runnable receive) {}

    private record Acknowledgement(long atMicros, long end, boolean showsLoss) {}

    TcpStream(
            Timeline timeline,
            WorkMeter meter,
            RandomGenerator random,
            Path path,
            SimThreads reader,
            SimThreads.Turn turn,
            IntConsumer countSent) {
        this.countSent = countSent;
        this.timeline = timeline;
        this.meter = meter;
        this.random = random;
        this.path = path;
        this.reader = reader;
        source = new SimThreads.Source(turn);
    }

    public boolean isDrained() {
        return outboxBytes() < Network.DRAINED_BYTES;
    }

    public boolean hasRoom() {
        return outboxBytes() < ROOMY_BYTES;
    }

    /** Sends a frame once the running job is over, or drops it if the outbox is full. */
    public void offer(int bytes, Runnable receive) {
        if (outboxBytes() >= FULL_BYTES) {
            return;
        }
        meter.charge(meter.costs().ofFrame(bytes));
        accepted += bytes + FRAME_HEADER_BYTES;
        long end = accepted;
        undelivered.add(new Frame(end, bytes, receive));
        meter.afterJob(() -> {
            flushed = Math.max(flushed, end);
            sendMore();
        });
    }

    /** What has not left yet is lost. */
    public void close() {
        closed = true;
    }

    void takeTurn() {
        awaitingTurn = false;
        int bytes = sendableBytes();
        if (bytes > 0) {
            send(bytes);
        }
        sendMore();
    }

    /** The kernel's buffer takes about a window beyond what is under way, and the rest waits in the outbox. */
    private long outboxBytes() {
        return accepted - sent - window.bytes();
    }

    private void sendMore() {
        if (awaitingTurn || closed || sent == flushed) {
            return;
        }
        if (sendableBytes() > 0) {
            awaitingTurn = true;
            path.from().awaitTurn(this);
        } else if (!awaitingAcknowledgement && !acknowledgements.isEmpty()) {
            awaitingAcknowledgement = true;
            timeline.after(acknowledgements.element().atMicros() - timeline.nowMicros(), () -> {
                awaitingAcknowledgement = false;
                sendMore();
            });
        }
    }

    private int sendableBytes() {
        takeAcknowledgements();
        if (!aged && path.lostPerMillion() > 0 && timeline.nowMicros() / 1000 >= path.agedAtMillis()) {
            aged = true;
            window.age(random);
        }
        if (closed || delivered - read > RECEIVE_BUFFER_BYTES) {
            return 0;
        }
        long wanted = Math.min(flushed - sent, SEGMENT_BYTES);
        long allowed = window.bytes() - (sent - acknowledged);
        return (int) (wanted <= allowed ? wanted : allowed / PACKET_BYTES * PACKET_BYTES);
    }

    /** Acknowledgements are not events of their own. They are looked at when the sender next needs its window. */
    private void takeAcknowledgements() {
        while (!acknowledgements.isEmpty() && acknowledgements.element().atMicros() <= timeline.nowMicros()) {
            Acknowledgement next = acknowledgements.remove();
            if (next.end() > recoveryEnd && next.showsLoss()) {
                window.lost();
                recoveryEnd = sent;
            } else if (next.end() > recoveryEnd) {
                window.acknowledged((int) (next.end() - acknowledged), mostInFlight);
            }
            acknowledged = next.end();
        }
    }

    private void send(int bytes) {
        long nowMicros = timeline.nowMicros();
        if (sent == acknowledged) {
            window.wasIdle((nowMicros - lastSentMicros) / (LEAST_TIMEOUT_MICROS + path.roundTripMicros()));
        }
        lastSentMicros = nowMicros;
        sent += bytes;
        if (acknowledged >= mostInFlightUntil || sent - acknowledged > mostInFlight) {
            mostInFlight = sent - acknowledged;
            mostInFlightUntil = sent;
        }
        int packets = Math.ceilDiv(bytes, PACKET_BYTES);
        int wireBytes = bytes + packets * PACKET_HEADER_BYTES;
        countSent.accept(wireBytes);
        long leavingMicros = path.from().send(wireBytes);
        boolean lost = path.lostPerMillion() > 0 && random.nextInt(1_000_000) < packets * path.lostPerMillion();
        long repairMicros = lost || path.from().overflows(path.from().throttledMicros()) ? repairMicros(packets) : 0;
        long end = sent;
        lastArrivalMicros = Math.max(lastArrivalMicros, nowMicros + path.thereMicros());
        timeline.after(lastArrivalMicros - nowMicros, () -> arrive(end, wireBytes, leavingMicros, repairMicros));
    }

    /** Later packets reveal a loss in one round trip. With none behind it, the sender finds out only by probing. */
    private long repairMicros(int packets) {
        boolean last = sent == flushed && random.nextInt(packets) == 0;
        return last ? 3 * path.roundTripMicros() : path.roundTripMicros() * 5 / 4;
    }

    private void arrive(long end, int wireBytes, long leavingMicros, long repairMicros) {
        long nowMicros = timeline.nowMicros();
        long queuedMicros = path.to().receive(wireBytes);
        long inMicros = nowMicros + Math.max(leavingMicros, queuedMicros);
        boolean showsLoss = repairMicros > 0 || path.to().overflows(queuedMicros);
        acknowledgements.add(new Acknowledgement(inMicros + path.backMicros(), end, showsLoss));
        inOrderMicros = Math.max(inOrderMicros, inMicros + repairMicros);
        timeline.after(inOrderMicros - nowMicros, () -> deliverThrough(end));
        sendMore();
    }

    private void deliverThrough(long end) {
        while (!undelivered.isEmpty() && undelivered.element().end() <= end) {
            Frame frame = undelivered.remove();
            delivered = frame.end();
            reader.submit(source, () -> {
                boolean wasFull = delivered - read > RECEIVE_BUFFER_BYTES;
                read = frame.end();
                meter.charge(meter.costs().ofFrame(frame.bytes()));
                if (wasFull) {
                    meter.afterJob(this::sendMore);
                }
                frame.receive().run();
            });
        }
    }
}

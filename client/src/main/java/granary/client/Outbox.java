package granary.client;

import granary.client.Pending.Caller;
import granary.protocol.batch.BatchBytes;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Clock;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.Fault;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every transaction that has no answer yet. It packs them into parcels, lets a window of those out at a time, and keeps
 * the deadlines. A backlog waits here, not in the network.
 */
final class Outbox implements Docket<Pending> {
    private static final long LINGER_MILLIS = 20;
    private static final long TICK_MILLIS = 50;
    private static final long OVERSLEPT_MILLIS = 200;

    /** The pace at which a member's own backlog is expected to drain, for stretching the timers of what is behind it. */
    private static final int BYTES_PER_MILLI = 8 << 10;

    private record UseOfId(long origin, TransactionId id) {
        UseOfId(TransactionKey key) {
            this(key.origin(), key.id());
        }
    }

    private final Clock clock;
    private final Dispersal dispersal;
    private final Watching watching;
    private final Oversight oversight;
    private final Window window = new Window();
    private final Map<UseOfId, List<Pending>> byId = new HashMap<>();
    private final TreeMap<Long, Parcel> parcels = new TreeMap<>();
    private @Nullable Parcel filling;
    private long nextParcel;
    private long sentMillis = LedgerClock.NEVER;
    private boolean lingering;
    private boolean ticking;

    Outbox(Clock clock, Dispersal dispersal, Watching watching, Oversight oversight) {
        this.clock = clock;
        this.dispersal = dispersal;
        this.watching = watching;
        this.oversight = oversight;
    }

    void submit(Caller caller) {
        Pending pending = find(caller.transaction().key());
        if (pending == null) {
            pending = pack(caller.transaction());
        }
        pending.callers.add(caller);
        pending.parcel.dueBy(caller.deadlineMillis());
        if (!lingering) {
            lingering = true;
            clock.after(Math.max(0, sentMillis + LINGER_MILLIS - clock.steadyMillis()), () -> {
                lingering = false;
                send();
            });
        }
        keepTicking();
    }

    @Override
    public List<Pending> sharingId(TransactionKey key) {
        return byId.getOrDefault(new UseOfId(key), List.of());
    }

    @Override
    public void askAll(Pending pending) {
        watching.askAll(pending.parcel);
    }

    @Override
    public void saved(Pending pending, Answer.Saved answer, NodeId executor) {
        Parcel parcel = pending.parcel;
        watching.delivered(parcel, executor);
        if (parcel.openCount() == 1 && parcel.isLaunched()) {
            dispersal.saved(parcel);
            watching.saved(parcel, executor);
            if (parcel.journey.failures == 0 && parcel.journey.trial == null) {
                window.saved(parcel.size(), parcel.ahead(), clock.steadyMillis() - parcel.launchedMillis());
            }
        }
        answer(pending, answer);
    }

    @Override
    public void answer(Pending pending, Answer answer) {
        dismiss(pending, _ -> true).forEach(caller -> caller.answer().accept(answer));
    }

    /** Those who signed the same body in another way get their own turn. */
    void invalid(Pending pending, Fault fault) {
        for (Caller caller : dismiss(pending, _ -> true)) {
            if (caller.transaction().equals(pending.transaction)) {
                caller.answer().accept(new Answer.Invalid(pending.key(), fault));
            } else {
                submit(caller);
            }
        }
    }

    List<Parcel> launched() {
        return parcels.values().stream().takeWhile(Parcel::isLaunched).toList();
    }

    /** Sends what waits, oldest first, for as long as there is room. */
    @Override
    public void send() {
        for (Parcel parcel = dispersal.next(); parcel != null; parcel = dispersal.next()) {
            boolean isNew = !parcel.isLaunched();
            if (isNew && (window.isFull() || (lingering && parcel.equals(filling)))) {
                return;
            }
            long queueMillis = window.bytes() / BYTES_PER_MILLI;
            if (!dispersal.send(parcel, queueMillis)) {
                return;
            }
            if (isNew) {
                launch(parcel, queueMillis);
            }
        }
    }

    /** The answer to a retry needs no disperser, so while none can be reached, parcels are watched all the same. */
    private void watchUnsent() {
        for (Parcel parcel : parcels.values()) {
            if (!parcel.isLaunched() && !window.isFull()) {
                launch(parcel, 0);
            }
        }
    }

    private void launch(Parcel parcel, long queueMillis) {
        if (parcel.equals(filling)) {
            filling = null;
        }
        sentMillis = clock.steadyMillis();
        parcel.launch(sentMillis, window.transactions());
        window.add(parcel.openCount(), parcel.openBytes());
        watching.begin(parcel, dispersal.isSlow(), queueMillis);
    }

    private Pending pack(Transaction transaction) {
        Standing trial = dispersal.trial();
        Parcel parcel = filling;
        if (trial != null || parcel == null || parcel.isFull()) {
            parcel = new Parcel(nextParcel++);
            parcels.put(parcel.number, parcel);
            dispersal.enqueue(parcel, trial);
            filling = trial == null ? parcel : null;
        }
        var pending = new Pending(transaction, parcel);
        parcel.add(pending);
        byId.merge(
                new UseOfId(pending.key()),
                List.of(pending),
                (older, newer) -> Stream.concat(older.stream(), newer.stream()).toList());
        return pending;
    }

    /** Takes callers off a body, and forgets it with the last. They are answered afterwards, so they may submit again. */
    private List<Caller> dismiss(Pending pending, Predicate<Caller> which) {
        List<Caller> dismissed = pending.callers.stream().filter(which).toList();
        if (pending.callers.removeIf(which) && !pending.isOpen()) {
            forget(pending);
        }
        return dismissed;
    }

    private void forget(Pending pending) {
        byId.computeIfPresent(
                new UseOfId(pending.key()),
                (_, bodies) -> bodies.size() == 1
                        ? null
                        : bodies.stream().filter(Pending::isOpen).toList());
        Parcel parcel = pending.parcel;
        parcel.answered(pending);
        if (parcel.isLaunched()) {
            window.removeOne(BatchBytes.roomFor(pending.transaction.bytes()));
        }
        if (parcel.openCount() == 0) {
            parcels.remove(parcel.number);
            dispersal.forget(parcel);
            if (parcel.equals(filling)) {
                filling = null;
            }
        }
    }

    private void keepTicking() {
        if (!ticking && !parcels.isEmpty()) {
            ticking = true;
            long dueMillis = clock.steadyMillis() + TICK_MILLIS;
            clock.after(TICK_MILLIS, () -> {
                // After a pause of our own, answers may be waiting unread. They get a moment before anybody is blamed.
                if (clock.steadyMillis() - dueMillis > OVERSLEPT_MILLIS) {
                    clock.after(TICK_MILLIS, this::tick);
                } else {
                    tick();
                }
            });
        }
    }

    private void tick() {
        List.copyOf(parcels.values()).forEach(this::keepDeadlines);
        List<Parcel> launched = launched();
        watching.review(launched);
        oversight.review(launched);
        send();
        if (dispersal.isCutOff()) {
            watchUnsent();
        }
        ticking = false;
        keepTicking();
    }

    private void keepDeadlines(Parcel parcel) {
        long now = clock.steadyMillis();
        if (parcel.takeDeadline(now)) {
            for (Pending pending : parcel.open()) {
                List<Caller> late = dismiss(pending, caller -> caller.deadlineMillis() <= now);
                pending.callers.forEach(caller -> parcel.dueBy(caller.deadlineMillis()));
                late.forEach(caller -> caller.answer().accept(new Answer.Unknown(pending.key())));
            }
        }
    }
}

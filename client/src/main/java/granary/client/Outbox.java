package granary.client;

import granary.client.Pending.Caller;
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
final class Outbox {
    private static final long LINGER_MILLIS = 20;
    private static final long TICK_MILLIS = 50;
    private static final long OVERSLEPT_MILLIS = 200;
    private static final int WINDOW_BYTES = 8 << 20;
    private static final int WINDOW_TRANSACTIONS = 16_384;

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
    private final Map<UseOfId, List<Pending>> byId = new HashMap<>();
    private final TreeMap<Long, Parcel> parcels = new TreeMap<>();
    private @Nullable Parcel filling;
    private long nextParcel;
    private long sentMillis = LedgerClock.NEVER;
    private int launchedBytes;
    private int launchedCount;
    private boolean lingering;
    private boolean ticking;

    Outbox(Clock clock, Dispersal dispersal, Watching watching) {
        this.clock = clock;
        this.dispersal = dispersal;
        this.watching = watching;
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

    @Nullable
    Pending find(TransactionKey key) {
        for (Pending pending : sharingId(key)) {
            if (pending.key().equals(key)) {
                return pending;
            }
        }
        return null;
    }

    /** The open bodies with this origin and id. */
    List<Pending> sharingId(TransactionKey key) {
        return byId.getOrDefault(new UseOfId(key), List.of());
    }

    void saved(Pending pending, Answer.Saved answer, NodeId executor) {
        if (pending.parcel.openCount() == 1 && pending.parcel.isLaunched()) {
            dispersal.saved(pending.parcel);
            watching.saved(pending.parcel, executor);
        }
        answer(pending, answer);
    }

    void answer(Pending pending, Answer answer) {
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
    void send() {
        for (Parcel parcel = dispersal.next(); parcel != null; parcel = dispersal.next()) {
            boolean isNew = !parcel.isLaunched();
            if (isNew && (isWindowFull() || (lingering && parcel.equals(filling)))) {
                return;
            }
            long queueMillis = launchedBytes / BYTES_PER_MILLI;
            if (!dispersal.send(parcel, queueMillis)) {
                return;
            }
            if (isNew) {
                launch(parcel, queueMillis);
            }
        }
    }

    private boolean isWindowFull() {
        return launchedBytes >= WINDOW_BYTES || launchedCount >= WINDOW_TRANSACTIONS;
    }

    /** The answer to a retry needs no disperser, so while none can be reached, parcels are watched all the same. */
    private void watchUnsent() {
        for (Parcel parcel : parcels.values()) {
            if (!parcel.isLaunched() && !isWindowFull()) {
                launch(parcel, 0);
            }
        }
    }

    private void launch(Parcel parcel, long queueMillis) {
        if (parcel.equals(filling)) {
            filling = null;
        }
        sentMillis = clock.steadyMillis();
        parcel.launch(sentMillis);
        launchedBytes += parcel.openBytes();
        launchedCount += parcel.openCount();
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
            launchedBytes -= pending.transaction.bytes().length();
            launchedCount--;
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
        boolean oldest = true;
        for (Parcel parcel : launched()) {
            watching.tick(parcel, oldest);
            dispersal.tick(parcel);
            oldest = false;
        }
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

package granary.client;

import granary.client.answer.Answer;
import granary.client.peer.EpochCheck;
import granary.client.peer.Floor;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Timing;
import granary.protocol.port.Clock;
import granary.protocol.transaction.TransactionKey;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the calls that have no answer yet, so that each can be made again in a new epoch. An answer reaches its caller, and
 * the floor that callers see, only once the {@link EpochCheck} shows that the keys which proved it have not retired.
 */
final class OpenCalls {
    /** The longest timeout that a caller can have. This cap keeps sums of times far from overflow. */
    private static final long MAX_TIMEOUT_MILLIS = 1L << 40;

    /** Makes a call on the present epoch's parts, which answer at most once. */
    interface Maker<T> {
        void make(long timeoutMillis, Consumer<T> answer);
    }

    /** Says that an epoch lasted beyond a ledger time. Like any answer, it is held until that is shown. */
    private record Lasted(long epoch, long beyondMillis) {
        static final Lasted UNKNOWN = new Lasted(-1, 0);
    }

    private final Clock clock;
    private final Timing timing;
    private final Set<Call<?>> open = new LinkedHashSet<>();
    private final ShownFloor shownFloor;
    private @Nullable EpochCheck check;
    private Floor provenFloor = new Floor();

    OpenCalls(Clock clock, Epoch first) {
        this.clock = clock;
        timing = first.timing();
        shownFloor = new ShownFloor(first);
    }

    /**
     * The new floor lies above the opening block, so executors wait for a seal of this epoch. Nothing true of an earlier epoch is
     * as high, so a height that retired keys made up is forgotten.
     */
    void enter(Epoch epoch, EpochCheck epochCheck, Floor floor) {
        check = epochCheck;
        provenFloor = floor;
        shownFloor.enter(epoch);
        floor.raise(Math.max(
                floor().height(),
                epoch.number() == Epoch.FIRST_EPOCH ? 0 : epoch.start().height() + 1));
        List.copyOf(open).forEach(Call::make);
    }

    SeenHeight floor() {
        return shownFloor.get();
    }

    void restoreFloor(SeenHeight seen) {
        shownFloor.raise(seen);
        provenFloor.raise(floor().height());
    }

    void outcome(TransactionKey key, long timeoutMillis, Consumer<Answer> answer, Maker<Answer> maker) {
        make(timeoutMillis, new Answer.Unknown(key), answer, maker);
    }

    <T> void read(long timeoutMillis, Consumer<Optional<T>> answer, Maker<Optional<T>> maker) {
        make(timeoutMillis, Optional.empty(), answer, maker);
    }

    /** Answers with an epoch that the storage nodes have named since this call, or that has a header beyond that time. */
    void confirmEpoch(long beyondMillis, long timeoutMillis, Consumer<Optional<Long>> answer) {
        make(
                timeoutMillis,
                Lasted.UNKNOWN,
                lasted -> answer.accept(Optional.of(lasted.epoch()).filter(_ -> !lasted.equals(Lasted.UNKNOWN))),
                (_, done) -> done.accept(new Lasted(floor().epoch(), beyondMillis)));
    }

    /** @param unanswered what the caller gets if nothing is proven in time */
    <T> void make(long timeoutMillis, T unanswered, Consumer<T> answer, Maker<T> maker) {
        var call = new Call<>(
                clock.steadyMillis() + Math.clamp(timeoutMillis, 0, MAX_TIMEOUT_MILLIS), unanswered, answer, maker);
        open.add(call);
        call.make();
    }

    private final class Call<T> {
        private final long deadlineMillis;
        private final T unanswered;
        private final Consumer<T> caller;
        private final Maker<T> maker;
        private Clock.Timer heldUntil = Clock.Timer.NONE;

        Call(long deadlineMillis, T unanswered, Consumer<T> caller, Maker<T> maker) {
            this.deadlineMillis = deadlineMillis;
            this.unanswered = unanswered;
            this.caller = caller;
            this.maker = maker;
        }

        void make() {
            heldUntil.cancel();
            Objects.requireNonNull(check).prepare();
            maker.make(millisLeft(), this::answered);
        }

        private void answered(T answer) {
            if (unanswered.equals(answer) || answer instanceof Answer.Invalid) {
                end(answer);
                return;
            }
            EpochCheck present = Objects.requireNonNull(check);
            long afterMillis = lastedBeyondMillis(answer);
            if (present.shows(afterMillis)) {
                endProven(answer);
                return;
            }
            Runnable giveUp = present.await(afterMillis, () -> endProven(answer));
            if (open.contains(this)) {
                heldUntil = clock.after(millisLeft(), () -> {
                    giveUp.run();
                    end(unanswered);
                });
            }
        }

        /** Executors can vouch that a transaction never ran only if their epoch outlasted its id's window. */
        private long lastedBeyondMillis(T answer) {
            return switch (answer) {
                case Answer.Expired expired -> expired.key().id().closesMillis(timing);
                case Answer.Refused refused
                when !refused.proof().isOwn() -> refused.key().id().closesMillis(timing);
                case Lasted lasted -> lasted.beyondMillis();
                default -> EpochCheck.ANY_TIME;
            };
        }

        private void endProven(T answer) {
            if (provenFloor.height() > floor().height()) {
                shownFloor.raise(new SeenHeight(floor().epoch(), provenFloor.height()));
            }
            end(answer);
        }

        private void end(T answer) {
            heldUntil.cancel();
            open.remove(this);
            caller.accept(answer);
        }

        private long millisLeft() {
            return Math.max(0, deadlineMillis - clock.steadyMillis());
        }
    }
}

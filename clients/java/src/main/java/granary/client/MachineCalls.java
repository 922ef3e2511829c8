package granary.client;

import granary.client.answer.Answer;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.transaction.TransactionKey;
import granary.runtime.HostedClient;
import granary.runtime.monitor.ThrottledLog;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Carries a {@link GranaryClient}'s calls to its machine's thread, and ends each exactly once, even if the machine stops. It is thread-safe. */
final class MachineCalls {
    /** A call on the {@link ClientMachine}, which answers exactly once. */
    interface Call<T> {
        void make(ClientMachine machine, long timeoutMillis, Consumer<T> answer);
    }

    private final HostedClient<ClientMachine> hosted;
    private final ShownFloor floor;

    /** Each open call has an action here, which ends the call if the machine stops first. */
    private final Set<Runnable> endings = ConcurrentHashMap.newKeySet();

    private final ThrottledLog log = new ThrottledLog(LoggerFactory.getLogger(GranaryClient.class));

    /** What the machine thought of the wall clock when a call last failed, or at any read since. */
    private final AtomicReference<@Nullable String> clockDoubt = new AtomicReference<>();

    MachineCalls(HostedClient<ClientMachine> hosted, ShownFloor floor) {
        this.hosted = hosted;
        this.floor = floor;
    }

    /** Call this when the machine has stopped. */
    void endAll() {
        endings.forEach(this::end);
    }

    Optional<String> obstacle() {
        return ProtocolVersions.obstacleIn(hosted.directory().epoch())
                .or(hosted.otherReleases()::explanation)
                .or(hosted::refusal)
                .or(() -> Optional.ofNullable(clockDoubt.get()));
    }

    void answered(TransactionKey key, Duration timeout, Consumer<Answer> listener, Call<Answer> call) {
        long timeoutMillis = TimeUnit.MILLISECONDS.convert(timeout);
        Runnable unknown = () -> listener.accept(new Answer.Unknown(key));
        ask(
                unknown,
                machine -> call.make(machine, timeoutMillis, answer -> {
                    if (!(answer instanceof Answer.Saved)) {
                        checkClock(machine);
                    }
                    finish(machine, unknown, () -> listener.accept(answer));
                }));
    }

    <T> CompletableFuture<T> proven(Duration timeout, Call<Optional<T>> call) {
        var future = new CompletableFuture<T>();
        long timeoutMillis = TimeUnit.MILLISECONDS.convert(timeout);
        Runnable unanswered =
                () -> future.completeExceptionally(new TimeoutException("no executor proved a fresh answer"
                        + obstacle().map(words -> ". " + words).orElse("")));
        Consumer<Optional<T>> complete =
                answer -> Thread.startVirtualThread(() -> answer.ifPresentOrElse(future::complete, unanswered));
        ask(
                unanswered,
                machine -> call.make(machine, timeoutMillis, answer -> {
                    if (answer.isEmpty() || clockDoubt.get() != null) {
                        checkClock(machine);
                    }
                    finish(machine, unanswered, () -> complete.accept(answer));
                }));
        return future;
    }

    /** An answer has no room for a reason, so the log gets it too. */
    private void checkClock(ClientMachine machine) {
        Optional<String> doubt = machine.clockDoubt();
        clockDoubt.set(doubt.orElse(null));
        doubt.ifPresent(words -> log.warn("clock", () -> words));
    }

    private void ask(Runnable ending, Consumer<ClientMachine> query) {
        endings.add(ending);
        hosted.post(query);
        if (hosted.ended().isDone()) {
            end(ending);
        }
    }

    private void end(Runnable ending) {
        if (endings.remove(ending)) {
            Thread.startVirtualThread(ending);
        }
    }

    private void finish(ClientMachine machine, Runnable ending, Runnable completion) {
        if (machine.floor() > floor.get().height()) {
            floor.raise(machine.seen());
        }
        if (endings.remove(ending)) {
            completion.run();
        }
    }
}

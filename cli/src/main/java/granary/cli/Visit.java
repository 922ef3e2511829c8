package granary.cli;

import granary.client.Answer;
import granary.client.GranaryClient;
import granary.client.Reading;
import granary.protocol.crypto.Ed25519;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.runtime.SetupException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * One command's use of a local network, as one member. Every link costs a handshake, so it first dials only a few nodes,
 * and turns to all of them if those have not answered soon. Asking twice is harmless.
 */
final class Visit implements AutoCloseable {
    private static final Duration FIRST_TRY = Duration.ofMillis(2500);

    private final Ledger network;
    private final Verifier verifier;
    private final int member;
    private final Predicate<NodeId> allowed;
    private final RememberedFloor floor;
    private final long floorHeight;
    private final ClientRuntime runtime;

    Visit(Ledger network, int member) {
        this(network, member, _ -> true);
    }

    /** It never dials the other nodes. */
    Visit(Ledger network, int member, Predicate<NodeId> allowed) {
        this.allowed = allowed;
        this.network = network;
        this.member = member;
        verifier = new Verifier(network.genesis(), Ed25519.SCHEME);
        floor = new RememberedFloor(network.dir());
        floorHeight = floor.height();
        runtime = new ClientRuntime(2);
    }

    static Duration timeout(double seconds) {
        if (!(seconds > 0 && seconds <= 86_400)) {
            throw new SetupException("--timeout must be above 0 and at most 86400 seconds");
        }
        return Duration.ofMillis((long) Math.ceil(seconds * 1000));
    }

    /** Why there may have been no answer. */
    static String advice(Ledger network) {
        return network.genesis().nodes().stream().noneMatch(network::mayBeRunning)
                ? "The ledger is not running; ./granary up resumes it."
                : "./granary status shows whether each layer has its quorum.";
    }

    /** The caller remembers the height, because it must report the outcome even if that fails. */
    Answer submit(Transaction transaction, Duration timeout) {
        return ask(
                        timeout,
                        (client, left) -> client.submit(transaction, left)
                                .thenApply(answer ->
                                        Optional.of(answer).filter(known -> !(known instanceof Answer.Unknown))))
                .orElse(new Answer.Unknown(transaction.key()));
    }

    /** Never older than what the folder has seen, and remembered in turn. */
    Optional<Reading> read(long account, Duration timeout) {
        Optional<Reading> reading = ask(
                timeout, (client, left) -> client.read(account, left).handle((read, _) -> Optional.ofNullable(read)));
        reading.ifPresent(read -> floor.raise(read.height()));
        return reading;
    }

    @Override
    public void close() {
        runtime.close();
    }

    private <T> Optional<T> ask(
            Duration timeout, BiFunction<GranaryClient, Duration, CompletableFuture<Optional<T>>> question) {
        Set<NodeId> few = GranaryClient.firstChoices(network.genesis(), member);
        CompletableFuture<Optional<T>> first = question.apply(connect(few::contains), timeout);
        Optional<T> early = first.copy()
                .completeOnTimeout(Optional.empty(), FIRST_TRY.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        if (early.isPresent() || timeout.compareTo(FIRST_TRY) <= 0) {
            return first.join();
        }
        CompletableFuture<Optional<T>> second =
                question.apply(connect(node -> node.layer() != Layer.ORDERING), timeout.minus(FIRST_TRY));
        return first.applyToEither(second, Function.identity())
                .join()
                .or(first::join)
                .or(second::join);
    }

    private GranaryClient connect(Predicate<NodeId> dialed) {
        var client = GranaryClient.connect(runtime, verifier, member, network.clientKey(member), dialed.and(allowed));
        client.raiseFloor(floorHeight);
        return client;
    }
}

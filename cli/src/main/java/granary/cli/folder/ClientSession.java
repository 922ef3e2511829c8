package granary.cli.folder;

import granary.cli.terminal.CommandDeadline;
import granary.client.GranaryClient;
import granary.client.answer.Answer;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Ed25519;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.runtime.SetupException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One command's client connection to a network, as one member. Every link costs a handshake, so the session first dials
 * only a few nodes, and hedges with all of them if those have not answered soon. Every request is safe to repeat.
 */
public final class ClientSession implements AutoCloseable {
    private static final Duration FIRST_TRY = Duration.ofMillis(2500);
    private static final Duration PAUSE = Duration.ofMillis(200);

    private final LedgerAccess ledger;
    private final Verifier verifier;
    private final int member;
    private final Predicate<NodeId> allowed;
    private final RememberedFloor floor;
    private final ClientRuntime runtime;
    private long floorHeight;
    private volatile boolean floorIsSafe;
    private boolean warned;
    private @Nullable GranaryClient nearby;
    private @Nullable GranaryClient everywhere;

    public interface Query<T> {
        CompletableFuture<T> send(GranaryClient client, Duration timeout);
    }

    public ClientSession(LedgerAccess ledger, int member) {
        this(ledger, member, _ -> true);
    }

    /** The session dials only the nodes that are allowed. */
    public ClientSession(LedgerAccess ledger, int member, Predicate<NodeId> allowed) {
        this.allowed = allowed;
        this.ledger = ledger;
        this.member = member;
        verifier = new Verifier(ledger.genesis(), Ed25519.SCHEME);
        floor = RememberedFloor.of(ledger);
        floorHeight = floor.height();
        runtime = new ClientRuntime(2);
    }

    /** Returns advice for the user about why the ledger may not have answered. */
    public static String advice(LedgerAccess ledger) {
        return ledger.genesis().nodes().stream().noneMatch(ledger::mayBeRunning)
                ? "The ledger is not running; ./granary up resumes it."
                : "./granary status shows whether each layer has its quorum.";
    }

    /** Checks the transaction's bytes and the member's key, which is all that could stop it from being sent. */
    public void prepareToSend(Transaction transaction) {
        try {
            verifier.batches()
                    .transactions(List.of(transaction.bytes()))
                    .getFirst()
                    .orThrow();
        } catch (MalformedException e) {
            throw new SetupException(e.getMessage() + ", so it cannot be sent", e);
        }
        var _ = firstToAsk();
    }

    /** Submits a transaction. The caller raises the floor, because it must report the outcome even if that fails. */
    public Answer submit(Transaction transaction, Duration timeout) {
        return answer(transaction.key(), timeout, (client, left) -> client.submit(transaction, left));
    }

    /** Queries a transaction's outcome without sending it. */
    public Answer outcome(TransactionKey key, Duration timeout) {
        Answer answer = answer(key, timeout, (client, left) -> client.outcome(key, left));
        if (answer instanceof Answer.Saved saved) {
            remember(saved.height());
        }
        return answer;
    }

    /**
     * Reads at or above the folder's floor, and then raises the floor. Returns empty if no answer was proven in time.
     */
    public <T> Optional<T> read(Duration timeout, Query<T> query) {
        Optional<T> answer = secureFloor(timeout).flatMap(left -> askOnce(left, query));
        answer.ifPresent(_ -> remember(highestSeen()));
        return answer;
    }

    /** Reads like {@link #read}, but throws if no answer was proven in time. */
    public <T> T proven(CommandDeadline deadline, Query<T> query) {
        return read(deadline.remaining(), query)
                .orElseThrow(() -> new TradeException(
                        TradeException.Reason.UNANSWERED,
                        "no executor proved a fresh answer in time. "
                                + obstacle().orElseGet(() -> advice(ledger))));
    }

    private synchronized Optional<String> obstacle() {
        return clients().flatMap(client -> client.obstacle().stream()).findFirst();
    }

    public ProofBundle proofBundle(CommandDeadline deadline) {
        return new ProofBundle(
                ledger.genesis(),
                key -> proven(deadline, (client, left) -> client.record(key, left))
                        .proof());
    }

    /**
     * Returns a client with links to all storage nodes and executors. Its user must {@link #remember} each height that
     * it shows.
     */
    public synchronized GranaryClient client() {
        if (everywhere == null) {
            everywhere = connect(node -> node.layer() != Layer.ORDERING);
        }
        return everywhere;
    }

    public synchronized void remember(long height) {
        if (height > floorHeight) {
            floor.raise(height);
            floorHeight = height;
            clients().forEach(client -> client.raiseFloor(height));
        }
    }

    /** Raises the floor for a command that must report what it has paid even if the floor cannot be written. */
    public synchronized void rememberOrWarn(long height, Consumer<String> warn) {
        try {
            remember(height);
        } catch (SetupException e) {
            client().raiseFloor(height);
            if (!warned) {
                warn.accept("granary: " + e.getMessage() + ". A later balance may be older than these transactions.");
            }
            warned = true;
        }
    }

    @Override
    public void close() {
        runtime.close();
    }

    /**
     * A floor that may have been restored lies below a seal that was made since, which takes some seconds to come.
     * Returns what is left of the timeout, or empty if that was not enough.
     */
    private Optional<Duration> secureFloor(Duration timeout) {
        OptionalLong doubtedMillis = floorIsSafe ? OptionalLong.empty() : floor.doubtedMillis();
        if (doubtedMillis.isEmpty()) {
            if (!floorIsSafe) {
                // Another command may have ended the doubt since this one read the floor.
                remember(floor.height());
            }
            floorIsSafe = true;
            return Optional.of(timeout);
        }
        long safeMillis = doubtedMillis.getAsLong() + ledger.genesis().timing().idSkewMillis();
        long startNanos = System.nanoTime();
        Supplier<Duration> left = () -> timeout.minusNanos(System.nanoTime() - startNanos);
        for (Duration time = timeout; time.isPositive(); time = left.get()) {
            var seal = askOnce(time, (client, wait) -> client.book(member, wait))
                    .filter(book -> book.seal().timeMillis() > safeMillis);
            if (seal.isPresent()) {
                floor.secure(seal.get().height());
                remember(seal.get().height());
                floorIsSafe = true;
                return Optional.of(left.get()).filter(Duration::isPositive);
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        }
        return Optional.empty();
    }

    private <T> Optional<T> askOnce(Duration timeout, Query<T> query) {
        return ask(timeout, (client, left) -> query.send(client, left).handle((read, _) -> Optional.ofNullable(read)));
    }

    private Answer answer(TransactionKey key, Duration timeout, Query<Answer> query) {
        return ask(
                        timeout,
                        (client, left) -> query.send(client, left)
                                .thenApply(answer ->
                                        Optional.of(answer).filter(known -> !(known instanceof Answer.Unknown))))
                .orElse(new Answer.Unknown(key));
    }

    private <T> Optional<T> ask(Duration timeout, Query<Optional<T>> query) {
        GranaryClient firstAsked = firstToAsk();
        CompletableFuture<Optional<T>> first = query.send(firstAsked, timeout);
        Optional<T> early = first.copy()
                .completeOnTimeout(Optional.empty(), FIRST_TRY.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        if (early.isPresent() || timeout.compareTo(FIRST_TRY) <= 0 || firstAsked.equals(client())) {
            return first.join();
        }
        CompletableFuture<Optional<T>> second = query.send(client(), timeout.minus(FIRST_TRY));
        return first.applyToEither(second, Function.identity())
                .join()
                .or(first::join)
                .or(second::join);
    }

    private synchronized GranaryClient firstToAsk() {
        if (everywhere != null) {
            return everywhere;
        }
        if (nearby == null) {
            nearby = connect(GranaryClient.firstChoices(ledger.genesis(), member)::contains);
        }
        return nearby;
    }

    private synchronized long highestSeen() {
        return clients().mapToLong(GranaryClient::floor).max().orElse(0);
    }

    private Stream<GranaryClient> clients() {
        return Stream.concat(Stream.ofNullable(nearby), Stream.ofNullable(everywhere));
    }

    private GranaryClient connect(Predicate<NodeId> dialed) {
        var client = GranaryClient.connect(runtime, verifier, member, ledger.clientKey(member), dialed.and(allowed));
        client.raiseFloor(floorHeight);
        return client;
    }
}

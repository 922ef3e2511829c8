package granary.cli.folder;

import granary.cli.ending.ThisTry;
import granary.cli.terminal.CommandDeadline;
import granary.client.GranaryClient;
import granary.client.SeenHeight;
import granary.client.answer.Answer;
import granary.client.keys.KeyProgress;
import granary.client.keys.PaymentKeys;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.localnet.CommandName;
import granary.member.ceremony.MemberFolder;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.InactiveVersionException;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.keys.KeyLog;
import granary.protocol.membership.Directory;
import granary.protocol.register.LeafRange;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import granary.runtime.SetupException;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
    /** The folder, in a member's, where commands cache its payment keys. */
    public static final String KEY_CACHE = "key-cache";

    private static final Duration FIRST_TRY = Duration.ofMillis(2500);
    private static final Duration BETWEEN_PROGRESS_LINES = Duration.ofSeconds(1);

    private final LedgerAccess ledger;
    private final Verifier verifier;
    private final int member;
    private final Optional<NodeId> giverOfReceipts;
    private final RememberedFloor floor;
    private final ClientRuntime runtime;
    private final Map<KeyLog, PaymentKeys> keyLogs = new EnumMap<>(KeyLog.class);
    private final Consumer<Transaction> recorder = ThisTry.recorder();
    private SeenHeight remembered;
    private boolean warned;

    /** A command's reads reflect what was saved when it began, so it finds the present only once. */
    private volatile boolean floorIsPresent;

    private @Nullable GranaryClient nearby;
    private @Nullable GranaryClient everywhere;

    public interface Query<T> {
        CompletableFuture<T> send(GranaryClient client, Duration timeout);
    }

    public ClientSession(LedgerAccess ledger, int member) {
        this(ledger, member, Optional.empty());
    }

    /** Makes a session whose {@link #submit} takes its answer only from that executor, if one is given. */
    public ClientSession(LedgerAccess ledger, int member, Optional<NodeId> giverOfReceipts) {
        this.giverOfReceipts = giverOfReceipts;
        this.ledger = ledger;
        this.member = member;
        verifier = ledger.verifier();
        floor = RememberedFloor.of(ledger);
        remembered = floor.seen();
        runtime = new ClientRuntime(2);
    }

    /** Returns advice for the user about why the ledger may not have answered. */
    public static String advice(LedgerAccess ledger) {
        return ledger.epoch().nodes().stream().noneMatch(ledger::mayBeRunning)
                ? "The ledger is not running; " + CommandName.TYPED + " up resumes it."
                : CommandName.TYPED + " status shows whether each layer has its quorum."
                        + (ledger instanceof MemberLedgerAccess
                                ? " No node answers a key that a charter has taken away."
                                : "");
    }

    /** Checks the transaction's bytes and the member's key, which is all that could stop it from being sent. */
    public void prepareToSend(Transaction transaction) {
        MemberFolder.requireMember(member);
        // This folder may not have heard of an activation yet, so the client judges the version.
        if (verifier.batches().transactions(List.of(transaction.bytes())).getFirst()
                        instanceof Rejected<Transaction>(Fault fault)
                && fault != Fault.INACTIVE_VERSION) {
            throw new SetupException(fault.explanation() + ", so it cannot be sent");
        }
        var _ = firstToAsk();
    }

    /** Submits a transaction. The caller raises the floor, because it must report the outcome even if that fails. */
    public Answer submit(Transaction transaction, Duration timeout) {
        return giverOfReceipts
                .map(only -> connect(node -> node.layer() == Layer.STORAGE || node.equals(only))
                        .submit(transaction, timeout)
                        .join())
                .orElseGet(
                        () -> answer(transaction.key(), timeout, (client, left) -> client.submit(transaction, left)));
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
        Supplier<Duration> timeLeft = PaymentKeys.within(timeout);
        floorIsPresent = floorIsPresent || raiseFloorToPresent(timeout);
        Optional<T> answer = floorIsPresent
                ? askOnce(timeLeft.get(), (client, left) -> query.send(client.atFloor(), left))
                : Optional.empty();
        answer.ifPresentOrElse(_ -> remember(latestSeen().height()), this::requireCurrentRelease);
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

    /** Returns how long it is until that ledger time, or 0 if it has come. The local clock may be slow, so the ledger is asked too. */
    public long millisUntil(long ledgerMillis, CommandDeadline deadline) {
        if (ledgerMillis <= System.currentTimeMillis()) {
            return 0;
        }
        long sealedMillis = read(deadline.remaining(), (client, left) -> client.read(LeafRange.of(0), left))
                .map(reading -> reading.seal().timeMillis())
                .orElse(0L);
        return Math.max(0, ledgerMillis - Math.max(sealedMillis, System.currentTimeMillis()));
    }

    /** Throws if a client has stopped for lack of the ledger's version of the protocol, so that nobody waits for it. */
    public synchronized void requireCurrentRelease() {
        clients().forEach(client -> ProtocolVersions.require(client.directory().epoch()));
    }

    private synchronized Optional<String> obstacle() {
        return clients().flatMap(client -> client.obstacle().stream()).findFirst();
    }

    /** The newest epoch that the folder or any of this session's clients knows of. */
    public synchronized Epoch epoch() {
        return clients()
                .map(GranaryClient::epoch)
                .max(Comparator.comparingLong(Epoch::number))
                .orElseGet(ledger::epoch);
    }

    /** The epoch that the ledger had reached when the command began, or a later one. */
    public Epoch presentEpoch(CommandDeadline deadline) {
        if (!floorIsPresent) {
            var _ = proven(deadline, GranaryClient::caughtUp);
        }
        return epoch();
    }

    public ProofBundle proofBundle(CommandDeadline deadline) {
        return new ProofBundle(
                ledger.genesis(),
                () -> presentEpoch(deadline),
                key -> proven(deadline, (client, left) -> client.record(key, left))
                        .proof(),
                (account, sequence) -> {
                    // Only some executors keep the index, so all are dialled.
                    var _ = client();
                    return proven(
                                    deadline,
                                    (client, left) -> client.feed(account.member(), sequence, Duration.ZERO, left))
                            .first();
                });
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

    /**
     * Returns one of the member's key logs, once the folder's cache has all of it. The timeout bounds how long the ledger
     * may be silent, and not how long the log takes to read. It is closed with this session.
     */
    public PaymentKeys paymentKeys(KeyLog log, Duration timeout, Consumer<String> progress) {
        PaymentKeys keys = keyLogs.computeIfAbsent(
                log, _ -> PaymentKeys.open(ledger.dir().resolve(KEY_CACHE), client(), ledger.claimant(member, log)));
        Supplier<Duration> timeLeft = PaymentKeys.within(timeout);
        while (true) {
            long read = keys.progress().read();
            try {
                var _ = keys.view(PaymentKeys.within(BETWEEN_PROGRESS_LINES));
                return keys;
            } catch (TradeException e) {
                requireCurrentRelease();
                KeyProgress now = keys.progress();
                if (now.awaitsUpgrade()) {
                    throw e;
                } else if (now.read() > read) {
                    progress.accept("Reading the member's payment keys: %,d of %,d.".formatted(now.read(), now.size()));
                    timeLeft = PaymentKeys.within(timeout);
                } else if (!timeLeft.get().isPositive()) {
                    throw new TradeException(e.reason(), e.getMessage() + ". " + advice(ledger));
                }
            }
        }
    }

    /** Stores a height that one of this session's clients has seen, as far as no handover has ruled it out since. */
    public synchronized void remember(long height) {
        SeenHeight latest = latestSeen();
        var shown = new SeenHeight(latest.epoch(), Math.min(height, latest.height()));
        if (shown.isAfter(remembered)) {
            shareFloor();
            floor.raise(shown);
            remembered = shown;
        }
    }

    /** Raises the floor for a command that must report what it has paid even if the floor cannot be written. */
    public synchronized void rememberOrWarn(long height, Consumer<String> warn) {
        try {
            remember(height);
        } catch (SetupException e) {
            if (!warned) {
                warn.accept("granary: " + e.getMessage() + ". A later balance may be older than these transactions.");
            }
            warned = true;
        }
    }

    @Override
    public void close() {
        ledger.learn(newestSource().directory());
        keyLogs.values().forEach(PaymentKeys::close);
        runtime.close();
    }

    private boolean raiseFloorToPresent(Duration timeout) {
        Optional<Long> present = askOnce(timeout, GranaryClient::raiseFloorToPresent);
        present.ifPresent(_ -> shareFloor());
        return present.isPresent();
    }

    private synchronized void shareFloor() {
        SeenHeight latest = latestSeen();
        clients().forEach(client -> client.raiseFloor(latest));
    }

    private <T> Optional<T> askOnce(Duration timeout, Query<T> query) {
        return ask(timeout, (client, left) -> query.send(client, left).handle(ClientSession::unlessUnanswered));
    }

    /** Waiting longer would not help a read that the ledger's version lacks, so that failure is passed on. */
    private static <T> Optional<T> unlessUnanswered(@Nullable T read, @Nullable Throwable failure) {
        if (failure != null && failure.getCause() instanceof InactiveVersionException inactive) {
            throw inactive;
        }
        return Optional.ofNullable(read);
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
            Set<NodeId> first = GranaryClient.firstChoices(ledger.epoch(), member);

            nearby = connect(node -> first.contains(node) || node.layer() == Layer.EXECUTION);
        }
        return nearby;
    }

    private synchronized SeenHeight latestSeen() {
        return clients().map(GranaryClient::seen).reduce(remembered, (one, other) -> other.isAfter(one) ? other : one);
    }

    private Stream<GranaryClient> clients() {
        return Stream.concat(Stream.ofNullable(nearby), Stream.ofNullable(everywhere));
    }

    /** No client can be made in an epoch whose version this release lacks, and a sent transaction must still get its answer. */
    private synchronized DirectorySource newestSource() {
        DirectorySource known = ledger.directorySource();
        Directory newest = clients()
                .map(GranaryClient::directory)
                .filter(learnt -> ProtocolVersions.obstacleIn(learnt.epoch()).isEmpty())
                .reduce(
                        known.directory(),
                        (one, other) -> other.epoch().number() > one.epoch().number() ? other : one);
        return new DirectorySource(newest, known.file(), known.contacts());
    }

    private GranaryClient connect(Predicate<NodeId> dialed) {
        var client = GranaryClient.connect(runtime, newestSource(), member, ledger.clientKey(member), dialed);
        client.raiseFloor(latestSeen());
        client.beforeSubmitting(recorder);
        return client;
    }
}

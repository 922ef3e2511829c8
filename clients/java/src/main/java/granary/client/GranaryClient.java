package granary.client;

import granary.client.MachineCalls.Call;
import granary.client.answer.AccountReading;
import granary.client.answer.Answer;
import granary.client.answer.KeyLogReading;
import granary.client.answer.RangeReading;
import granary.client.answer.RecordReading;
import granary.client.answer.StatementAnswer;
import granary.client.answer.StatementSize;
import granary.client.answer.WholeStateReading;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.InactiveVersionException;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.keys.KeyLog;
import granary.protocol.list.ListPage;
import granary.protocol.list.ListQuery;
import granary.protocol.list.Selection;
import granary.protocol.membership.Directory;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.register.Asset;
import granary.protocol.register.Catalogue;
import granary.protocol.register.Hold;
import granary.protocol.register.LeafRange;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.RefusalPage;
import granary.protocol.state.RefusalQuery;
import granary.protocol.statement.AccountStatement;
import granary.protocol.statement.AssetFeedPage;
import granary.protocol.statement.EntryPlace;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import granary.runtime.HostedClient;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The verifying client, through which one member's applications submit transactions and read the ledger. It retries,
 * fails over and checks every proof by itself, and is thread-safe. Each future completes on a virtual thread of its
 * own, so what a caller chains to it may block.
 */
public final class GranaryClient implements AutoCloseable {
    /** How long a new client of an admitted member waits for the handover that admitted it. */
    private static final Duration ADMISSION_WAIT = Duration.ofSeconds(30);

    /** How often it looks whether that handover has come. */
    private static final Duration ADMISSION_POLL = Duration.ofMillis(20);

    private final HostedClient<ClientMachine> hosted;
    private final AtomicReference<Verifier> newest;
    private final ShownFloor floor;
    private final AtomicLong freshReads;
    private final MachineCalls calls;
    private final List<Consumer<Transaction>> submissionListeners;
    private final boolean readsPresent;

    private GranaryClient(HostedClient<ClientMachine> hosted, AtomicReference<Verifier> newest, ShownFloor floor) {
        this.newest = newest;
        this.hosted = hosted;
        this.floor = floor;
        freshReads = new AtomicLong();
        calls = new MachineCalls(hosted, floor);
        submissionListeners = new CopyOnWriteArrayList<>();
        readsPresent = true;
    }

    private GranaryClient(GranaryClient viewed) {
        newest = viewed.newest;
        hosted = viewed.hosted;
        floor = viewed.floor;
        freshReads = viewed.freshReads;
        calls = viewed.calls;
        submissionListeners = viewed.submissionListeners;
        readsPresent = false;
    }

    /**
     * Makes a client that keeps links to all storage nodes and executors, without waiting for them. Many clients may
     * share one runtime. Take the source from {@link DirectorySource#besideGenesis}, which stores the handovers, so that
     * retired keys cannot fool the client after a restart. If the source is from before the member's admission, this waits
     * up to 30 seconds for that handover, so that the {@link #epoch} knows the member.
     */
    public static GranaryClient connect(ClientRuntime runtime, DirectorySource source, int member, Signer clientKey) {
        return connect(runtime, source, member, clientKey, node -> node.layer() != Layer.ORDERING);
    }

    /** Makes a client that dials only some nodes. Its answers are just as safe, but it tolerates fewer failures. Unless it dials as many executors as saving needs, it can read only {@link #atFloor}. */
    public static GranaryClient connect(
            ClientRuntime runtime, DirectorySource source, int member, Signer clientKey, Predicate<NodeId> dialed) {
        Verifier verifier = source.directory().verifier();
        ProtocolVersions.require(verifier.epoch());
        var newest = new AtomicReference<>(verifier);
        var floor = new ShownFloor(verifier.epoch());
        Consumer<Verifier> entered = next -> {
            newest.set(next);
            floor.enter(next.epoch());
        };
        var client = new GranaryClient(
                runtime.host(
                        source,
                        clientKey,
                        dialed,
                        host -> new ClientMachine(
                                verifier.in(host.membership().epoch()), member, clientKey, host, entered)),
                newest,
                floor);
        var _ = client.hosted.ended().whenComplete((_, _) -> client.calls.endAll());
        client.awaitAdmission(member, clientKey);
        return client;
    }

    /** A known key with a wrong number needs no wait. */
    private void awaitAdmission(int member, Signer clientKey) {
        long deadlineNanos = System.nanoTime() + ADMISSION_WAIT.toNanos();
        while (!ClientId.isObserver(member)
                && member >= epoch().members().size()
                && !epoch().clients().containsKey(clientKey.publicKey())
                && !hosted.ended().isDone()
                && !Thread.currentThread().isInterrupted()
                && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(ADMISSION_POLL.toNanos());
        }
    }

    /** Returns the executors, and the disperser that a member asks first, which suffice while nothing fails. */
    public static Set<NodeId> firstChoices(Epoch epoch, int member) {
        var nodes = new TreeSet<>(epoch.execution().nodes());
        nodes.addAll(
                epoch.disperserOf(member).map(List::of).orElse(epoch.storage().nodes()));
        return nodes;
    }

    /**
     * Submits a transaction. The future never fails: a timeout, or closing the client, gives {@link Answer.Unknown}. A
     * transaction that is already pending or done gets the same outcome, height and position. A transaction whose id is
     * dated in the future is held here until it may run, so the timeout must reach that far.
     */
    public CompletableFuture<Answer> submit(Transaction transaction, Duration timeout) {
        var future = new CompletableFuture<Answer>();
        submit(transaction, timeout, answer -> Thread.startVirtualThread(() -> future.complete(answer)));
        return future;
    }

    /**
     * Submits without a thread for each answer, for callers that send thousands a second. The listener is called once,
     * mostly on the client's own thread, so it must neither block nor throw.
     */
    public void submit(Transaction transaction, Duration timeout, Consumer<Answer> listener) {
        submissionListeners.forEach(each -> each.accept(transaction));
        calls.answered(
                transaction.key(),
                timeout,
                listener,
                (machine, millis, answer) -> machine.submit(transaction, millis, answer));
    }

    /** Shows this listener each transaction before it is submitted. */
    public void beforeSubmitting(Consumer<Transaction> listener) {
        submissionListeners.add(listener);
    }

    /**
     * Waits for the outcome of a transaction that anybody may have sent, which is how a payee gets its receipt. Nothing
     * is submitted. The future never fails: a timeout gives {@link Answer.Unknown}.
     */
    public CompletableFuture<Answer> outcome(TransactionKey key, Duration timeout) {
        var future = new CompletableFuture<Answer>();
        calls.answered(
                key,
                timeout,
                answer -> Thread.startVirtualThread(() -> future.complete(answer)),
                (machine, millis, answer) -> machine.outcome(key, millis, answer));
        return future;
    }

    /**
     * Returns a view of this client whose reads reflect only what it has itself seen saved or read. They are for the later steps of a
     * task whose first read has found the present, and need only one executor. Closing either closes both.
     */
    public GranaryClient atFloor() {
        return new GranaryClient(this);
    }

    /**
     * Reads neighbouring records, which reflect all that anybody had seen saved when the call began. Fails with a
     * {@link TimeoutException} unless as many executors answer as saving needs, and one proves it in time.
     */
    public CompletableFuture<RangeReading> read(LeafRange range, Duration timeout) {
        return fresh(timeout, (machine, millis, answer) -> machine.read(range, millis, answer));
    }

    /** Reads an account, or proof that there is none. Every read below is as fresh as {@link #read}. */
    public CompletableFuture<AccountReading> account(long number, Duration timeout) {
        return readsPresent
                ? fresh(timeout, (machine, millis, answer) -> machine.accountWithOthers(number, millis, answer))
                : fresh(timeout, (machine, millis, answer) -> machine.account(number, millis, answer));
    }

    public CompletableFuture<RecordReading<Asset>> asset(AssetId id, Duration timeout) {
        return lookup(new RecordKey.OfAsset(id), Asset.class, timeout);
    }

    /** Reads a hold. A hold that has ended stays in the register until its member needs the room. */
    public CompletableFuture<RecordReading<Hold>> hold(HoldId id, Duration timeout) {
        return lookup(new RecordKey.OfHold(id), Hold.class, timeout);
    }

    public CompletableFuture<RecordReading<MemberBook>> book(int member, Duration timeout) {
        return lookup(new RecordKey.OfBook(member), MemberBook.class, timeout);
    }

    /** Reads a member's catalogue. A member that has defined no asset has none. */
    public CompletableFuture<RecordReading<Catalogue>> catalogue(int member, Duration timeout) {
        return lookup(new RecordKey.OfCatalogue(member), Catalogue.class, timeout);
    }

    /** Reads whichever kind of record the key names. */
    public CompletableFuture<RecordReading<RegisterRecord>> record(RecordKey key, Duration timeout) {
        return lookup(key, RegisterRecord.class, timeout);
    }

    /** Reads many records, and returns their proofs in order. Accounts and holds cost far less in this way than singly. */
    public CompletableFuture<List<RecordProof>> records(List<RecordKey> keys, Duration timeout) {
        List<RecordKey> wanted = List.copyOf(keys);
        wanted.forEach(RecordKey::encode);
        return fresh(timeout, (machine, millis, answer) -> machine.records(wanted, millis, answer));
    }

    /** Reads every record under one seal. That takes many reads, so it times out unless the ledger is quiet. */
    public CompletableFuture<WholeStateReading> wholeState(Duration timeout) {
        return MultiStepCall.start(
                timeout, call -> new WholeStateReader(range -> read(range, call.remaining())).take());
    }

    /** Calls {@link #feed(int, long, Duration, Duration)} with a wait of one second for new entries. */
    public CompletableFuture<FeedPage> feed(int member, long cursor, Duration timeout) {
        return feed(member, cursor, Duration.ofSeconds(1), timeout);
    }

    /**
     * Reads the next page of all the entries of a member's accounts, under a seal at or above the {@link #floor}. Start
     * from cursor 0, and go on from each page's {@link FeedPage#nextCursor}: nothing is skipped or repeated. If there
     * is nothing new within the wait, which is cut to two seconds, the page is empty. It times out as a read does, and
     * also if no executor keeps an index of those entries.
     */
    public CompletableFuture<FeedPage> feed(int member, long cursor, Duration wait, Duration timeout) {
        if (member >>> 16 != 0 || cursor < 0) {
            throw new IllegalArgumentException("there is no cursor " + cursor + " in a feed of member " + member);
        }
        long waitMillis = TimeUnit.MILLISECONDS.convert(wait);
        return reading(timeout, (machine, millis, answer) -> machine.feed(member, cursor, waitMillis, millis, answer));
    }

    /**
     * Reads every entry of an account from one ledger time until just before another. The result is empty if there is
     * no such account. If the ledger has not reached the end of the period, the period is cut at a seal at or above the
     * {@link #floor}, and the statement says so; {@code Long.MAX_VALUE} means until now. It times out as {@link #feed}
     * does.
     */
    public CompletableFuture<Optional<AccountStatement>> statement(
            long account, long fromMillis, long toMillis, Duration timeout) {
        return statement(account, fromMillis, toMillis, Integer.MAX_VALUE, timeout)
                .thenApply(found -> found instanceof StatementAnswer.Proven(AccountStatement statement)
                        ? Optional.of(statement)
                        : Optional.empty());
    }

    /**
     * Reads a statement of at most {@code maxEntries} entries, for a caller whose memory is bounded. The future fails
     * with a timeout in place of {@link StatementAnswer.Unanswered}.
     */
    public CompletableFuture<StatementAnswer> statement(
            long account, long fromMillis, long toMillis, int maxEntries, Duration timeout) {
        return statement(account, fromMillis, toMillis, StatementSize.whole(maxEntries), timeout);
    }

    /** Does the same, or reads only the period's latest page if the size says so. */
    public CompletableFuture<StatementAnswer> statement(
            long account, long fromMillis, long toMillis, StatementSize size, Duration timeout) {
        if (fromMillis < 0 || fromMillis > toMillis) {
            throw new IllegalArgumentException("there is no period from " + fromMillis + " to " + toMillis);
        }
        return reading(
                timeout,
                (machine, millis, answer) -> machine.statement(
                        account,
                        fromMillis,
                        toMillis,
                        size,
                        millis,
                        found -> answer.accept(
                                Optional.of(found).filter(some -> !(some instanceof StatementAnswer.Unanswered)))));
    }

    /**
     * Reads the page of a member's key log that starts at an index, under a seal at or above the {@link #floor} at which
     * the log has at least that many entries. If there is nothing new within the wait, which is cut to two seconds, the page is empty, under the
     * newest seal. Eight pages may be asked for at once. It times out as a read does.
     */
    public CompletableFuture<KeyLogReading> keyLog(int member, KeyLog log, long from, Duration wait, Duration timeout) {
        if (member >>> 16 != 0 || from < 0) {
            throw new IllegalArgumentException("there is no entry " + from + " in a key log of member " + member);
        }
        var key = new RecordKey.OfKeyLog(member, log);
        long waitMillis = TimeUnit.MILLISECONDS.convert(wait);
        return calls.proven(
                timeout, (machine, millis, answer) -> machine.keyLog(key, from, waitMillis, millis, answer));
    }

    /**
     * Reads the next page of all the entries of an asset's accounts, at whichever member. Start from {@link
     * EntryPlace#FIRST}, and go on from each page's {@link AssetFeedPage#nextCursor}. A page covers about 8,000 of the whole
     * ledger's entries, so it may be empty although more follow. It waits for the cursor's block and times out as {@link #feed} does.
     */
    public CompletableFuture<AssetFeedPage> assetFeed(
            AssetId asset, EntryPlace cursor, Duration wait, Duration timeout) {
        long waitMillis = TimeUnit.MILLISECONDS.convert(wait);
        return readingInThirdVersion(
                "an asset's feed",
                timeout,
                (machine, millis, answer) -> machine.assetFeed(asset, cursor, waitMillis, millis, answer));
    }

    /**
     * Reads a page of a list, with at most {@code limit} records and at or above the {@link #floor}. Start from {@link
     * Selection#start}, and go on from each page's {@link ListPage#next} until that is empty. It times out unless more than
     * a third of the executors sign the same keys.
     */
    public CompletableFuture<ListPage> list(Selection selection, RecordKey cursor, int limit, Duration timeout) {
        if (limit < 1 || limit > ListPage.FULL) {
            throw new IllegalArgumentException("a page has 1 to " + ListPage.FULL + " records");
        }
        var first = new ListQuery(selection, cursor, limit, 0);
        return readingInThirdVersion(
                "a list", timeout, (machine, millis, answer) -> machine.list(first, millis, answer));
    }

    /** Reads a page of all members' refusals. It times out unless more than a third of the executors give the same. */
    public CompletableFuture<RefusalPage> refusals(RefusalQuery query, Duration timeout) {
        return calls.proven(timeout, (machine, millis, answer) -> machine.refusals(query, millis, answer));
    }

    /** Returns the newest epoch whose handover the client has verified. A proof file needs it, to carry the handovers. */
    public Epoch epoch() {
        return verifier().epoch();
    }

    /**
     * Returns the number of an epoch that had not ended when this call began. What its executors had proven by then cannot
     * have come from retired keys. It times out unless a quorum of storage nodes answers, or blocks go on being made.
     */
    public CompletableFuture<Long> confirmEpoch(Duration timeout) {
        return calls.proven(timeout, ClientMachine::confirmEpoch);
    }

    /**
     * Fails with an {@link InactiveVersionException} unless the ledger runs that version of the protocol, or a later one. Before it
     * fails it confirms the epoch, since this client may have missed the activation.
     *
     * @param feature what needs the version, in words that begin a sentence
     */
    public CompletableFuture<Void> requireVersion(int version, String feature, Duration timeout) {
        return version <= epoch().version()
                ? CompletableFuture.completedFuture(null)
                : confirmEpoch(timeout).thenAccept(_ -> ProtocolVersions.requireActive(epoch(), version, feature));
    }

    /** Returns the verifier of that {@link #epoch}. */
    public Verifier verifier() {
        return Objects.requireNonNull(newest.get());
    }

    /** Returns the handovers and addresses that the client has learnt, from which another client can start. */
    public Directory directory() {
        return hosted.directory();
    }

    /** Returns the highest height that this client has seen saved or read. It falls only if a handover rules that height out. */
    public long floor() {
        return seen().height();
    }

    /** Returns the {@link #floor} with its epoch, for another client of the same reader. */
    public SeenHeight seen() {
        return floor.get();
    }

    /**
     * Returns a header of that ledger time or later, with its finalization. It shows a third party that the epoch went on
     * until then. If none is at hand the answer is empty at once, and one is fetched for a later call.
     */
    public CompletableFuture<Optional<Tip>> tipSince(long millis) {
        return calls.proven(
                Duration.ZERO, (machine, _, answer) -> answer.accept(Optional.of(machine.tipSince(millis))));
    }

    /** Returns how many reads of the present state have been proven so far, for all of this client's callers. */
    public long freshReads() {
        return freshReads.get();
    }

    /**
     * Raises the floor above all that anybody has seen saved so far, and returns it. Every read but {@link #keyLog}
     * begins with this. It times out unless as many executors answer as saving needs.
     */
    public CompletableFuture<Long> raiseFloorToPresent(Duration timeout) {
        return calls.proven(timeout, ClientMachine::raiseFloorToPresent);
    }

    /** Returns {@link #atFloor} once this client's floor is as high as a read would make it, so that a task of many reads waits only once. */
    public CompletableFuture<GranaryClient> caughtUp(Duration timeout) {
        return readsPresent
                ? raiseFloorToPresent(timeout).thenApply(_ -> atFloor())
                : CompletableFuture.completedFuture(this);
    }

    /** Restores the floor that the same reader had reached in an earlier process. It binds every later read. */
    public void raiseFloor(long height) {
        raiseFloor(new SeenHeight(ShownFloor.ANY_EPOCH, height));
    }

    /** Raises the floor to what another client has {@link #seen}, for as long as no handover rules that out. */
    public void raiseFloor(SeenHeight seen) {
        hosted.post(machine -> machine.raiseFloor(seen));
        floor.raise(seen);
    }

    /** Says why calls may go unanswered, if the client knows of a cause that waiting will not remove. */
    public Optional<String> obstacle() {
        return calls.obstacle();
    }

    /** Whether more nodes than may lie do not know this client's key, as after a charter has replaced it. */
    public boolean isKeyRefused() {
        return hosted.isKeyRefused();
    }

    /** Whether that node turned this client away when it was last reached, as it does if the member has too many connections. */
    public boolean isRefusedBy(NodeId node) {
        return hosted.isRefusedBy(node);
    }

    /**
     * Completes when the client has stopped, after which no call is answered. If that was not by {@link #close}, it fails: with a
     * {@link granary.protocol.genesis.ReleaseTooOldException} if a charter has activated a version that this release lacks.
     */
    public CompletableFuture<Void> ended() {
        return hosted.ended().whenCompleteAsync((_, _) -> {}, Thread::startVirtualThread);
    }

    /** Returns the client's metrics, such as bytes sent, retries and faults caught in peers. */
    public SortedMap<String, Long> metrics() {
        return hosted.metrics();
    }

    /** Closes the client without waiting. A transaction that was sent may still run. */
    @Override
    public void close() {
        hosted.close();
    }

    private <T extends RegisterRecord> CompletableFuture<RecordReading<T>> lookup(
            RecordKey key, Class<T> type, Duration timeout) {
        // A key that cannot be encoded must fail its caller here, and not stop the machine.
        var _ = key.encode();
        return fresh(timeout, (machine, millis, answer) -> machine.lookup(key, type, millis, answer));
    }

    private <T> CompletableFuture<T> fresh(Duration timeout, Call<Optional<T>> call) {
        return reading(
                timeout,
                (machine, millis, answer) -> call.make(machine, millis, found -> {
                    found.ifPresent(_ -> freshReads.incrementAndGet());
                    answer.accept(found);
                }));
    }

    private <T> CompletableFuture<T> reading(Duration timeout, Call<Optional<T>> call) {
        Call<Optional<T>> atPresent = (machine, millis, answer) -> machine.atPresent(
                millis, left -> call.make(machine, left, answer), () -> answer.accept(Optional.empty()));
        return calls.proven(timeout, readsPresent ? atPresent : call);
    }

    /** An executor of an earlier release would not understand the request. */
    private <T> CompletableFuture<T> readingInThirdVersion(String feature, Duration timeout, Call<Optional<T>> call) {
        long beganNanos = System.nanoTime();
        return requireVersion(ProtocolVersions.THIRD, feature, timeout)
                .thenCompose(_ -> reading(timeout.minusNanos(System.nanoTime() - beganNanos), call));
    }
}

package granary.client;

import granary.client.answer.AccountReading;
import granary.client.answer.Answer;
import granary.client.answer.KeyLogReading;
import granary.client.answer.RangeReading;
import granary.client.answer.RecordReading;
import granary.client.answer.StatementAnswer;
import granary.client.answer.StatementSize;
import granary.client.outcome.LapsedTransactions;
import granary.client.outcome.OpenOutcomeQueries;
import granary.client.outcome.OutcomeResolver;
import granary.client.outcome.TransactionWatcher;
import granary.client.peer.ClockCheck;
import granary.client.peer.EpochCheck;
import granary.client.peer.ExecutorSelector;
import granary.client.peer.Floor;
import granary.client.peer.LedgerClock;
import granary.client.peer.LinkProbe;
import granary.client.peer.PeerHealth;
import granary.client.peer.ResponseVerifier;
import granary.client.peer.WatchCounter;
import granary.client.read.PresentHeight;
import granary.client.read.RangeQuery;
import granary.client.read.Readers;
import granary.client.submit.EarlyTransactions;
import granary.client.submit.PendingTransaction;
import granary.client.submit.ReceiptWatcher;
import granary.client.submit.RetryingSender;
import granary.client.submit.SendWindow;
import granary.client.submit.TransactionOutbox;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.list.ListPage;
import granary.protocol.list.ListQuery;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage.LaneShared;
import granary.protocol.message.StorageMessage.LaneSuspended;
import granary.protocol.message.StorageMessage.PiecesWanted;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.port.HostScope;
import granary.protocol.port.Machine;
import granary.protocol.register.LeafRange;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.RefusalPage;
import granary.protocol.state.RefusalQuery;
import granary.protocol.statement.AssetFeedPage;
import granary.protocol.statement.EntryPlace;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Verifier;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The client's single-threaded state machine, which submits transactions and verifies reads for one member. Call it
 * only on its own thread, where it also runs each callback, exactly once. Applications use {@link GranaryClient}.
 */
public final class ClientMachine implements Machine {
    /** Ledger time may be a second ahead of honest clocks, and this client's clock a second behind them. */
    private static final long CLOCKS_APART_MILLIS = 2000;

    private final int member;
    private final Signer memberKey;
    private final Host lifelongHost;
    private final Consumer<Verifier> entered;
    private final int networkTag;
    private boolean onlyReads;
    private final PeerHealth peerHealth;
    private final LedgerClock ledger;
    private final ClockCheck clockCheck;
    private final OpenCalls calls;

    // The rest lives for one epoch.
    private Verifier verifier;
    private HostScope scope;
    private EpochCheck epochCheck;
    private Host host;
    private Floor floor;
    private RetryingSender sender;
    private OutcomeRouter router;
    private ReceiptWatcher receiptWatcher;
    private TransactionOutbox outbox;
    private LapsedTransactions lapsed;
    private LapsedTransactions lapsedClaims;
    private EarlyTransactions earlyTransactions;
    private TransactionWatcher transactionWatcher;
    private Readers readers;

    /** @param memberKey the present client key of the member. It signs the headers of the member's own batches */
    public ClientMachine(Verifier verifier, int member, Signer memberKey, Host host) {
        this(verifier, member, memberKey, host, _ -> {});
    }

    /** @param entered is given each epoch's verifier, before any answer of that epoch */
    ClientMachine(Verifier verifier, int member, Signer memberKey, Host host, Consumer<Verifier> entered) {
        this.entered = entered;
        this.verifier = verifier;
        this.member = member;
        this.memberKey = memberKey;
        lifelongHost = host;
        networkTag = TransactionBody.networkTag(verifier.epoch());
        peerHealth = new PeerHealth(host);
        ledger = new LedgerClock(host.clock(), verifier.epoch().timing());
        clockCheck = new ClockCheck(host.clock());
        calls = new OpenCalls(host.clock(), verifier.epoch());
        beginEpoch(Optional.empty());
    }

    /** Starts afresh in a new epoch, and makes every open call again. Whatever was under way in the old one is dropped. */
    @Override
    public void enter(Epoch epoch) {
        scope.close();
        verifier = verifier.in(epoch);
        beginEpoch(Optional.of(readers.present));
    }

    private void beginEpoch(Optional<PresentHeight> earlier) {
        Epoch epoch = verifier.epoch();
        entered.accept(verifier);
        onlyReads = ClientId.isObserver(epoch.clients().getOrDefault(memberKey.publicKey(), member));
        scope = new HostScope(lifelongHost);
        host = scope.host();
        peerHealth.enter(epoch);
        ledger.enter(epoch);
        floor = new Floor();
        var responseVerifier = new ResponseVerifier(verifier, host, peerHealth, ledger);
        sender = new RetryingSender(
                verifier,
                member,
                memberKey,
                host,
                peerHealth,
                ledger,
                (pending, fault) -> outbox.invalid(pending, fault));
        var watches = new WatchCounter(host.network(), epoch.capacity());
        var watching = host.with(watches);
        receiptWatcher = new ReceiptWatcher(watching, epoch, member, new ExecutorSelector(epoch, member, peerHealth));
        var window = new SendWindow(epoch, member, host.clock());
        lapsed = new LapsedTransactions(watching, epoch.timing(), new ExecutorSelector(epoch, member, peerHealth));
        lapsedClaims =
                new LapsedTransactions(watching, epoch.timing(), new ExecutorSelector(epoch, member, peerHealth));
        outbox = new TransactionOutbox(
                epoch.timing(), host, ledger, window, sender, receiptWatcher, lapsed, lapsedClaims);
        earlyTransactions = new EarlyTransactions(host.clock(), ledger, epoch.timing(), window);
        transactionWatcher = new TransactionWatcher(
                watching,
                epoch.timing(),
                new ExecutorSelector(epoch, member, peerHealth),
                earlyTransactions::nowMillis);
        router = new OutcomeRouter(host, ledger, watches, receiptWatcher, transactionWatcher);
        router.add(resolverOf(outbox, responseVerifier), () -> false);
        router.add(resolverOf(transactionWatcher, responseVerifier), transactionWatcher::isIdle);
        router.add(resolverOf(lapsed, responseVerifier), lapsed::isIdle);
        router.add(resolverOf(lapsedClaims, responseVerifier), lapsedClaims::isIdle);
        readers = new Readers(verifier, member, host, responseVerifier, peerHealth, ledger, floor);
        earlier.ifPresent(readers.present::succeed);
        epochCheck = new EpochCheck(verifier, host, responseVerifier, peerHealth, ledger);
        calls.enter(epoch, epochCheck, floor);
    }

    private OutcomeResolver<?> resolverOf(OpenOutcomeQueries<?> open, ResponseVerifier responseVerifier) {
        return new OutcomeResolver<>(verifier, responseVerifier, peerHealth, ledger, floor, open);
    }

    /** Submits a transaction. One that is already pending or done gets the same outcome, height and position. */
    public void submit(Transaction transaction, long timeoutMillis, Consumer<Answer> answer) {
        if (onlyReads) {
            answer.accept(new Answer.Invalid(transaction.key(), Fault.READ_ONLY));
            return;
        }
        if (transaction.body().networkTag() != networkTag) {
            answer.accept(new Answer.Invalid(transaction.key(), Fault.WRONG_NETWORK));
            return;
        }
        if (isActive(transaction)) {
            send(transaction, timeoutMillis, answer);
            return;
        }
        // This client may merely have missed the activation. If it has not, the transaction would void a batch of its
        // lane.
        long beganMillis = host.clock().steadyMillis();
        confirmEpoch(timeoutMillis, confirmed -> {
            if (isActive(transaction)) {
                send(transaction, timeoutMillis - (host.clock().steadyMillis() - beganMillis), answer);
            } else {
                answer.accept(
                        confirmed.isPresent()
                                ? new Answer.Invalid(transaction.key(), Fault.INACTIVE_VERSION)
                                : new Answer.Unknown(transaction.key()));
            }
        });
    }

    private boolean isActive(Transaction transaction) {
        return transaction.body().version() <= verifier.epoch().version();
    }

    private void send(Transaction transaction, long timeoutMillis, Consumer<Answer> answer) {
        calls.outcome(transaction.key(), timeoutMillis, answer, (millis, done) -> {
            var caller = new PendingTransaction.Caller(transaction, deadlineAfter(millis), done);
            learnTimeIfEarly(earlyTransactions.dueMillis(transaction), millis);
            earlyTransactions.submit(caller, outbox::submit);
        });
    }

    /** Waits for the outcome of a transaction that anybody may have sent. */
    public void outcome(TransactionKey key, long timeoutMillis, Consumer<Answer> answer) {
        calls.outcome(key, timeoutMillis, answer, (millis, done) -> {
            long deadlineMillis = deadlineAfter(millis);
            long dueMillis = earlyTransactions.dueMillis(key.id());
            learnTimeIfEarly(dueMillis, millis);
            earlyTransactions.keep(
                    dueMillis,
                    deadlineMillis,
                    () -> transactionWatcher.watch(key, deadlineMillis, done),
                    () -> done.accept(new Answer.Unknown(key)));
        });
    }

    /** Reads one account, as {@link #read} does a range. */
    public void account(long number, long timeoutMillis, Consumer<Optional<AccountReading>> answer) {
        calls.read(timeoutMillis, answer, (millis, done) -> readers.lookups.account(number, millis, done));
    }

    /** Does the same, but accounts that are asked for at one moment share a request. */
    public void accountWithOthers(long number, long timeoutMillis, Consumer<Optional<AccountReading>> answer) {
        calls.read(timeoutMillis, answer, (millis, done) -> readers.lookups.accountWithOthers(number, millis, done));
    }

    /** Serves {@link GranaryClient#records}. */
    public void records(List<RecordKey> keys, long timeoutMillis, Consumer<Optional<List<RecordProof>>> answer) {
        calls.read(timeoutMillis, answer, (millis, done) -> readers.lookups.records(keys, millis, done));
    }

    /** Reads one record, as {@link #read} does a range. The type must be the one that is stored under such a key. */
    public <T extends RegisterRecord> void lookup(
            RecordKey key, Class<T> type, long timeoutMillis, Consumer<Optional<RecordReading<T>>> answer) {
        calls.read(
                timeoutMillis,
                answer,
                (millis, done) -> readers.lookups.record(key, type, millis, reading -> {
                    reading.ifPresent(found -> readers.feeds.observe(found.proof()));
                    done.accept(reading);
                }));
    }

    /** Serves {@link GranaryClient#feed}. The answer is empty if no executor proved a page in time. */
    public void feed(
            int member, long cursor, long waitMillis, long timeoutMillis, Consumer<Optional<FeedPage>> answer) {
        calls.read(
                timeoutMillis, answer, (millis, done) -> readers.feeds.page(member, cursor, waitMillis, millis, done));
    }

    /** Serves {@link GranaryClient#keyLog}. The answer is empty if no executor proved a page in time. */
    public void keyLog(
            RecordKey.OfKeyLog log,
            long from,
            long waitMillis,
            long timeoutMillis,
            Consumer<Optional<KeyLogReading>> answer) {
        calls.read(timeoutMillis, answer, (millis, done) -> readers.keyLogs.page(log, from, waitMillis, millis, done));
    }

    /** Serves {@link GranaryClient#tipSince}. */
    public Optional<ChainMessage.Tip> tipSince(long millis) {
        return epochCheck.tipSince(millis);
    }

    /** Serves {@link GranaryClient#confirmEpoch}. */
    void confirmEpoch(long timeoutMillis, Consumer<Optional<Long>> answer) {
        long nowMillis = Math.max(host.clock().wallMillis(), ledger.estimateMillis());
        calls.confirmEpoch(nowMillis + CLOCKS_APART_MILLIS, timeoutMillis, answer);
    }

    /** Serves {@link GranaryClient#list}. */
    public void list(ListQuery first, long timeoutMillis, Consumer<Optional<ListPage>> answer) {
        calls.read(timeoutMillis, answer, (millis, done) -> readers.lists.page(first, millis, done));
    }

    /** Serves {@link GranaryClient#assetFeed}. */
    public void assetFeed(
            AssetId asset,
            EntryPlace cursor,
            long waitMillis,
            long timeoutMillis,
            Consumer<Optional<AssetFeedPage>> answer) {
        calls.read(
                timeoutMillis,
                answer,
                (millis, done) -> readers.lists.assetFeed(asset, cursor, waitMillis, millis, done));
    }

    /** Serves {@link GranaryClient#refusals}. */
    public void refusals(RefusalQuery query, long timeoutMillis, Consumer<Optional<RefusalPage>> answer) {
        calls.read(timeoutMillis, answer, (millis, done) -> readers.refusals.page(query, millis, done));
    }

    /** Serves {@link GranaryClient#statement}. */
    public void statement(
            long account, long fromMillis, long toMillis, long timeoutMillis, Consumer<StatementAnswer> answer) {
        statement(account, fromMillis, toMillis, StatementSize.whole(Integer.MAX_VALUE), timeoutMillis, answer);
    }

    public void statement(
            long account,
            long fromMillis,
            long toMillis,
            StatementSize size,
            long timeoutMillis,
            Consumer<StatementAnswer> answer) {
        calls.make(
                timeoutMillis,
                new StatementAnswer.Unanswered(),
                answer,
                (millis, done) -> readers.statements.fetch(account, fromMillis, toMillis, size, millis, done));
    }

    /** Reads at or above the floor. The answer is empty if no executor proved one in time. */
    public void read(LeafRange range, long timeoutMillis, Consumer<Optional<RangeReading>> answer) {
        calls.read(timeoutMillis, answer, (millis, done) -> readers.reads.ask(new RangeQuery(range), millis, done));
    }

    /** Returns the highest height that this client has seen saved or read. */
    public long floor() {
        return seen().height();
    }

    SeenHeight seen() {
        return calls.floor();
    }

    /** Serves {@link GranaryClient#raiseFloorToPresent}. */
    public void raiseFloorToPresent(long timeoutMillis, Consumer<Optional<Long>> answer) {
        calls.read(timeoutMillis, answer, (millis, done) -> readers.present.raiseFloor(millis, done));
    }

    /** Raises the floor to the present, and then makes the read with the time that is left. If there is none, it runs the other action. */
    void atPresent(long timeoutMillis, LongConsumer read, Runnable unanswered) {
        Clock clock = lifelongHost.clock();
        long beganMillis = clock.steadyMillis();
        raiseFloorToPresent(
                timeoutMillis,
                raised -> raised.ifPresentOrElse(
                        _ -> read.accept(timeoutMillis - (clock.steadyMillis() - beganMillis)), unanswered));
    }

    /** Restores the floor that the same reader had reached in an earlier process. */
    public void raiseFloor(long height) {
        raiseFloor(new SeenHeight(ShownFloor.ANY_EPOCH, height));
    }

    void raiseFloor(SeenHeight seen) {
        calls.restoreFloor(seen);
    }

    /** Says how the wall clock seems wrong, if it does. A fast one fails reads, and either kind fails new ids. */
    public Optional<String> clockDoubt() {
        return clockCheck.doubt();
    }

    @Override
    public void start() {}

    @Override
    public void receive(Peer sender, Message message) {
        if (!(sender instanceof NodeId node) || peerHealth.isBanned(node)) {
            host.network().unwanted(sender);
            return;
        }
        switch (node.layer()) {
            case STORAGE -> fromHolder(node, message);
            case EXECUTION -> fromExecutor(node, message);
            case ORDERING -> peerHealth.ban(node, Fault.UNEXPECTED_MESSAGE);
        }
    }

    @Override
    public void connected(Peer peer) {
        if (peer instanceof NodeId node && node.layer() == Layer.STORAGE) {
            sender.connected(node, outbox.launched());
        } else if (peer instanceof NodeId node && node.layer() == Layer.EXECUTION) {
            epochCheck.connected(node);
            receiptWatcher.connected(node, outbox.launched());
            transactionWatcher.connected(node);
            lapsed.connected(node);
            lapsedClaims.connected(node);
            readers.connected(node);
        }
    }

    @Override
    public void disconnected(Peer peer) {
        if (peer instanceof NodeId node) {
            peerHealth.disconnected(node);
            if (node.layer() == Layer.STORAGE) {
                sender.disconnected(node, outbox.launched());
            } else if (node.layer() == Layer.EXECUTION) {
                outbox.launched().forEach(parcel -> receiptWatcher.disconnected(parcel, node));
                readers.disconnected(node);
            }
        }
    }

    /** Apart from a disperser's replies, an honest holder says so little that all of it can count as unwanted. It is acted on all the same. */
    private void fromHolder(NodeId holder, Message message) {
        if (message instanceof ClientMessage.SubmitReply reply && outbox.onReply(holder, reply)) {
            return;
        }
        host.network().unwanted(holder);
        switch (message) {
            case PiecesWanted wanted -> sender.onWanted(holder, wanted);
            case LaneShared report -> sender.onShared(holder, report);
            case ClientMessage.SubmitReply _ -> {}
            case LaneSuspended _ -> sender.onSuspended(holder);
            default -> peerHealth.ban(holder, Fault.UNEXPECTED_MESSAGE);
        }
    }

    private void fromExecutor(NodeId executor, Message message) {
        clockCheck.heard(executor, message);
        switch (message) {
            case ClientMessage.Outcomes outcomes -> router.onOutcomes(executor, outcomes);
            case ClientMessage.Absent(var absence) -> router.resolve(executor, 1, one -> one.absent(executor, absence));
            case ClientMessage.Displaced(var displacement) ->
                router.resolve(executor, 1, one -> one.displaced(executor, displacement));
            case ChainMessage.Tip tip when tip.nonce() == EpochCheck.NONCE -> epochCheck.reply(executor, tip);
            case ChainMessage.Tip tip when LinkProbe.isAnswer(tip) -> receiptWatcher.onProbeAnswer(executor, tip);
            default -> {
                if (!readers.take(executor, message)) {
                    peerHealth.ban(executor, Fault.UNEXPECTED_MESSAGE);
                }
            }
        }
    }

    /** The local clock may be behind, so any read is made: its seal tells the ledger's time. */
    private void learnTimeIfEarly(long dueMillis, long timeoutMillis) {
        if (ledger.height() < 0 && earlyTransactions.isEarly(dueMillis) && readers.reads.isIdle()) {
            read(LeafRange.of(0), timeoutMillis, _ -> {});
        }
    }

    private long deadlineAfter(long timeoutMillis) {
        return host.clock().steadyMillis() + timeoutMillis;
    }
}

package granary.testbed.scenario.statement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.client.answer.Answer;
import granary.client.answer.StatementAnswer;
import granary.execution.ExecutionNode;
import granary.execution.ExecutionTuning;
import granary.execution.index.IndexMode;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage;
import granary.protocol.state.Entry;
import granary.protocol.state.Receipt;
import granary.protocol.statement.AccountStatement;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A member's back office. It notes each payment that it saw saved, and expects feeds and statements to show just those. */
final class IndexedLedger {
    /** Both are member 0's. */
    static final long PAYER = 0;

    static final long PAYEE = TestGenesis.MEMBERS;

    record Line(long height, int position, int step, long account, long amount) {
        static Line of(Entry entry) {
            return new Line(entry.height(), entry.position(), entry.step(), entry.account(), entry.amount());
        }
    }

    final Simulation ledger;
    final SimWorld world;
    final SimClient<ClientMachine> client;
    private final List<Line> lines = new ArrayList<>();
    private final Map<NodeId, IndexMode> choices = new TreeMap<>();

    private long firstPaidMillis = Long.MAX_VALUE;

    IndexedLedger(long seed, NetworkSize size, IntFunction<IndexMode> choiceOf) {
        this(seed, new TestGenesis(size), choiceOf);
    }

    IndexedLedger(long seed, TestGenesis keys, IntFunction<IndexMode> choiceOf) {
        ledger = new Simulation(seed, keys);
        world = ledger.world();
        for (SimNode node : ledger.execution()) {
            choices.put(node.id(), choiceOf.apply(node.id().index()));
            node.wrap(_ -> (identity, host, disk) -> new ExecutionNode(
                    identity,
                    host,
                    disk,
                    world.keys().accounts(),
                    ExecutionTuning.SIMULATION.with(requireNonNull(choices.get(node.id())))));
        }
        ledger.start().awaitReady();
        client = world.startClient(
                0,
                host -> new ClientMachine(
                        world.keys().verifier(), 0, world.keys().memberSigner(0), host));
    }

    static IndexedLedger withIndexers(long seed) {
        return new IndexedLedger(seed, NetworkSize.SMALL, _ -> IndexMode.KEEP);
    }

    SimNode executor(int index) {
        return ledger.execution().get(index);
    }

    void restartWith(IndexMode indexing, SimNode executor) {
        choices.put(executor.id(), indexing);
        executor.restart();
    }

    /** One block each, with an entry for each of our accounts. Returns the last block's time. */
    long pay(int times) {
        long millis = 0;
        for (int i = 0; i < times; i++) {
            millis = payAtOnce(1, 1);
        }
        return millis;
    }

    /** Every fourth operation of a transaction pays another member. */
    long payAtOnce(int transactions, int operationsEach) {
        List<Operation> operations = IntStream.range(0, operationsEach)
                .<Operation>mapToObj(step -> new Operation.Transfer(PAYER, step % 4 == 3 ? 1 : PAYEE, 1 + step))
                .toList();
        Signer payer = world.keys().accountSigner(PAYER);
        var answers = new ArrayList<CompletableFuture<Answer>>();
        for (int i = 0; i < transactions; i++) {
            var body = new TransactionBody(
                    TransactionBody.networkTag(world.genesis()),
                    TransactionId.at(world.wallMillis(), world.random()),
                    PAYER,
                    List.of(payer.publicKey()),
                    operations,
                    Bytes.EMPTY);
            answers.add(ledger.submit(Transaction.signAlone(world.genesis(), body, payer), Simulation.TIMEOUT_MILLIS));
        }
        long millis = 0;
        for (CompletableFuture<Answer> answer : answers) {
            Receipt receipt = ((Answer.Settled) ledger.await(answer)).receipt();
            note(receipt, operations);
            firstPaidMillis = Math.min(firstPaidMillis, receipt.block().record().timeMillis());
            millis = Math.max(millis, receipt.block().record().timeMillis());
        }
        lines.sort(Comparator.comparingLong(Line::height).thenComparingInt(Line::position));
        return millis;
    }

    long firstPaidMillis() {
        return firstPaidMillis;
    }

    List<Line> lines() {
        return List.copyOf(lines);
    }

    List<Line> linesOf(long account) {
        return lines.stream().filter(line -> line.account == account).toList();
    }

    CompletableFuture<Optional<FeedPage>> askFeed(long cursor, long waitMillis, long timeoutMillis) {
        var page = new CompletableFuture<Optional<FeedPage>>();
        client.run(() -> client.machine().feed(0, cursor, waitMillis, timeoutMillis, page::complete));
        return page;
    }

    FeedPage feed(long cursor) {
        return ledger.await(askFeed(cursor, 0, Simulation.TIMEOUT_MILLIS)).orElseThrow();
    }

    StatementAnswer askStatement(long account, long fromMillis, long toMillis, long timeoutMillis) {
        var answer = new CompletableFuture<StatementAnswer>();
        client.run(() -> client.machine().statement(account, fromMillis, toMillis, timeoutMillis, answer::complete));
        return ledger.await(answer);
    }

    /** It must also convince somebody who has only genesis. */
    AccountStatement statement(long account, long fromMillis, long toMillis) {
        StatementAnswer answer = askStatement(account, fromMillis, toMillis, Simulation.TIMEOUT_MILLIS);
        assertThat(answer).isInstanceOf(StatementAnswer.Proven.class);
        byte[] bytes = ((StatementAnswer.Proven) answer).statement().encode();
        return world.keys()
                .verifier()
                .statements()
                .statement(LayoutReader.decode(bytes, AccountStatement::read))
                .orThrow()
                .value();
    }

    void assertFeedIsRight() {
        var read = new ArrayList<Line>();
        FeedPage page;
        do {
            page = feed(read.size());
            read.addAll(linesIn(page.entries()));
        } while (page.hasMore());
        assertThat(read).isEqualTo(lines);
    }

    void assertStatementIsRight() {
        AccountStatement statement = statement(PAYER, 0, Long.MAX_VALUE);
        assertThat(linesIn(statement.entries())).isEqualTo(linesOf(PAYER));
        assertThat(statement.opening().balance()).isEqualTo(TestGenesis.OPENING_BALANCE);
        assertThat(statement.closing().balance()).isEqualTo(ledger.balance(PAYER));
    }

    /** With no other indexer to turn to. */
    void assertServesEverything(SimNode indexer) {
        SimNetwork.Rule alone = askOnly(indexer);
        assertFeedIsRight();
        assertStatementIsRight();
        alone.lift();
    }

    SimNetwork.Rule askOnly(SimNode indexer) {
        return world.links()
                .drop(envelope -> envelope.carries(ClientMessage.IndexRequest.class)
                        && !envelope.to().is(indexer.id()));
    }

    void runUntil(String what, BooleanSupplier condition) {
        world.pollUntil(() -> what, condition);
    }

    static List<Line> linesIn(List<Entry> entries) {
        return entries.stream().map(Line::of).toList();
    }

    private void note(Receipt receipt, List<Operation> operations) {
        client.machine().raiseFloor(receipt.height());
        for (int step = 0; step < operations.size(); step++) {
            var transfer = (Operation.Transfer) operations.get(step);
            lines.add(new Line(receipt.height(), receipt.position(), step, PAYER, -transfer.amount()));
            if (transfer.to() == PAYEE) {
                lines.add(new Line(receipt.height(), receipt.position(), step, PAYEE, transfer.amount()));
            }
        }
    }
}

package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import granary.execution.ledger.ExecutedBlock;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Signed;
import granary.protocol.message.ClientMessage;
import granary.protocol.state.Absence;
import granary.protocol.state.Outcome;
import granary.protocol.state.Receipt;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a client learns of a transaction: while it runs, on a retry, and long after its window has closed. */
class OutcomesTest {
    private static final long LONG_AFTER_MILLIS = 2 * ExecutionLayer.WINDOW_MILLIS;

    private final ExecutionLayer layer = ExecutionLayer.small();
    private final SimWorld world = layer.world;
    private final QueryClient client = layer.inquirer(0);
    private final SimNode executor = layer.executor(0);

    @Test
    void watchThatCameFirstIsAnsweredOnceTheBlockIsSealed() {
        Transaction transfer = layer.transfer(1, 2, 500);
        client.watch(executor, transfer);
        world.runFor(1000);
        assertThat(client.receipts()).isEmpty();
        assertThat(client.puppet.received(ClientMessage.Outcomes.class))
                .as("seals that show the ledger advancing")
                .hasSizeGreaterThan(3);

        long height = layer.order(layer.transfer(3, 4, 1), transfer).height();
        world.runUntil(() -> !client.receipts().isEmpty());

        assertThat(client.receipts())
                .extracting(Receipt::key, Receipt::outcome, Receipt::height, Receipt::position)
                .containsExactly(tuple(transfer.key(), Outcome.SETTLED, height, 1));
    }

    @Test
    void retryGetsTheOriginalReceiptFromMemoryFromDiskAndFromTheIndex() {
        Transaction transfer = layer.transfer(1, 2, 500);
        long height = layer.order(transfer).height();

        for (long waitMillis : List.of(0L, 3000L, LONG_AFTER_MILLIS)) {
            world.runFor(waitMillis);
            layer.order(transfer);
            Receipt receipt = client.receiptFrom(executor, transfer);
            assertThat(receipt.height()).isEqualTo(height);
            assertThat(receipt.outcome()).isEqualTo(Outcome.SETTLED);
        }

        assertThat(executor.monitor().metric("ids_in_window")).isZero();
        assertThat(client.balanceFrom(executor, 2, layer.chain.tip().height()))
                .isEqualTo(TestGenesis.OPENING_BALANCE + 500);
    }

    @Test
    void refusalsThatUsedNoIdAreFoundAfterTheWindowToo() {
        Transaction first = layer.transfer(1, 2, 500);
        Transaction second = world.keys().transfer(first.key().id(), 1, 3, 7);
        Transaction strangers = signedByStranger(first);
        layer.order(strangers, first, second);

        world.runFor(LONG_AFTER_MILLIS);
        executor.restart();

        assertThat(client.receiptFrom(executor, strangers).outcome()).isEqualTo(Outcome.WRONG_KEY);
        assertThat(client.receiptFrom(executor, first).outcome()).isEqualTo(Outcome.SETTLED);
        assertThat(client.receiptFrom(executor, second).outcome()).isEqualTo(Outcome.CONFLICT);
    }

    @Test
    void bodyThatNeverRanGetsTheReceiptThatUsedItsIdButOnlyOnceItsWindowHasClosed() {
        Transaction ran = layer.transfer(1, 2, 500);
        Transaction neverOrdered = world.keys().transfer(ran.key().id(), 1, 3, 7);
        layer.order(ran);

        world.allowWaitsOf(25_000);
        Receipt atClosing = client.receiptFrom(executor, neverOrdered);
        world.runFor(LONG_AFTER_MILLIS);
        Receipt longAfter = client.receiptFrom(executor, neverOrdered);

        assertThat(atClosing.seal().timeMillis()).isGreaterThan(closesMillis(ran) - ExecutionLayer.BLOCK_MILLIS - 1);
        assertThat(List.of(atClosing, longAfter)).extracting(Receipt::key).containsOnly(ran.key());
        assertThat(client.absences()).isEmpty();
    }

    @Test
    void absenceIsSignedOnlyOnceLedgerTimeHasPassedTheWindow() {
        Transaction lost = layer.transfer(1, 2, 500);
        layer.order(signedByStranger(lost));
        layer.executors().forEach(node -> client.watch(node, lost));
        world.runFor(ExecutionLayer.WINDOW_MILLIS - 1000);
        layer.setOrdering(false);

        world.runFor(LONG_AFTER_MILLIS);
        assertThat(client.absences())
                .as("absences while only the clocks have passed the window")
                .isEmpty();

        layer.setOrdering(true);
        world.runUntil(() -> client.absences().size() == 4);
        assertThat(client.absences()).extracting(Signed::statement).containsOnly(new Absence(lost.key()));
    }

    @Test
    void copyOrderedAfterItsWindowHasNoEffectAndStaysAbsent() {
        Transaction late = layer.transfer(1, 2, 500);
        world.runFor(LONG_AFTER_MILLIS);
        long height = layer.order(late).height();
        layer.awaitReady();

        client.watch(executor, late);
        world.runUntil(() -> !client.absences().isEmpty());

        assertThat(client.balanceFrom(executor, 2, height)).isEqualTo(TestGenesis.OPENING_BALANCE);
    }

    @Test
    void idThatRanEarlyIsRememberedUntilItsOwnWindowEndsEvenAcrossARestart() {
        long skewMillis = world.genesis().timing().idSkewMillis();
        Transaction early = world.keys().transfer(layer.idAt(world.wallMillis() + skewMillis), 1, 2, 500);
        assertThat(layer.order(early).record().results()).isEqualTo(1);
        world.runFor(closesMillis(early) - world.wallMillis() - 10);
        executor.restart();

        ExecutedBlock again = layer.order(early);

        assertThat(early.key()
                        .id()
                        .mayRunAt(again.head().timeMillis(), world.genesis().timing()))
                .isTrue();
        world.allowWaitsOf(4000);
        assertThat(client.balanceFrom(executor, 2, again.height())).isEqualTo(TestGenesis.OPENING_BALANCE + 500);
    }

    private long closesMillis(Transaction transaction) {
        return transaction.key().id().closesMillis(world.genesis().timing());
    }

    /** The same id and payer, validly signed by somebody else's key. */
    private Transaction signedByStranger(Transaction victim) {
        Signer stranger = world.keys().accountSigner(4);
        var theft = new Operation.Transfer(victim.body().origin(), 4, 9);
        TransactionBody body =
                TransactionBody.transfer(world.genesis(), victim.key().id(), stranger.publicKey(), theft, Bytes.EMPTY);
        return Transaction.signAlone(world.genesis(), body, stranger);
    }
}

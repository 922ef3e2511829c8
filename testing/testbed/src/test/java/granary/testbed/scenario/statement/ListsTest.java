package granary.testbed.scenario.statement;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.index.IndexMode;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.genesis.NodeId;
import granary.protocol.list.AttestedKeys;
import granary.protocol.list.ListPage;
import granary.protocol.list.Selection;
import granary.protocol.message.ClientMessage;
import granary.protocol.register.Asset;
import granary.protocol.register.Hold;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterRecord;
import granary.protocol.transaction.Operation;
import granary.protocol.verify.ListVerifier;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAdversary;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.TradeWorkload;
import granary.testbed.sim.ledger.Workload;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListsTest {
    private static final Selection ACCOUNTS = new Selection.AccountsOf(2);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void listsAndFeedsAreTheModelsWhileMembersTradeExecutorsLieAndOneRestarts(long seed) {
        var indexed = new IndexedLedger(
                seed, new NetworkSize(4, 4, 7), index -> index % 3 == 0 ? IndexMode.KEEP : IndexMode.OFF);
        var liars = new SimAdversary(indexed.world);
        liars.begin(Lie.FALSE_ENTRIES, indexed.executor(0));
        liars.begin(Lie.FALSE_ENTRIES, indexed.executor(3));
        new TradeWorkload(indexed.ledger, new Workload(indexed.ledger).start(200)).start(30);
        indexed.world.runFor(4000);
        var reader = new ListsClient(indexed.ledger);
        List<RegisterRecord> records =
                indexed.ledger.checkers().model().records().all(Long.MAX_VALUE);
        indexed.executor(1).restart();

        int holds = 0;
        for (RegisterRecord record : records) {
            switch (record) {
                case MemberBook book ->
                    assertThat(reader.all(new Selection.AccountsOf(book.member()), 7))
                            .isNotEmpty();
                case Asset asset -> {
                    reader.all(new Selection.HoldersOf(asset.id()), 20);
                    reader.wholeFeed(asset.id());
                }
                case Hold hold ->
                    holds += reader.all(Selection.HoldsOf.onSide(hold.terms().from(), "payer"), 2)
                                    .size()
                            + reader.all(Selection.HoldsOf.onSide(hold.terms().to(), "payee"), 2)
                                    .size();
                default -> {}
            }
        }

        assertThat(holds).isPositive();
        assertThat(records).filteredOn(Asset.class::isInstance).hasSizeGreaterThan(1);
        assertThat(liars.caught(Lie.FALSE_ENTRIES)).isPositive();
        assertThat(reader.process.monitor().blames())
                .allMatch(blame ->
                        blame.peer() instanceof NodeId node && Set.of(0, 3).contains(node.index()));
    }

    /** No two executors get a request at the same height, and the list changes in every block. */
    @Test
    void executorsComeToAgreeOnAListThatChangesInEveryBlock() {
        var ledger = Simulation.small(1);
        SimWorld world = ledger.world();
        ledger.execution()
                .forEach(executor -> world.links()
                        .delay(envelope -> envelope.carries(ClientMessage.ListRequest.class)
                                        && envelope.to().equals(executor)
                                ? 150L * executor.id().index()
                                : 0));
        for (int each = 0; each < 500; each++) {
            long payer = 1 + each % 40;
            world.after(20L * each, () -> {
                var hold = new Operation.PlaceHold(payer, 0, 1, 0, 0, Operation.PlaceHold.NEVER);
                var _ = ledger.submit(
                        ledger.signed(payer, List.of(world.keys().accountSigner(payer)), hold),
                        Simulation.TIMEOUT_MILLIS);
            });
        }
        world.runFor(1000);

        ListPage page = new ListsClient(ledger)
                .page(
                        Selection.HoldsOf.onSide(0, "both"),
                        Selection.HoldsOf.onSide(0, "both").start(),
                        ListPage.FULL);

        assertThat(page.floorHeight()).as("the floor of a later round").isPositive();
        assertThat(page.records())
                .as("read while holds were still being placed")
                .hasSizeBetween(30, 400);
    }

    @Test
    void aListIsReadFromTheExecutorsOfANewEpoch() {
        var ledger = Simulation.small(2);
        var reader = new ListsClient(ledger);
        ListPage old = reader.page(ACCOUNTS, ACCOUNTS.start(), 4);
        ledger.world().allowWaitsOf(60_000);

        ledger.replacing(List.of(NodeId.execution(1))).enact();

        assertThat(reader.page(ACCOUNTS, old.next().orElseThrow(), 100).records())
                .hasSize(6);
        assertThat(ledger.world()
                        .keys()
                        .verifier()
                        .in(ledger.world().epoch())
                        .lists()
                        .page(old)
                        .holds())
                .isFalse();
    }

    @Test
    void aPageThatIsMadeOfTruePartsButHidesARecordIsRejected() {
        var ledger = Simulation.small(3);
        var reader = new ListsClient(ledger);
        ListVerifier verifier = ledger.world().keys().verifier().lists();
        ListPage whole = reader.page(ACCOUNTS, ACCOUNTS.start(), 100);
        ListPage first = reader.page(ACCOUNTS, ACCOUNTS.start(), 3);
        ListPage later = reader.page(ACCOUNTS, new RecordKey.OfAccount(30), 100);
        ListPage other = reader.page(new Selection.AccountsOf(9), first.next().orElseThrow(), 100);
        AttestedKeys all = whole.stretches().getFirst();
        var oneSigner = new CommitteeSignatures(all.executors().entries().subList(0, 1));

        assertThat(List.of(
                        new ListPage(whole.stretches(), first.leaves(), first.seal()),
                        new ListPage(
                                List.of(
                                        first.stretches().getFirst(),
                                        later.stretches().getFirst()),
                                whole.leaves(),
                                whole.seal()),
                        new ListPage(
                                List.of(
                                        first.stretches().getFirst(),
                                        other.stretches().getFirst()),
                                whole.leaves(),
                                whole.seal()),
                        new ListPage(
                                List.of(new AttestedKeys(
                                        all.query(),
                                        later.stretches().getFirst().answer(),
                                        all.executors())),
                                whole.leaves(),
                                whole.seal()),
                        new ListPage(
                                List.of(new AttestedKeys(all.query(), all.answer(), oneSigner)),
                                whole.leaves(),
                                whole.seal())))
                .noneMatch(page -> verifier.page(page).holds());
    }
}

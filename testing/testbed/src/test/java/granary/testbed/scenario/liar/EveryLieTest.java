package granary.testbed.scenario.liar;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.LayoutReader;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.message.StorageMessage.Forwarded;
import granary.protocol.message.StorageMessage.PiecesAnswer;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Verifier;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.Tactic;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.TradeWorkload;
import granary.testbed.sim.ledger.Workload;
import granary.testkit.Slow;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Each lie, told by as many nodes as its layer can bear. */
@Slow(seconds = 90)
class EveryLieTest {
    private static final NetworkSize MIDDLING = new NetworkSize(10, 12, 7);

    /** No honest node keeps an opinion of these. {@link LawfulLiesTest} finds their marks in the chain instead. */
    private static final Set<Lie> BREAK_NO_RULE = Set.of(Lie.CENSOR, Lie.SLOW_LEADER, Lie.HOARD);

    @ParameterizedTest
    @EnumSource(
            names = {"BAD_SNAPSHOT", "FALSE_ENTRIES"},
            mode = EnumSource.Mode.EXCLUDE)
    void isToldAndCaughtWhileTransfersSettle(Lie lie) {
        var fixture = AttackFixture.of(1, MIDDLING);
        fixture.everyMemberPays();
        long caughtBefore = fixture.liars().caught(lie);
        List<SimNode> tellers = fixture.atFullStrength(lie);

        Workload members = new Workload(fixture.ledger()).start(40);
        fixture.world().runFor(3000);
        // A holder that stores nothing shows that only when it is asked, and no reader need ask it while the others
        // serve.
        SimNetwork.Rule starved = fixture.world()
                .links()
                .drop(envelope -> lie == Lie.SIGN_WITHOUT_STORING
                        && envelope.to().equals(fixture.ledger().execution().getLast())
                        && !tellers.contains(envelope.from())
                        && (envelope.carries(Forwarded.class) || envelope.carries(PiecesAnswer.class)));
        fixture.runUntil(
                lie + " to be told and caught",
                () -> fixture.liars().told(lie) > 0
                        && (BREAK_NO_RULE.contains(lie) || fixture.liars().caught(lie) > caughtBefore));
        starved.lift();
        fixture.world().allowWaitsOf(4000);
        members.finish();
        fixture.everyMemberPays();

        tellers.forEach(node -> fixture.liars().end(lie, node));
        fixture.world().allowWaitsOf(12_000);
        fixture.ledger().awaitReady(fixture.world().nodes());
        long told = fixture.liars().told(lie);
        fixture.everyMemberPays();
        assertThat(fixture.liars().told(lie)).isEqualTo(told);
    }

    @Test
    void falseEntriesAreToldAndCaughtWhileMembersFollowTheirFeeds() {
        var fixture = AttackFixture.of(1, MIDDLING);
        fixture.atFullStrength(Lie.FALSE_ENTRIES);

        Workload members = new Workload(fixture.ledger()).start(40);
        TradeWorkload trading = new TradeWorkload(fixture.ledger(), members).start(40);
        fixture.world().runFor(3000);
        fixture.world().allowWaitsOf(8000);
        members.finish();
        trading.finishFeeds();

        assertThat(fixture.liars().told(Lie.FALSE_ENTRIES)).isPositive();
        assertThat(fixture.liars().caught(Lie.FALSE_ENTRIES)).isPositive();
    }

    @Test
    void floodersFillOnlyTheirOwnPlacesForUnaskedPieces() {
        var fixture = AttackFixture.of(4, MIDDLING);
        long mebibyteEach = (long) fixture.atFullStrength(Lie.FLOOD).size() << 20;
        var junkBytes = new AtomicLong();
        fixture.overhear(message -> {
            if (message instanceof Forwarded(var stores)
                    && stores.getFirst().signedHeader().header().length() == BatchHeader.MAX_LENGTH) {
                junkBytes.addAndGet(stores.getFirst().piece().data().length());
            }
        });

        fixture.world().allowWaitsOf(40_000);
        fixture.runUntil("twice as much junk as fits", () -> junkBytes.get() > 2 * mebibyteEach);
        fixture.everyMemberPays();

        // The rest is the flooders' true pieces that honest holders sent ahead, for batches that were never announced.
        assertThat(fixture.ledger().execution())
                .allSatisfy(executor -> assertThat(executor.monitor().metric("early_piece_bytes"))
                        .isBetween(mebibyteEach / 2, mebibyteEach * 3 / 2));
    }

    /** This lie needs a learner. A short chain is replayed before any snapshot is asked for, so storage is kept from it. */
    @Test
    void badSnapshotIsToldAndCaughtAndTheLearnerStillGetsATrueOne() {
        var fixture = AttackFixture.of(1, MIDDLING);
        List<SimNode> tellers = fixture.atFullStrength(Lie.BAD_SNAPSHOT);
        Workload members = new Workload(fixture.ledger()).start(40);
        fixture.world().runFor(3000);
        SimNode learner = fixture.ledger().execution().getLast();

        wipeAndStateSync(fixture, learner);
        members.finish();
        fixture.everyMemberPays();
        assertThat(fixture.liars().told(Lie.BAD_SNAPSHOT)).isPositive();
        assertThat(learner.monitor().metric("blamed.bad-snapshot")).isPositive();

        tellers.forEach(node -> fixture.liars().end(Lie.BAD_SNAPSHOT, node));
        fixture.ledger().awaitReady(fixture.world().nodes());
        long told = fixture.liars().told(Lie.BAD_SNAPSHOT);
        wipeAndStateSync(fixture, learner);
        fixture.everyMemberPays();
        assertThat(fixture.liars().told(Lie.BAD_SNAPSHOT)).isEqualTo(told);
    }

    private static void wipeAndStateSync(AttackFixture fixture, SimNode learner) {
        long adopted = learner.monitor().metric("snapshot.adopted");
        SimNetwork.Rule noReplay = fixture.world()
                .links()
                .drop(envelope ->
                        envelope.carries(PiecesAnswer.class) && envelope.to().is(learner.id()));
        learner.wipe();
        fixture.runUntil("a snapshot", () -> learner.monitor().metric("snapshot.adopted") > adopted);
        noReplay.lift();
        fixture.ledger().awaitReady();
    }

    @ParameterizedTest
    @EnumSource(names = {"WITHHOLD", "DISPERSER_WITHHOLD", "BAD_ENCODING", "FLOOD", "HOARD"})
    void isToldByANodeThatHasNoLane(Lie lie) {
        var fixture = AttackFixture.of(2, MIDDLING);
        fixture.liars().begin(lie, fixture.ledger().storage().getLast());

        new Workload(fixture.ledger()).start(100);

        fixture.runUntil(lie + " to be told", () -> fixture.liars().told(lie) > 0);
    }

    @Test
    void transfersSettleWhileEveryLayerTellsAllOfItsLies() {
        var fixture = AttackFixture.of(3, MIDDLING);
        for (Lie lie : Lie.values()) {
            List<SimNode> tellers = fixture.mostOf(lie.layer());
            fixture.liars().begin(lie, tellers.get(lie.ordinal() % tellers.size()));
        }

        Workload members = new Workload(fixture.ledger()).start(40);
        fixture.world().runFor(12_000);
        members.finish();

        fixture.everyMemberPays();
    }

    @ParameterizedTest
    @EnumSource(names = {"EQUIVOCATE", "BAD_ENCODING", "FALSE_ROOT"})
    void provableLieConvictsEveryLiarBeforeAStrangerWhoHasOnlyGenesis(Lie lie) {
        var fixture = AttackFixture.of(4, MIDDLING);
        List<NodeId> tellers =
                fixture.atFullStrength(lie).stream().map(SimNode::id).toList();
        new Workload(fixture.ledger()).start(100);

        fixture.runUntil(
                "evidence against " + tellers,
                () -> fixture.evidenceOfHonestNodes().stream()
                        .map(Evidence::accused)
                        .toList()
                        .containsAll(tellers));

        Verifier stranger = new TestGenesis(MIDDLING).verifier();
        for (Evidence kept : fixture.evidenceOfHonestNodes()) {
            assertThat(stranger.evidence(LayoutReader.decode(kept.encode(), Evidence::read))
                            .holds())
                    .isTrue();
            assertThat(kept.accused()).isIn(tellers);
        }
    }

    static Stream<Tactic> variants() {
        return Stream.of(Lie.values()).flatMap(lie -> lie.variants().stream().map(Tactic.usual(lie)::with));
    }

    @ParameterizedTest
    @MethodSource("variants")
    void eachVariantIsToldWhileTransfersSettle(Tactic tactic) {
        var fixture = AttackFixture.of(9, NetworkSize.SMALL);
        fixture.mostOf(tactic.lie().layer()).forEach(node -> fixture.liars().begin(tactic, node));
        if (Lie.OF_MEMBERS.contains(tactic.lie())) {
            fixture.liars().begin(tactic, new MemberId(1));
        }

        Workload members = new Workload(fixture.ledger()).start(100);
        fixture.world().runFor(1500);
        fixture.runUntil(tactic + " to be told", () -> fixture.liars().told(tactic.lie()) > 0);
        members.finish();

        fixture.everyMemberPays();
    }

    @Test
    void aMemberIsConvictedOfItsVoidBatchesAndStillPaysThroughItsDisperser() {
        var fixture = AttackFixture.of(10, NetworkSize.SMALL);
        var liar = new MemberId(2);
        fixture.liars().begin(Tactic.usual(Lie.BAD_ENCODING), liar);

        fixture.runUntil("evidence", () -> !fixture.evidenceOfHonestNodes().isEmpty());
        fixture.everyMemberPays();

        assertThat(fixture.evidenceOfHonestNodes()).map(Evidence::accused).containsOnly(liar);
    }

    @Test
    void everyKindOfBadBatchIsCertifiedAndVoid() {
        var fixture = AttackFixture.of(5, NetworkSize.SMALL);
        NodeId liar = fixture.atFullStrength(Lie.BAD_ENCODING).getFirst().id();
        SimNode executor = fixture.ledger().execution().getFirst();

        fixture.runUntil(
                "the whole first burst of void batches",
                () -> executor.monitor().metric("void_batches") >= 32);

        assertThat(executor.monitor().metric("results")).isZero();
        for (Fault fault : List.of(Fault.BAD_CODING, Fault.BAD_SIGNATURE, Fault.MALFORMED, Fault.FALSE_WORK)) {
            assertThat(executor.monitor().hasBlamed(liar, fault))
                    .as("%s", fault)
                    .isTrue();
        }
    }

    @Test
    void holderThatSignsWithoutStoringHasNothingUntilTheLieEnds() {
        var fixture = AttackFixture.of(6, NetworkSize.SMALL);
        SimNode liar = fixture.ledger().disperser(3);
        fixture.liars().begin(Lie.SIGN_WITHOUT_STORING, liar);
        // Three of the four holders make a certificate, so with one unheard it must have the liar's signature.
        SimNode unheard = fixture.ledger().storage().get(2);
        var _ = fixture.world()
                .links()
                .drop(envelope -> envelope.from().equals(unheard) && envelope.carries(Acknowledged.class));

        Answer.Saved saved = fixture.ledger().save(fixture.ledger().transfer(0, 1, 5));
        fixture.world().runFor(5000);

        assertThat(fixture.ledger().signersOf(saved)).contains(liar);
        assertThat(liar.monitor().metric("pieces_kept") + liar.monitor().metric("pieces_repaired"))
                .isZero();
        fixture.liars().end(Lie.SIGN_WITHOUT_STORING, liar);
        fixture.world().allowWaitsOf(12_000);
        fixture.ledger().awaitReady(List.of(liar));
        assertThat(liar.monitor().metric("pieces_repaired")).isPositive();
    }

    @Test
    void isolatedNodesHearOnlyEachOtherAndRejoinWithoutALinkClosing() {
        var fixture = AttackFixture.of(7, NetworkSize.SMALL);
        List<SimNode> island = fixture.ledger().ordering().subList(0, 2);
        island.forEach(node -> fixture.liars().setIsolated(node, true));
        fixture.world().runFor(500);

        CompletableFuture<Answer> answer =
                fixture.ledger().submit(fixture.ledger().transfer(0, 1, 5), Simulation.TIMEOUT_MILLIS);
        fixture.world().runFor(2000);
        assertThat(answer).isNotDone();

        island.forEach(node -> fixture.liars().setIsolated(node, false));
        assertThat(fixture.ledger().await(answer)).isInstanceOf(Answer.Settled.class);
    }

    @Test
    void liarsAreAsDeterministicAsTheRest() {
        assertThat(traceOfAllLies()).isEqualTo(traceOfAllLies());
    }

    private static long traceOfAllLies() {
        var fixture = AttackFixture.of(8, NetworkSize.SMALL);
        new Workload(fixture.ledger()).start(40);
        for (Lie lie : Lie.values()) {
            List<SimNode> tellers = fixture.atFullStrength(lie);
            fixture.world().runFor(500);
            tellers.forEach(node -> fixture.liars().end(lie, node));
        }
        return fixture.world().traceHash();
    }
}

package granary.testbed.sim;

import static granary.testbed.sim.EpochRig.layerOf;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Handover;
import granary.protocol.charter.Amendment;
import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.charter.AmendmentRefusal.Reason;
import granary.protocol.charter.SignedAddress;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Role;
import granary.protocol.membership.ClientMembership;
import granary.protocol.membership.Directory;
import granary.protocol.message.DirectoryContents;
import granary.protocol.message.MembershipMessage;
import granary.protocol.message.MembershipMessage.DirectoryPage;
import granary.protocol.message.MembershipStatus;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Membership;
import granary.protocol.port.Writes;
import granary.protocol.verify.Fault;
import granary.testbed.sim.EpochRig.Recorder;
import granary.testkit.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
    private static final NodeId SEAT = NodeId.storage(1);
    private static final Message FETCH = new StorageMessage.PieceRequest(Hash.ZERO, 0);
    private static final Message ANSWER = new StorageMessage.Pieces(Hash.ZERO, List.of());
    private static final Message OFFER = new StorageMessage.PiecesOffered(List.of());

    private final EpochRig rig = new EpochRig(1);
    private final SimWorld world = rig.world;
    private final SimNode stayer = world.node(NodeId.storage(0));

    @Test
    void aNetworkThatHasNeverChangedDoesNothing() {
        long events = world.events();
        world.runFor(60_000);

        assertThat(world.events()).isEqualTo(events);
    }

    @Test
    void aSeatChangesHandsWithNoLinkClosed() {
        layerOf(stayer).events.clear();

        rig.enact(rig.replacing(List.of(SEAT)));

        assertThat(layerOf(stayer).events)
                .containsSubsequence(
                        "up newcomer storage:1", "down newcomer storage:1", "entered 1 as seated", "up storage:1")
                .containsSubsequence("down storage:1", "entered 1 as seated", "up leaver storage:1")
                .containsOnlyOnce("up storage:2")
                .doesNotContain("down storage:2");
    }

    @Test
    void aNewcomerMayOnlyFetchAndALeaverOnlyAnswer() {
        SimAmendment amendment = rig.replacing(List.of(SEAT)).begin();
        SimNode newcomer = amendment.newcomers().getFirst();
        SimNode leaver = amendment.leavers().getFirst();
        world.runFor(1000);
        assertThat(heardFrom(newcomer)).containsExactly("newcomer storage:1 sent PieceRequest");

        rig.finish();
        assertThat(heardFrom(newcomer)).hasSize(3);
        assertThat(heardFrom(leaver)).containsExactly("leaver storage:1 sent Pieces");

        rig.enact(rig.replacing(List.of()));
        assertThat(heardFrom(leaver)).isEmpty();
    }

    @Test
    void aMessageOfTheLastEpochIsDroppedWithoutBlame() {
        SimNetwork.Rule held = world.links().hold(envelope -> envelope.message().equals(OFFER));
        world.node(NodeId.storage(2)).send(stayer.id(), OFFER);
        rig.enact(rig.replacing(List.of()));

        held.lift();
        world.runFor(500);

        assertThat(layerOf(stayer).events).noneMatch(event -> event.contains("sent"));
        assertThat(stayer.monitor().blames()).isEmpty();
    }

    @Test
    void membersSignaturesAddUpAndStatusNamesTheSigners() {
        SimAmendment amendment = rig.replacing(List.of());
        assertThat(answersTo(amendment, 0, amendment.signedBy(0, 1)))
                .containsOnly(Optional.of(Reason.TOO_FEW_SIGNATURES));
        assertThat(answersTo(amendment, 4, amendment.signedBy(4))).containsOnly(Optional.of(Reason.TOO_FEW_SIGNATURES));
        assertThat(stayer.membership().amendments().getFirst().signers()).containsExactly(0, 1, 4);
        assertThat(stayer.roster().directory().isEmpty()).isTrue();

        assertThat(answersTo(amendment, 2, amendment.signedBy(2))).containsOnly(Optional.empty());
        assertThat(stayer.membership().amendments()).singleElement().matches(MembershipStatus.KnownAmendment::pending);
    }

    @Test
    void aBadOrOvertakenAmendmentIsRefusedAndChangesNothing() {
        SimAmendment first = rig.replacing(List.of(SEAT));
        assertThat(answersTo(first, 0, first.signed())).containsOnly(Optional.empty());
        Directory before = stayer.roster().directory();
        SimAmendment unsafe = rig.replacing(List.of()).expel(NodeId.ordering(1)).expel(NodeId.ordering(2));
        SimAmendment earlier = rig.replacing(List.of()).lapsingAfter(10_000);

        assertThat(answersTo(unsafe, 1, unsafe.signed())).containsOnly(Optional.of(Reason.UNSAFE_LAYER));
        assertThat(answersTo(earlier, 1, earlier.signed())).containsOnly(Optional.of(Reason.STALE));
        assertThat(stayer.roster().directory()).isEqualTo(before);
    }

    @Test
    void aNewcomerHoldsTheCharterUpUntilItIsReadyAndAgainOnceItStops() {
        SimNode newcomer = rig.replacing(List.of(SEAT)).begin().newcomers().getFirst();
        layerOf(newcomer).obstacle = Optional.of("it lacks pieces");
        world.runFor(2000);
        assertThat(rig.enactable()).isEmpty();
        assertThat(stayer.membership().awaited()).containsExactly(SEAT);
        assertThat(newcomer.membership().obstacle()).isEqualTo("it lacks pieces");

        layerOf(newcomer).obstacle = Optional.empty();
        world.runUntil(() -> rig.enactable().isPresent());
        assertThat(world.reaches(() -> rig.enactable().isEmpty(), 70_000))
                .as("a gap between two minutes")
                .isFalse();

        newcomer.crash();
        world.runUntil(() -> rig.enactable().isEmpty());
    }

    @Test
    void anAmendmentLapses() {
        SimNode newcomer = rig.replacing(List.of(SEAT))
                .lapsingAfter(3000)
                .begin()
                .newcomers()
                .getFirst();
        world.runUntil(() -> rig.enactable().isPresent());

        world.runFor(3000);

        assertThat(rig.enactable()).isEmpty();
        assertThat(stayer.membership().amendments()).isEmpty();
        assertThat(heardFrom(newcomer)).isEmpty();
    }

    /** B910. */
    @Test
    void aNewcomerHasItsAddressEvenIfItsAmendmentWasOvertakenWhileBeingFinalized() {
        SimNode newcomer = rig.replacing(List.of(SEAT)).begin().newcomers().getFirst();
        world.runUntil(() -> rig.enactable().isPresent());
        Membership.Enactment proposed = rig.enactable().orElseThrow();
        SimClient<Recorder> member = world.startClient(1, newcomer.roster().directory(), Recorder::new);
        world.runFor(500);
        member.send(
                Guest.newcomer(SEAT),
                new MembershipMessage.Amend(1, rig.replacing(List.of()).signed(), List.of()));
        rig.replacing(List.of()).begin();
        world.runFor(1000);
        assertThat(newcomer.roster().directory().addressOf(newcomer.key())).isEmpty();

        rig.finalizeFor(world.nodes(Layer.EXECUTION), proposed);

        world.runUntil(() -> newcomer.role() == Role.SEATED
                && stayer.roster().directory().addressOf(newcomer.key()).isPresent());
    }

    @Test
    void nodesThatLackAVersionPassItsAmendmentOnWithoutBlameAndAreAwaited() {
        SimAmendment upgrade = rig.replacing(List.of()).change(terms -> terms.withVersion(5));
        stayer.replaceDirectory(stayer.roster().directory().with(upgrade.signed()));
        stayer.start();
        world.runFor(5000);

        assertThat(rig.enactable()).isEmpty();
        assertThat(world.nodes()).allSatisfy(node -> {
            assertThat(node.membership().obstacle()).isEqualTo("its release lacks version 5 of the protocol");
            assertThat(node.membership().awaited()).hasSize(12);
            assertThat(node.monitor().blames()).isEmpty();
        });
        rig.enact(rig.replacing(List.of(SEAT)));
        assertThat(stayer.epoch().version()).isEqualTo(4);
    }

    @Test
    void noLayerOrClientEntersAVersionThatItsReleaseLacks() {
        SimClient<Recorder> client = world.startClient(1, Recorder::new);
        world.runFor(500);
        List<Recorder> inside = List.of(layerOf(stayer), client.machine());
        world.processes().forEach(SimProcess::markFaulty);

        rig.announce(
                rig.handover(rig.replacing(List.of())
                        .change(terms -> terms.withVersion(5))
                        .signed()),
                SEAT);
        world.runUntil(() -> !stayer.isUp() && !client.isUp());

        assertThat(inside)
                .allSatisfy(machine -> assertThat(machine.events).noneMatch(event -> event.startsWith("entered")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyAValidRivalHandoverRaisesTheAlarmAndTheFirstIsKept(boolean valid) {
        SimAmendment amendment = rig.replacing(List.of());
        Handover rival = rig.handover(amendment.signed());
        SimClient<Recorder> client = world.startClient(1, Recorder::new);
        rig.enact(amendment);
        var opening = world.verifier().opening();

        rig.announce(valid ? rival : new Handover(rival.block(), rival.finalization(), CommitteeSignatures.NONE), SEAT);
        world.runFor(5000);

        assertThat(List.<SimProcess>of(stayer, client)).allSatisfy(process -> {
            assertThat(process.monitor().metric("alarm.rival_handover") > 0).isEqualTo(valid);
            assertThat(process.monitor().warnings().toString().contains("retired keys have been misused"))
                    .isEqualTo(valid);
            // Whoever shows a valid rival may itself have been misled.
            assertThat(process.monitor().hasBlamed(SEAT, Fault.BAD_CHARTER)).isEqualTo(!valid);
            assertThat(process.roster().directory().verifier().opening()).isEqualTo(opening);
        });
    }

    /** B2523. Three of the four executors are n − f. */
    @ParameterizedTest
    @CsvSource({"EXECUTION, 2, false", "EXECUTION, 3, true", "STORAGE, 4, false"})
    void aClientGivesUpItsHandoverOnlyForThatOfEnoughPresentExecutors(Layer layer, int nodes, boolean yields) {
        SimAmendment amendment = rig.replacing(List.of());
        Handover rival = rig.handover(amendment.signed());
        SimClient<Recorder> client = world.startClient(1, Recorder::new);
        rig.enact(amendment);
        var opening = world.verifier().opening();

        world.nodes(layer).subList(0, nodes).forEach(node -> rig.announce(rival, node.id()));
        world.runFor(5000);

        assertThat(client.monitor().metric("alarm.rival_handover")).isGreaterThanOrEqualTo(nodes);
        assertThat(client.roster().directory().verifier().opening()).isEqualTo(yields ? rival.header() : opening);
    }

    /** B2610. */
    @Test
    void aClientOutlivesARivalHandoverFromAnotherClientOfItsProcess() {
        SimAmendment amendment = rig.replacing(List.of());
        Directory rival = world.directory()
                .with(new DirectoryContents(List.of(rig.handover(amendment.signed())), null, List.of()));
        SimClient<Recorder> client = world.startClient(1, Recorder::new);
        rig.enact(amendment);

        client.run(() -> ((ClientMembership) client.machine().host.membership()).offer(rival));
        world.runFor(500);

        assertThat(client.roster().directory()).isEqualTo(stayer.roster().directory());
    }

    /** In the first case its operator steps in, as the runbook says. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @KnownBug(value = "B2523", failsWith = "its opening block", controls = 1)
    void aNodeThatTookARivalHandoverFirstComesToTheTrueOne(boolean isHelped) {
        SimAmendment amendment = rig.replacing(List.of());
        var rival = new DirectoryContents(List.of(rig.handover(amendment.signed())), null, List.of());
        Directory founding = stayer.roster().directory();
        stayer.crash();
        rig.enact(amendment);
        stayer.replaceDirectory(founding.with(rival));
        stayer.start();
        world.runFor(5000);
        assertThat(stayer.monitor().metric("alarm.rival_handover")).isPositive();

        if (isHelped) {
            stayer.replaceDirectory(founding);
            stayer.wipe();
        }
        world.runFor(30_000);

        assertThat(stayer.roster().directory().verifier().opening())
                .as("its opening block")
                .isEqualTo(world.node(SEAT).roster().directory().verifier().opening());
    }

    @Test
    void tooFewEchoesMakeNoHandover() {
        rig.replacing(List.of()).begin();

        rig.finalizeFor(world.nodes(Layer.EXECUTION).subList(0, 2));
        world.runFor(10_000);

        assertThat(world.epoch().number()).isZero();
    }

    @Test
    void aLeaverRetiresOnlyOnceEnoughOfItsLayerAreComplete() {
        List<SimNode> slow = List.of(stayer, world.node(NodeId.storage(2)));
        slow.forEach(node -> layerOf(node).complete = false);
        SimNode leaver = rig.enact(rig.replacing(List.of(SEAT))).leavers().getFirst();
        leaver.restart();
        world.runFor(10_000);
        assertThat(leaver.role()).isEqualTo(Role.LEAVER);

        layerOf(stayer).complete = true;

        world.runUntil(() -> leaver.role() == Role.RETIRED);
    }

    @Test
    void aNodeThatLosesItsDirectoryOrItsDiskStillKnowsItsEpoch() {
        rig.enact(rig.replacing(List.of(SEAT)));
        world.links().isolate(List.of(stayer));
        stayer.wipe();
        assertThat(stayer.epoch().number()).isOne();

        stayer.wrap(program -> (identity, host, disk) -> {
            disk.sync(new Writes(), () -> {});
            return program.create(identity, host, disk);
        });
        stayer.restart();
        world.runFor(500);
        stayer.replaceDirectory(Directory.of(world.keys().verifier()));
        stayer.start();
        assertThat(stayer.epoch().number()).isOne();

        world.runFor(500);
        stayer.wipe();
        assertThat(stayer.epoch().number()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSleeperAndAClientWithGenesisReachThePresentPastPeersThatLieOrSayNothing(boolean forging) {
        stayer.crash();
        List<NodeId> others = world.genesis().nodes().stream()
                .filter(seat -> !stayer.is(seat))
                .toList();
        for (int epoch = 1; epoch <= 3; epoch++) {
            rig.enact(rig.replacing(others)).leavers().forEach(SimNode::crash);
        }
        List<SimNode> liars =
                world.nodes().stream().filter(node -> node.id().index() > 0).toList();
        liars.forEach(SimNode::markFaulty);
        Handover first = world.verifier().handovers().getFirst();
        var forged = new DirectoryPage(
                Hash.ZERO,
                new DirectoryContents(
                        List.of(new Handover(first.block(), first.finalization(), CommitteeSignatures.NONE)),
                        null,
                        List.of()));
        world.links()
                .rewrite(envelope -> envelope.carries(DirectoryPage.class)
                                && !envelope.from().isHonest()
                        ? (forging ? forged : null)
                        : envelope.message());

        stayer.start();
        SimClient<Recorder> client = world.startClient(1, Recorder::new);
        world.runUntil(() -> stayer.epoch().number() == 3 && client.epoch().number() == 3, 1000);

        assertThat(client.machine().events)
                .filteredOn(event -> event.startsWith("entered"))
                .containsExactly("entered 1", "entered 2", "entered 3");
        assertThat(client.machine().events).noneMatch(event -> event.contains("outsider"));
    }

    @Test
    void onlyNodesOfItsOwnEpochConfirmAClientsEpoch() {
        SimClient<Recorder> client = world.startClient(1, Recorder::new);
        var confirmed = new AtomicInteger();
        client.machine().host.membership().confirmEpoch(confirmed::incrementAndGet);
        world.runUntil(() -> confirmed.get() == 1);
        world.links().drop(envelope -> envelope.to().equals(client) && envelope.carries(DirectoryPage.class));
        rig.replacing(List.of()).begin();
        rig.finalizeFor(world.nodes(Layer.EXECUTION));
        world.runFor(1000);

        client.machine().host.membership().confirmEpoch(confirmed::incrementAndGet);
        world.runFor(5000);

        assertThat(confirmed).hasValue(1);
    }

    @Test
    void aMoveReachesEverybodyButASecondMustWait() {
        SimClient<Recorder> client = world.startClient(1, Recorder::new);
        IntSupplier knownPort = () -> client.roster()
                .directory()
                .addressOf(stayer.key())
                .orElseThrow()
                .port();
        move(1);
        world.runUntil(() -> knownPort.getAsInt() == 1);
        world.runFor(500);

        move(2);

        assertThat(world.reaches(() -> knownPort.getAsInt() == 2, 8000)).isFalse();
        world.runUntil(() -> knownPort.getAsInt() == 2, 4000);
    }

    @Test
    void aCharterThatNoneCouldOvertakeIsRefusedAndTheFarthestThatIsTakenCanBeOvertaken() {
        SimAmendment endless = rig.replacing(List.of(SEAT)).lapsingAfter(Long.MAX_VALUE - world.wallMillis());
        assertThat(answersTo(endless, 0, endless.signed())).containsOnly(Optional.of(Reason.BAD_PARAMETERS));

        for (int member = 0; member < 2; member++) {
            SimAmendment farthest = rig.replacing(List.of(SEAT))
                    .lapsingAfter(Duration.ofDays(367).toMillis());
            assertThat(answersTo(farthest, member, farthest.signed())).containsOnly(Optional.empty());
        }
    }

    @Test
    void aDeadlineOrASerialNumberThatNoneCouldOvertakeIsNotTakenFromAPeer() {
        SimAmendment endless = rig.replacing(List.of()).lapsingAfter(Long.MAX_VALUE - world.wallMillis());
        stayer.markFaulty();
        stayer.replaceDirectory(stayer.roster()
                .directory()
                .with(endless.signed())
                .with(SignedAddress.sign(world.genesis(), stayer.identity().signer(), Long.MAX_VALUE, "thief", 1)));
        stayer.start();

        world.runFor(3000);

        assertThat(world.node(SEAT).roster().directory().isEmpty()).isTrue();
    }

    @Test
    void aHandoverHoldsHoweverFarItsChartersDeadlineWas() {
        SimAmendment endless = rig.replacing(List.of()).lapsingAfter(Long.MAX_VALUE - world.wallMillis());

        assertThat(world.verifier()
                        .after(List.of(rig.handover(endless.signed())))
                        .holds())
                .isTrue();
    }

    @Test
    void anAmendmentWaitsAtANodeThatHasNotHeardOfItsEpochYet() {
        SimNetwork.Rule unheard = world.links()
                .drop(sent -> sent.to().equals(stayer) && sent.carries(MembershipMessage.DirectoryPage.class));
        rig.announce(rig.handover(rig.replacing(List.of()).signed()), SEAT);
        world.runFor(1000);
        SimAmendment next = rig.replacing(List.of(SEAT));
        next.submit(0, next.signed());
        world.runFor(200);
        assertThat(stayer.epoch().number()).isZero();

        unheard.lift();
        world.runUntil(() -> next.answers().size() == 12);

        assertThat(next.charter().epoch()).isEqualTo(2);
        assertThat(next.answers()).containsOnly(Optional.empty());
    }

    @Test
    void aMembersCopiesAddUpWhateverElseItSubmitsBetweenThem() {
        SimAmendment amendment = rig.replacing(List.of());
        SimAmendment other = rig.replacing(List.of(SEAT));

        answersTo(amendment, 0, amendment.signedBy(0, 1));
        answersTo(other, 0, other.signedBy(0));
        answersTo(amendment, 0, amendment.signedBy(2));

        assertThat(answersTo(amendment, 3, amendment.signedBy(3))).containsOnly(Optional.empty());
    }

    /** B2071. */
    @Test
    void aLeaverIsRetiredOnlyWhileItsSuccessorsStayComplete() {
        SimNode leaver = rig.enact(rig.replacing(List.of(SEAT))).leavers().getFirst();
        world.runUntil(() -> leaver.role() == Role.RETIRED);

        List.of(stayer, world.node(NodeId.storage(2))).forEach(node -> layerOf(node).complete = false);
        world.runFor(500);

        assertThat(stayer.membership().complete()).isFalse();
        assertThat(leaver.role()).isEqualTo(Role.LEAVER);
        layerOf(stayer).complete = true;
        world.runUntil(() -> leaver.role() == Role.RETIRED);
    }

    private void move(int port) {
        stayer.replaceDirectory(stayer.roster()
                .directory()
                .with(SignedAddress.sign(world.genesis(), stayer.identity().signer(), port, "moved", port)));
        stayer.start();
    }

    private List<Optional<Reason>> answersTo(SimAmendment draft, int member, Amendment amendment) {
        draft.submit(member, amendment);
        world.runUntil(() -> draft.answers().size() == 12);
        world.runFor(200);
        return draft.answers().stream()
                .map(answer -> answer.map(AmendmentRefusal::reason))
                .toList();
    }

    /** Only a faulty sender's own link lets through what its role does not allow. */
    private List<String> heardFrom(SimNode sender) {
        sender.markFaulty();
        layerOf(stayer).events.clear();
        List.of(FETCH, ANSWER, OFFER).forEach(message -> sender.send(stayer.id(), message));
        world.runFor(500);
        return layerOf(stayer).events;
    }
}

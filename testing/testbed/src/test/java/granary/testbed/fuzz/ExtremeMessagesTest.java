package granary.testbed.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.Signer;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.Message;
import granary.protocol.wire.LinkRule;
import granary.protocol.wire.Wire;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.ClaimWorkload;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.TradeWorkload;
import granary.testbed.sim.ledger.Workload;
import granary.testkit.Slow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No message ends a node or a client, whoever sends it and whatever its fields hold (B2001). */
@Slow(seconds = 70)
class ExtremeMessagesTest {
    private static final int LYING_SEAT = 3;

    @Test
    void theRecordingHasEveryKindOfMessage() {
        List<Class<?>> recorded =
                samples().stream().<Class<?>>map(Message::getClass).toList();

        assertThat(kindsOf(Message.class)
                        .filter(kind -> !recorded.contains(kind))
                        .map(Class::getSimpleName))
                .isEmpty();
    }

    @Test
    void nodesAndMembersSendEveryKindToEverybody() {
        Simulation ledger = new Recording().ledger;

        assertSurvives(ledger, seatedLiars(ledger));
    }

    @Test
    void soDoNewcomersLeaversAndObserversAndTheyReceiveThemToo() {
        Simulation ledger = new Recording().ledger;
        Signer observer = ledger.world().keys().signerNamed("observer");
        SimAmendment enacted =
                ledger.replacing(seats(2, LYING_SEAT)).observedBy(observer).enact();
        ledger.world().runFor(1000);
        SimAmendment pending = ledger.replacing(seats(1, 2, LYING_SEAT));
        pending.submit(0, pending.signed());
        pending.newcomers().stream().filter(node -> node.id().index() > 1).forEach(SimNode::start);
        var liars = new ArrayList<>(seatedLiars(ledger));
        Stream.concat(enacted.leavers().stream(), pending.newcomers().stream())
                .filter(node -> node.id().index() == LYING_SEAT)
                .forEach(liars::add);
        liars.add(ledger.startClient(ClientId.FIRST_OBSERVER, observer).process());
        ledger.world().runFor(1000);

        assertSurvives(ledger, liars);
    }

    /** A seat's number may lie beyond the size of its own committee, and of the receiver's (B2201). */
    @Test
    void soDoNewcomersOfSeatsThatNoCommitteeHasYet() {
        Simulation ledger = new Recording().ledger;
        SimAmendment pending = ledger.replacing(List.of(NodeId.storage(0), NodeId.ordering(4), NodeId.execution(4)));
        pending.submit(0, pending.signed());
        List<SimProcess> liars = List.copyOf(pending.newcomers().stream()
                .filter(node -> node.id().index() == 4)
                .toList());
        liars.forEach(SimProcess::start);
        ledger.world().runFor(1000);

        assertSurvives(ledger, liars);

        pending.newcomers().forEach(SimNode::start);
        ledger.world().runUntil(pending::isEnacted);
        ledger.world().runFor(1000);
        assertSurvives(ledger, liars);
    }

    /** An answer is looked at only if it was asked for, so these take the place of true ones. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void liarsAnswerWithThemWhileNodesCatchUpAndAnEpochEnds(long seed) {
        Simulation ledger = Simulation.small(seed);
        SimWorld world = ledger.world();
        world.allowWaitsOf(Simulation.TIMEOUT_MILLIS);
        List<SimNode> liars = seats(LYING_SEAT).stream().map(world::node).toList();
        liars.forEach(SimNode::markFaulty);
        Set<Message> forged = Collections.newSetFromMap(new IdentityHashMap<>());
        var sentOfKind = new HashMap<Class<?>, Integer>();
        SimNetwork.Rule lying = world.links().rewrite(sent -> {
            // Ever rarer, so that the common kinds do not take all the time.
            if (!liars.contains(sent.from())
                    || forged.contains(sent.message())
                    || world.random().nextInt(sentOfKind.merge(sent.message().getClass(), 1, Integer::sum)) > 30) {
                return sent.message();
            }
            List<Message> variants = extremesOf(ledger, sent.from()).of(sent.message());
            Message variant = variants.get(world.random().nextInt(variants.size()));
            if (!(sent.to() instanceof SimNode)) {
                return variant;
            }
            // The checkers must see a batch dispersed, since honest nodes may sign for it.
            forged.add(variant);
            sent.from().send(sent.to().roster().self(), variant);
            return null;
        });
        Workload workload = new Workload(ledger).start(100);
        new TradeWorkload(ledger, workload).start(200);
        new ClaimWorkload(ledger, workload).start(200);

        world.runFor(4000);
        seats(0).stream().map(world::node).forEach(SimNode::wipe);
        ledger.awaitReady();
        ledger.replacing(seats(1)).enact();
        world.runFor(2000);
        lying.lift();

        workload.finish();
        assertThat(workload.tally()).containsKey("settled");
    }

    private static void assertSurvives(Simulation ledger, List<SimProcess> liars) {
        SimWorld world = ledger.world();
        liars.forEach(SimProcess::markFaulty);
        List<SimProcess> victims =
                world.processes().stream().filter(SimProcess::isHonest).toList();
        for (Message sample : samples()) {
            for (SimProcess liar : liars) {
                List<SimProcess> reached = victims.stream()
                        .filter(victim -> reaches(sample, liar, victim))
                        .toList();
                for (Message variant : reached.isEmpty()
                        ? List.<Message>of()
                        : extremesOf(ledger, liar).of(sample)) {
                    reached.forEach(victim -> world.links().inject(new SimMessage(liar, victim, variant)));
                    world.runFor(1);
                }
            }
        }

        assertThat(ledger.save(ledger.transfer(0, 1, 1)).height()).isPositive();
        assertThat(victims).noneMatch(victim -> victim instanceof SimNode node && node.hasStoppedOnUnreadableData());
    }

    private static boolean reaches(Message message, SimProcess from, SimProcess to) {
        var rule = new LinkRule(from.roster().self(), to.roster().self());
        return Wire.travels(message, rule.direction()) && rule.permits(message);
    }

    private static Extremes extremesOf(Simulation ledger, SimProcess liar) {
        Signer key = liar instanceof SimNode node
                ? node.identity().signer()
                : ledger.world().keys().memberSigner(TestGenesis.MEMBERS - 1);
        return new Extremes(liar.epoch(), key, LYING_SEAT);
    }

    private static List<SimProcess> seatedLiars(Simulation ledger) {
        return Stream.concat(
                        seats(LYING_SEAT).stream().map(ledger.world()::node),
                        Stream.of(ledger.clients().getLast().process()))
                .toList();
    }

    private static List<NodeId> seats(Integer... indices) {
        return Stream.of(Layer.values())
                .flatMap(layer -> Stream.of(indices).map(index -> new NodeId(layer, index)))
                .toList();
    }

    /** Returns the longest message of each kind, since an empty list hides the fields of its items. */
    private static Collection<Message> samples() {
        var byKind = new LinkedHashMap<Class<?>, Message>();
        for (Message message : Recording.ONE.messages) {
            byKind.merge(
                    message instanceof ExecutionMessage.ChunkRequest request
                            ? request.wanted().getClass()
                            : message.getClass(),
                    message,
                    (one, other) -> Wire.encode(one).length > Wire.encode(other).length ? one : other);
        }
        return byKind.values();
    }

    private static Stream<Class<?>> kindsOf(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses()).flatMap(ExtremeMessagesTest::kindsOf)
                : Stream.of(type);
    }
}

package granary.testbed.sim.chaos;

import granary.protocol.genesis.Layer;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage;
import granary.testbed.sim.SimConditions;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** A network that loses and delays what it likes, but alters nothing. */
final class NetworkFaults {
    private NetworkFaults() {}

    static void partition(ChaosContext chaos) {
        List<? extends SimProcess> side = anySide(chaos);
        chaos.record("partition", side);
        chaos.repairLater("partition of " + side, chaos.world().links().isolate(side)::lift);
    }

    static void oneWayPartition(ChaosContext chaos) {
        List<? extends SimProcess> few = chaos.someNodes();
        List<? extends SimProcess> many =
                chaos.random().nextBoolean() ? chaos.world().processes() : anySide(chaos);
        boolean mute = chaos.random().nextBoolean();
        chaos.record("one-way-partition", few + (mute ? " cannot reach " : " cannot hear ") + many);
        SimNetwork links = chaos.world().links();
        SimNetwork.Rule cut = mute ? links.cutOneWay(few, many) : links.cutOneWay(many, few);
        chaos.repairLater("one-way partition of " + few, cut::lift);
    }

    static void badConditions(ChaosContext chaos) {
        RandomGenerator random = chaos.random();
        var conditions = new SimConditions(
                2_000 << random.nextInt(8),
                1_000 << random.nextInt(7),
                4_000 << random.nextInt(7),
                random.nextInt(300),
                random.nextInt(200),
                random.nextInt(30),
                random.nextInt(1_000));
        chaos.record("bad-weather", conditions);
        chaos.world().setConditions(conditions);
        chaos.repairLater("bad weather", () -> chaos.world().setConditions(SimConditions.CALM));
    }

    static void loseOneKind(ChaosContext chaos) {
        SimNetwork.Rule rule = chaos.world().links().drop(new OneKind(chaos, "lose-one-kind"));
        chaos.repairLater("losing one kind", rule::lift);
    }

    static void delayOneKind(ChaosContext chaos) {
        SimNetwork.Rule rule = chaos.world().links().hold(new OneKind(chaos, "delay-one-kind"));
        chaos.repairLater("delaying one kind", rule::lift);
    }

    /**
     * For some seconds, who hears whom within a layer changes from moment to moment, with no link going down. What was not
     * heard comes late, or never. This is what leaves orderers with different certificates for one view.
     */
    static void flicker(ChaosContext chaos) {
        Layer layer = chaos.random().nextBoolean() ? Layer.ORDERING : chaos.anyLayer();
        chaos.record("flicker", layer);
        flicker(chaos, layer, chaos.random().nextInt(5, 40));
    }

    private static void flicker(ChaosContext chaos, Layer layer, int changesLeft) {
        List<SimNode> nodes = chaos.world().nodes(layer);
        Set<SimProcess> mute = new HashSet<>(chaos.someOf(nodes, chaos.random().nextInt(1, nodes.size() + 1)));
        Set<SimProcess> deaf = new HashSet<>(chaos.someOf(nodes, chaos.random().nextInt(1, nodes.size())));
        Predicate<SimMessage> unheard = envelope -> mute.contains(envelope.from()) && deaf.contains(envelope.to());
        SimNetwork links = chaos.world().links();
        SimNetwork.Rule rule = chaos.random().nextBoolean() ? links.drop(unheard) : links.hold(unheard);
        long lastsMillis = chaos.durationMillis() / 8;
        chaos.world().after(lastsMillis + chaos.random().nextLong(1 + lastsMillis), rule::lift);
        if (changesLeft > 0) {
            chaos.later(lastsMillis, () -> flicker(chaos, layer, changesLeft - 1));
        }
    }

    private static List<? extends SimProcess> anySide(ChaosContext chaos) {
        List<SimProcess> all = chaos.world().processes();
        return chaos.random().nextBoolean()
                ? chaos.someNodes()
                : chaos.someOf(all, chaos.random().nextInt(1, all.size()));
    }

    /**
     * Matches one kind of message, on its way to some or all receivers. The kind is the nth new one to pass, so that rare
     * kinds are drawn nearly as often as common ones. Each kind of vote is a kind of its own.
     */
    private static final class OneKind implements Predicate<SimMessage> {
        private final ChaosContext chaos;
        private final String fault;
        private final Set<SimProcess> spared;
        private final List<Object> kinds = new ArrayList<>();
        private final int chosen;

        OneKind(ChaosContext chaos, String fault) {
            this.chaos = chaos;
            this.fault = fault;
            List<SimProcess> all = chaos.world().processes();
            spared = new HashSet<>(chaos.someOf(all, chaos.random().nextInt(all.size() * 2 / 3)));
            chosen = chaos.random().nextInt(16);
        }

        @Override
        public boolean test(SimMessage envelope) {
            Object kind = kindOf(envelope.message());
            if (kinds.size() <= chosen && !kinds.contains(kind)) {
                kinds.add(kind);
                if (kinds.size() > chosen) {
                    chaos.record(fault, kind);
                }
            }
            return kinds.size() > chosen && kinds.getLast().equals(kind) && !spared.contains(envelope.to());
        }

        private static Object kindOf(Message message) {
            return switch (message) {
                case OrderingMessage.Cast cast -> cast.vote().statement().choice();
                case OrderingMessage.Certified certified ->
                    certified.certificate().vote().choice();
                default -> message.getClass();
            };
        }
    }
}

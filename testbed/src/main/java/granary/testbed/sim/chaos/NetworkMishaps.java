package granary.testbed.sim.chaos;

import granary.protocol.genesis.Layer;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage;
import granary.testbed.sim.Envelope;
import granary.testbed.sim.Links;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.Weather;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** A network that loses and delays what it likes, but alters nothing. */
final class NetworkMishaps {
    private NetworkMishaps() {}

    static void partition(Storm storm) {
        List<? extends SimProcess> side = anySide(storm);
        storm.record("partition", side);
        storm.repairLater("partition of " + side, storm.world().links().isolate(side)::lift);
    }

    static void oneWayPartition(Storm storm) {
        List<? extends SimProcess> few = storm.someNodes();
        List<? extends SimProcess> many =
                storm.random().nextBoolean() ? storm.world().processes() : anySide(storm);
        boolean mute = storm.random().nextBoolean();
        storm.record("one-way-partition", few + (mute ? " cannot reach " : " cannot hear ") + many);
        Links links = storm.world().links();
        Links.Rule cut = mute ? links.cutOneWay(few, many) : links.cutOneWay(many, few);
        storm.repairLater("one-way partition of " + few, cut::lift);
    }

    static void badWeather(Storm storm) {
        RandomGenerator random = storm.random();
        var weather = new Weather(
                2_000 << random.nextInt(8),
                1_000 << random.nextInt(7),
                4_000 << random.nextInt(7),
                random.nextInt(300),
                random.nextInt(200),
                random.nextInt(30),
                random.nextInt(1_000));
        storm.record("bad-weather", weather);
        storm.world().setWeather(weather);
        storm.repairLater("bad weather", () -> storm.world().setWeather(Weather.CALM));
    }

    static void loseOneKind(Storm storm) {
        Links.Rule rule = storm.world().links().drop(new OneKind(storm, "lose-one-kind"));
        storm.repairLater("losing one kind", rule::lift);
    }

    static void delayOneKind(Storm storm) {
        Links.Rule rule = storm.world().links().hold(new OneKind(storm, "delay-one-kind"));
        storm.repairLater("delaying one kind", rule::lift);
    }

    /**
     * For some seconds, who hears whom within a layer changes from moment to moment, with no link going down. What was not
     * heard comes late, or never. This is what leaves orderers with different certificates for one view.
     */
    static void flicker(Storm storm) {
        Layer layer = storm.random().nextBoolean() ? Layer.ORDERING : storm.anyLayer();
        storm.record("flicker", layer);
        flicker(storm, layer, storm.random().nextInt(5, 40));
    }

    private static void flicker(Storm storm, Layer layer, int changesLeft) {
        List<SimNode> nodes = storm.world().nodes(layer);
        Set<SimProcess> mute = new HashSet<>(storm.someOf(nodes, storm.random().nextInt(1, nodes.size() + 1)));
        Set<SimProcess> deaf = new HashSet<>(storm.someOf(nodes, storm.random().nextInt(1, nodes.size())));
        Predicate<Envelope> unheard = envelope -> mute.contains(envelope.from()) && deaf.contains(envelope.to());
        Links links = storm.world().links();
        Links.Rule rule = storm.random().nextBoolean() ? links.drop(unheard) : links.hold(unheard);
        long lastsMillis = storm.durationMillis() / 8;
        storm.world().after(lastsMillis + storm.random().nextLong(1 + lastsMillis), rule::lift);
        if (changesLeft > 0) {
            storm.later(lastsMillis, () -> flicker(storm, layer, changesLeft - 1));
        }
    }

    private static List<? extends SimProcess> anySide(Storm storm) {
        List<SimProcess> all = storm.world().processes();
        return storm.random().nextBoolean()
                ? storm.someNodes()
                : storm.someOf(all, storm.random().nextInt(1, all.size()));
    }

    /**
     * Matches one kind of message, on its way to some or all receivers. The kind is the nth new one to pass, so that rare
     * kinds are drawn nearly as often as common ones. Each kind of vote is a kind of its own.
     */
    private static final class OneKind implements Predicate<Envelope> {
        private final Storm storm;
        private final String mishap;
        private final Set<SimProcess> spared;
        private final List<Object> kinds = new ArrayList<>();
        private final int chosen;

        OneKind(Storm storm, String mishap) {
            this.storm = storm;
            this.mishap = mishap;
            List<SimProcess> all = storm.world().processes();
            spared = new HashSet<>(storm.someOf(all, storm.random().nextInt(all.size() * 2 / 3)));
            chosen = storm.random().nextInt(16);
        }

        @Override
        public boolean test(Envelope envelope) {
            Object kind = kindOf(envelope.message());
            if (kinds.size() <= chosen && !kinds.contains(kind)) {
                kinds.add(kind);
                if (kinds.size() > chosen) {
                    storm.record(mishap, kind);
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

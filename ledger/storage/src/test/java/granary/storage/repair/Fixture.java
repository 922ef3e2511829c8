package granary.storage.repair;

import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.OpeningAccountsDigest;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.Timing;
import granary.protocol.port.Clock;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A genesis of full size, and a clock that a test moves by hand. */
final class Fixture implements Clock {
    static final Genesis GENESIS = genesis();

    private long nowMillis;

    void advance(long millis) {
        nowMillis += millis;
    }

    @Override
    public long wallMillis() {
        return nowMillis;
    }

    @Override
    public long steadyMillis() {
        return nowMillis;
    }

    @Override
    public Timer after(long delayMillis, Runnable event) {
        throw new AssertionError("budgets need no timers");
    }

    private static Genesis genesis() {
        var random = new SplittableRandom(1);
        Supplier<PublicKey> keys = () -> {
            var seed = new byte[32];
            random.nextBytes(seed);
            return Ed25519.SCHEME.signer(seed).publicKey();
        };
        Map<Layer, Integer> sizes = Map.of(Layer.ORDERING, 31, Layer.STORAGE, 60, Layer.EXECUTION, 13);
        List<Committee> committees = Stream.of(Layer.values())
                .map(layer -> new Committee(
                        layer,
                        Stream.generate(() -> new Seat(0, keys.get(), "nowhere", 0))
                                .limit(sizes.get(layer))
                                .toList()))
                .toList();

        return new Genesis(
                "test",
                0,
                Timing.STANDARD,
                List.of(new Member("member", keys.get())),
                committees,
                new OpeningAccountsDigest(1, Hash.ZERO));
    }
}

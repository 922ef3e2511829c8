package granary.cli.prove;

import granary.protocol.transaction.AssetId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Looks up each account's asset and scale once in each epoch, since a handover may rule out what an earlier seal proved. */
final class AccountUnits {
    record Unit(AssetId asset, int scale) {}

    private final LongSupplier presentEpoch;
    private final Function<List<Long>, Map<Long, Unit>> prove;
    private final Map<Long, Unit> known = new HashMap<>();
    private long epoch;

    AccountUnits(LongSupplier presentEpoch, Function<List<Long>, Map<Long, Unit>> prove) {
        this.presentEpoch = presentEpoch;
        this.prove = prove;
    }

    /** Returns the units of at least these accounts. The map is valid until the next call. */
    Map<Long, Unit> of(List<Long> accounts) {
        long now = presentEpoch.getAsLong();
        if (now != epoch) {
            epoch = now;
            known.clear();
        }
        known.putAll(prove.apply(
                accounts.stream().filter(account -> !known.containsKey(account)).toList()));
        return known;
    }
}

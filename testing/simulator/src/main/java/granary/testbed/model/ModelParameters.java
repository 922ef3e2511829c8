package granary.testbed.model;

import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.RecordLimits;
import java.util.List;

/** All that the rules need of genesis. */
public record ModelParameters(
        List<PublicKey> memberKeys, List<RecordLimits> limits, long idSkewMillis, long idWindowMillis) {
    public static ModelParameters of(Genesis genesis) {
        return new ModelParameters(
                genesis.members().stream().map(Member::clientKey).toList(),
                genesis.capacity().limits(),
                genesis.timing().idSkewMillis(),
                genesis.timing().idWindowMillis());
    }

    int members() {
        return memberKeys.size();
    }
}

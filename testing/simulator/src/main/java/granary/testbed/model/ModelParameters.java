package granary.testbed.model;

import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.genesis.Terms;
import java.util.List;

/** All that the rules need of a charter. */
public record ModelParameters(
        List<PublicKey> memberKeys, List<RecordLimits> limits, long idSkewMillis, long idWindowMillis) {
    public static ModelParameters of(Genesis genesis) {
        return new ModelParameters(
                genesis.members().stream().map(Member::clientKey).toList(),
                genesis.capacity().limits(),
                genesis.timing().idSkewMillis(),
                genesis.timing().idWindowMillis());
    }

    /** Returns the parameters from a charter's opening block on. The timing is that of genesis for ever. */
    ModelParameters under(Terms terms) {
        return new ModelParameters(
                terms.members().stream().map(Member::clientKey).toList(),
                terms.capacity().limits(),
                idSkewMillis,
                idWindowMillis);
    }

    int members() {
        return memberKeys.size();
    }
}

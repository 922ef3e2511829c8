package granary.testbed.model;

import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.genesis.Terms;
import java.util.List;

/** All that the rules need of a charter. */
public record ModelParameters(
        int version,
        int founders,
        List<PublicKey> memberKeys,
        List<RecordLimits> limits,
        long idSkewMillis,
        long idWindowMillis) {
    /** Takes the founders of a new ledger, which runs the newest version. */
    public ModelParameters(
            List<PublicKey> founderKeys, List<RecordLimits> limits, long idSkewMillis, long idWindowMillis) {
        this(ProtocolVersions.newest(), founderKeys.size(), founderKeys, limits, idSkewMillis, idWindowMillis);
    }

    public static ModelParameters of(Epoch epoch) {
        return new ModelParameters(
                epoch.version(),
                epoch.genesis().members().size(),
                epoch.members().stream().map(Member::clientKey).toList(),
                epoch.capacity().limits(),
                epoch.timing().idSkewMillis(),
                epoch.timing().idWindowMillis());
    }

    /** Returns the parameters from a charter's opening block on. The timing is that of genesis for ever. */
    ModelParameters under(Terms terms) {
        return new ModelParameters(
                terms.version(),
                founders,
                terms.members().stream().map(Member::clientKey).toList(),
                terms.capacity().limits(),
                idSkewMillis,
                idWindowMillis);
    }

    /** Each later member has 2⁴⁴ numbers, and the founders take turns at the rest. */
    int openerOf(long account) {
        long block = account / (1L << 44) - 256;
        return (int) (block >= founders && block < members() ? block : account % founders);
    }

    int members() {
        return memberKeys.size();
    }
}

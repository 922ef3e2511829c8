package granary.ordering.proposal;

import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.genesis.Principal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tracks each lane's recent use of a block's two scarce resources: weight, and bytes in the availability certificate.
 * It is computed from final blocks, so all leaders see about the same. Each block with batches decays it by an eighth.
 */
final class LaneUsage {
    private final Map<Principal, Long> weight = new LinkedHashMap<>();
    private final Map<Principal, Long> certificateBytes = new LinkedHashMap<>();

    /** A lane is billed for the room that its batches needed, and not for what the block's leader gave them. */
    void onFinal(Block block, CertificatePrices prices) {
        if (block.isEmpty()) {
            return;
        }
        weight.replaceAll((_, used) -> used * 7 / 8);
        certificateBytes.replaceAll((_, used) -> used * 7 / 8);
        bill(block.certificate().batches(), prices);
    }

    /** Returns a copy that also counts these batches. */
    LaneUsage with(List<SignedHeader> batches, CertificatePrices prices) {
        var copy = new LaneUsage();
        copy.weight.putAll(weight);
        copy.certificateBytes.putAll(certificateBytes);
        copy.bill(batches, prices);
        return copy;
    }

    private void bill(List<SignedHeader> batches, CertificatePrices prices) {
        for (SignedHeader signed : batches) {
            Principal lane = signed.header().disperser();
            weight.merge(lane, (long) signed.header().weight(), Long::sum);
            certificateBytes.merge(lane, prices.bytesFor(signed), Long::sum);
        }
    }

    long weightOf(Principal lane) {
        return weight.getOrDefault(lane, 0L);
    }

    long certificateBytesOf(Principal lane) {
        return certificateBytes.getOrDefault(lane, 0L);
    }
}

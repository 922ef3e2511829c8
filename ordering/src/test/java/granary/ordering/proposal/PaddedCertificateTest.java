package granary.ordering.proposal;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.MemberId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.TestGenesis;
import granary.testkit.KnownBug;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Leaders serve first the lanes that have used least. A lane does not choose the certificate that a leader makes for it. */
class PaddedCertificateTest {
    private static final MemberId LANE = new MemberId(0);
    private static final Signature ANY = Signature.of(new byte[Signature.BYTES]);
    private static final int QUORUM = 40;

    @Test
    void aLaneIsBilledForTheSignaturesThatItsBatchNeeds() {
        assertThat(billed(QUORUM, 0)).isEqualTo(QUORUM * Signature.BYTES);
    }

    @Test
    @KnownBug(value = "B62", failsWith = "bytes billed to the honest lane")
    void aLaneIsNotBilledForALeadersPadding() {
        assertThat(billed(60, 26)).as("bytes billed to the honest lane").isEqualTo(billed(QUORUM, 0));
    }

    private static long billed(int signers, int otherNames) {
        var holders = new TreeMap<Integer, Signature>();
        IntStream.range(0, signers).forEach(holder -> holders.put(holder, ANY));
        var certificate = new AvailabilityCertificate(
                List.of(new SignedHeader(new BatchHeader(LANE, 100, 1, Hash.ZERO, 0, 1000), ANY)),
                Collections.nCopies(otherNames, Hash.ZERO),
                List.of(new AvailabilityCertificate.Group(
                        IntStream.rangeClosed(0, otherNames).boxed().toList(), CommitteeSignatures.of(holders))));
        BlockHeader first = BlockHeader.first(new TestGenesis(NetworkSize.FULL).genesis());
        var usage = new LaneUsage();

        usage.onFinal(Block.after(first, 1, 1, certificate, Reservations.FULL));

        return usage.certificateBytesOf(LANE);
    }
}

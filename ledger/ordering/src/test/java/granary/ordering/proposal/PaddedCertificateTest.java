package granary.ordering.proposal;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertificateBuilder.Part;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.MemberId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.TestGenesis;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Leaders serve first the lanes that have used least. A lane does not choose the certificate that a leader makes for it. */
class PaddedCertificateTest {
    private static final MemberId LANE = new MemberId(0);
    private static final Signature ANY = Signature.of(new byte[Signature.BYTES]);
    private static final int QUORUM = 40;
    private static final Genesis GENESIS = new TestGenesis(NetworkSize.FULL).genesis();
    private static final SignedHeader BATCH = batch(0);

    @Test
    void aLaneIsBilledForTheSignaturesThatItsBatchNeeds() {
        assertThat(billed(QUORUM, 0)).isEqualTo(QUORUM * Signature.BYTES);
    }

    @Test
    void aLaneIsNotBilledForALeadersPadding() {
        assertThat(billed(60, 26)).as("bytes billed to the honest lane").isEqualTo(billed(QUORUM, 0));
    }

    @Test
    void batchesOfOneTickShareTheirSignatures() {
        assertThat(priced(_ -> withOthers(1, 7))).isEqualTo(QUORUM * Signature.BYTES / 8);
    }

    @Test
    void twentyHoldersCannotRaiseThePriceOfABatchThatTheOtherFortyHold() {
        assertThat(priced(holder -> holder < 20 ? withOthers(1 + 26 * holder, 26) : withOthers(0, 0)))
                .isEqualTo(QUORUM * Signature.BYTES);
    }

    @Test
    void aLaneThatNeedsPaddedAcknowledgementsIsBilledForThem() {
        assertThat(priced(holder -> holder < 40 ? withOthers(1 + 26 * holder, 26) : withOthers(0, 0)))
                .isEqualTo(QUORUM * Signature.BYTES + 20 * 26 * Hash.BYTES);
    }

    private static long priced(IntFunction<List<Hash>> idsOfHolder) {
        return prices(IntStream.range(0, 60)
                        .mapToObj(holder -> new Part(idsOfHolder.apply(holder), holder, ANY))
                        .toList())
                .bytesFor(BATCH);
    }

    private static CertificatePrices prices(List<Part> received) {
        return new CertificatePrices(GENESIS.storage(), _ -> received, _ -> true);
    }

    private static List<Hash> withOthers(int first, int count) {
        return Stream.concat(
                        Stream.of(BATCH), IntStream.range(first, first + count).mapToObj(PaddedCertificateTest::batch))
                .map(signed -> signed.header().id())
                .toList();
    }

    private static SignedHeader batch(int cutMillis) {
        return new SignedHeader(new BatchHeader(LANE, 100, 1, Hash.ZERO, cutMillis, cutMillis + 1000), ANY);
    }

    private static long billed(int signers, int otherNames) {
        var holders = new TreeMap<Integer, Signature>();
        IntStream.range(0, signers).forEach(holder -> holders.put(holder, ANY));
        var certificate = new AvailabilityCertificate(
                List.of(BATCH),
                Collections.nCopies(otherNames, Hash.ZERO),
                List.of(new AvailabilityCertificate.Group(
                        IntStream.rangeClosed(0, otherNames).boxed().toList(), CommitteeSignatures.of(holders))));
        BlockHeader first = BlockHeader.first(GENESIS);
        var usage = new LaneUsage();

        usage.onFinal(Block.after(first, 1, 1, certificate, Reservations.FULL), prices(List.of()));

        return usage.certificateBytesOf(LANE);
    }
}

package granary.protocol.verify;

import static granary.protocol.Samples.*;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.Samples;
import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.AvailabilityCertificate.Group;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.Signable;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A block's certificate, among six holders of which four are a quorum. */
class StorageVerifierTest {
    private static final List<SignedHeader> BOTH = List.of(HEADER, OWN_HEADER);
    private static final List<Integer> FIRST = List.of(0);
    private static final List<Integer> SECOND = List.of(1);
    private static final List<Integer> ALL = List.of(0, 1);

    @Test
    void aBatchsQuorumMayComeFromSeveralGroups() {
        assertThat(verdict(BOTH, group(BOTH, ALL, 0, 1), group(BOTH, FIRST, 2, 3), group(BOTH, SECOND, 4, 5))
                        .holds())
                .isTrue();
    }

    @Test
    void oneBatchThatIsOneHolderShortSpoilsTheWhole() {
        assertRejected(verdict(BOTH, group(BOTH, ALL, 0, 1, 2), group(BOTH, FIRST, 3, 4, 5)), Fault.TOO_FEW_SIGNATURES);
        assertRejected(verdict(BOTH), Fault.TOO_FEW_SIGNATURES);
    }

    @Test
    void aHolderCountsOnceHoweverOftenItNamesTheBatch() {
        assertRejected(
                verdict(BOTH, group(BOTH, ALL, 0, 1, 2), group(BOTH, List.of(1, 0), 0, 1, 2)),
                Fault.TOO_FEW_SIGNATURES);
        assertRejected(verdict(BOTH, group(BOTH, List.of(0, 1, 0, 1), 0, 1)), Fault.TOO_FEW_SIGNATURES);
    }

    @Test
    void anAcknowledgementOfOneBatchDoesNotServeForAnother() {
        CommitteeSignatures ofTheFirst = group(BOTH, FIRST, 0, 1, 2, 3).holders();

        assertRejected(verdict(BOTH, new Group(ALL, ofTheFirst)), Fault.BAD_SIGNATURE);
        assertRejected(verdict(BOTH, new Group(FIRST, ofTheFirst), new Group(SECOND, ofTheFirst)), Fault.BAD_SIGNATURE);
    }

    @Test
    void aForgedAcknowledgementSpoilsItEvenIfNoBatchNeedsThatOne() {
        var forged =
                new Group(ALL, new CommitteeSignatures(List.of(new CommitteeSignatures.Entry(5, HEADER.signature()))));

        assertRejected(verdict(BOTH, group(BOTH, ALL, 0, 1, 2, 3), forged), Fault.BAD_SIGNATURE);
    }

    @Test
    void aHeaderNeedsItsOwnLanesSignature() {
        List<SignedHeader> forged = List.of(HEADER, new SignedHeader(OWN_HEADER.header(), HEADER.signature()));

        assertRejected(verdict(forged, group(forged, ALL, 0, 1, 2, 3)), Fault.BAD_SIGNATURE);
    }

    @Test
    void onlyMembersAndTheirDispersersHaveLanes() {
        for (Principal stranger :
                List.<Principal>of(NodeId.storage(1), NodeId.ordering(0), NodeId.execution(0), new MemberId(1))) {
            List<SignedHeader> one = List.of(header(stranger, 1, 1));

            assertRejected(verdict(one, group(one, FIRST, 0, 1, 2, 3)), Fault.UNKNOWN_SIGNER);
        }
    }

    @Test
    void aHolderMustBeInTheCommittee() {
        assertRejected(verdict(BOTH, group(BOTH, ALL, 0, 1, 2, 6)), Fault.UNKNOWN_SIGNER);
    }

    @Test
    void aBatchCannotBeInItTwice() {
        List<SignedHeader> twice = List.of(HEADER, HEADER);

        assertRejected(verdict(twice, group(twice, ALL, 0, 1, 2, 3)), Fault.MALFORMED);
    }

    @Test
    void itCannotBePaddedBeyondItsLimit() {
        List<Hash> junk = IntStream.range(0, AvailabilityCertificate.maxBytes(GENESIS.storage()) / Hash.BYTES)
                .mapToObj(number -> HashDomain.BATCH_HEADER.hash(out -> out.i32(number)))
                .toList();
        var padded = new AvailabilityCertificate(BOTH, junk, List.of(group(BOTH, ALL, 0, 1, 2, 3)));

        assertRejected(VERIFIER.storage().certificate(padded), Fault.MALFORMED);
    }

    @Test
    void itsBatchesCannotOutweighABlockOfItsEpoch() {
        assertThat(verdictOnFullBatches(16).holds()).isTrue();
        assertRejected(verdictOnFullBatches(17), Fault.MALFORMED);
    }

    private static Verdict<?> verdictOnFullBatches(int count) {
        List<SignedHeader> full = IntStream.range(0, count)
                .mapToObj(number -> Samples.cut(
                        VERIFIER.batches().code().encode(new byte[] {(byte) number}), BatchHeader.MAX_WEIGHT))
                .toList();
        return verdict(full, group(full, IntStream.range(0, count).boxed().toList(), 0, 1, 2, 3));
    }

    private static Group group(List<SignedHeader> table, List<Integer> names, int... holders) {
        Signable held = Acknowledgement.held(
                names.stream().map(name -> table.get(name).header().id()).toList());
        return new Group(
                names,
                new CommitteeSignatures(IntStream.of(holders)
                        .mapToObj(holder -> new CommitteeSignatures.Entry(
                                holder, signed(NodeId.storage(holder), held).signature()))
                        .toList()));
    }

    private static Verdict<?> verdict(List<SignedHeader> batches, Group... groups) {
        return VERIFIER.storage().certificate(new AvailabilityCertificate(batches, List.of(), List.of(groups)));
    }

    private static void assertRejected(Verdict<?> verdict, Fault fault) {
        assertThat(verdict).isEqualTo(new Rejected<>(fault));
    }
}

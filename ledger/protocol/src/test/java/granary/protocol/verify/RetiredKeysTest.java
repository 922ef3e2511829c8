package granary.protocol.verify;

import static granary.protocol.EpochSamples.enact;
import static granary.protocol.EpochSamples.finalization;
import static granary.protocol.EpochSamples.header;
import static granary.protocol.EpochSamples.key;
import static granary.protocol.EpochSamples.signed;
import static granary.protocol.EpochSamples.signedBy;
import static granary.protocol.EpochSamples.startMillis;
import static granary.protocol.Samples.ATTESTATION;
import static granary.protocol.Samples.GENESIS;
import static granary.protocol.Samples.VERIFIER;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.EpochSamples;
import granary.protocol.Samples;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.crypto.Hash;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Seat;
import granary.protocol.state.Absence;
import granary.protocol.state.Attestation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Once every founding key has retired, those keys still vouch for their own epoch, and for nothing later. */
class RetiredKeysTest {
    private static final Verifier LATER = enact(VERIFIER, EpochSamples.allReplaced(GENESIS));
    private static final Epoch EPOCH = LATER.epoch();
    private static final Attestation LIE = new Attestation(2, ATTESTATION.block(), 1, Hash.ZERO, Hash.ZERO);

    @Test
    void orderersFinalizeOnlyTheirOwnStretchOfTheChain() {
        BlockHeader fresh = header(EPOCH, 101, startMillis(1) + 1);

        assertThat(LATER.ordering().segment(Samples.SEGMENT).holds()).isTrue();
        assertThat(LATER.ordering().finalized(fresh, finalization(EPOCH, fresh)).holds())
                .isTrue();
        assertThat(VERIFIER.ordering().finalized(fresh, finalization(EPOCH, fresh)))
                .isEqualTo(new Rejected<>(Fault.UNKNOWN_EPOCH));
        assertThat(List.of(fresh, header(GENESIS, 100, startMillis(0) + 1), header(GENESIS, 5, startMillis(1))))
                .allSatisfy(header -> assertThat(LATER.ordering().finalized(header, finalization(GENESIS, header)))
                        .isEqualTo(new Rejected<>(Fault.WRONG_EPOCH)));
    }

    @Test
    void aChainPassesIntoAnEpochOnlyThroughItsOpeningBlock() {
        BlockHeader old = Samples.BLOCK_2.header();

        assertThat(child(old, EPOCH.openingView() + 1).follows(old)).isFalse();
        assertThat(child(LATER.opening(), 20).follows(LATER.opening())).isFalse();
        assertThat(child(LATER.opening(), EPOCH.openingView() + 1).follows(LATER.opening()))
                .isTrue();
    }

    @Test
    void aKeyThatStaysSignsForOneEpochAtATime() {
        Verifier same = enact(VERIFIER, GENESIS.terms());
        Vote early = Vote.toNullify(EPOCH.openingView() + 1);

        assertThat(VERIFIER.ordering()
                        .vote(signed(GENESIS, NodeId.ordering(0), early))
                        .holds())
                .isFalse();
        assertThat(same.ordering()
                        .vote(signed(GENESIS, NodeId.ordering(0), early))
                        .holds())
                .isFalse();
        assertThat(same.ordering()
                        .vote(signed(same.epoch(), NodeId.ordering(0), early))
                        .holds())
                .isTrue();
        assertThat(same.execution()
                        .absence(signed(GENESIS, NodeId.execution(0), new Absence(Samples.ALONE.key())))
                        .holds())
                .isFalse();
        assertThat(same.batches()
                        .transactions(List.of(Samples.ALONE.bytes()))
                        .getFirst()
                        .holds())
                .isTrue();
    }

    @Test
    void aBatchCanBeOrderedOnlyInItsOwnEpoch() {
        assertThat(LATER.storage().certificate(Samples.CERTIFICATE)).isEqualTo(new Rejected<>(Fault.WRONG_EPOCH));
        assertThat(LATER.at(0).storage().certificate(Samples.CERTIFICATE).holds())
                .isTrue();
        assertThat(LATER.storage().header(Samples.HEADER).holds()).isTrue();
        assertThat(LATER.storage().header(Samples.inEpoch(1, Samples.HEADER)))
                .isEqualTo(new Rejected<>(Fault.BAD_SIGNATURE));
        assertThat(VERIFIER.storage().header(Samples.inEpoch(1, Samples.HEADER)))
                .isEqualTo(new Rejected<>(Fault.UNKNOWN_EPOCH));
    }

    @Test
    void evidenceConvictsAKeyAndNotItsSuccessor() {
        Conviction conviction = LATER.conviction(Samples.DOUBLE_VOTE).orElseThrow();

        assertThat(conviction.key()).contains(key("ordering:1"));
        assertThat(conviction.offenderIn(EPOCH)).isEmpty();
        assertThat(conviction.offenderIn(enact(VERIFIER, GENESIS.terms()).epoch()))
                .contains(NodeId.ordering(1));
    }

    @Test
    void signaturesOfDifferentEpochsNeverConflict() {
        NodeId seat = NodeId.execution(3);

        assertThat(LATER.conviction(
                        new Evidence.ConflictingRoots(signed(GENESIS, seat, LIE), signed(EPOCH, seat, ATTESTATION))))
                .isEmpty();
        assertThat(LATER.conviction(new Evidence.ConflictingRoots(
                                signed(EPOCH, seat, LIE), signed(EPOCH, seat, ATTESTATION)))
                        .flatMap(Conviction::key))
                .contains(EPOCH.keyOf(seat));
    }

    @Test
    void retiredWitnessesCannotFrameAnExecutorThatStays() {
        var framed = new Evidence.FalseRoot(
                signed(GENESIS, NodeId.execution(3), ATTESTATION), LIE, signedBy(GENESIS, Layer.EXECUTION, 2, LIE));
        Verifier witnessLeft = enact(VERIFIER, GENESIS.terms().withSeat(NodeId.execution(0), Seat.VACANT));
        Verifier witnessesStay = enact(VERIFIER, GENESIS.terms().withSeat(NodeId.execution(2), Seat.VACANT));

        assertThat(witnessLeft.conviction(framed).orElseThrow().offenderIn(witnessLeft.epoch()))
                .isEmpty();
        assertThat(witnessesStay.conviction(framed).orElseThrow().offenderIn(witnessesStay.epoch()))
                .contains(NodeId.execution(3));
    }

    private static BlockHeader child(BlockHeader parent, long view) {
        return Block.after(parent, view, parent.timeMillis() + 1, AvailabilityCertificate.EMPTY, Reservations.FULL)
                .header();
    }
}

package granary.protocol.register;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.SampleRegister;
import granary.protocol.Samples;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.state.StateSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProvenRecordsTest {
    /** The books of the odd members from 1 to 21, filed out of order. */
    private static final SampleRegister REGISTER = books(7, 21, 3, 11, 1, 19, 5, 13, 9, 17, 15);

    private static final StateSummary STATE = REGISTER.summary(Hash.ZERO);

    @Test
    void everyKeyIsCoveredByExactlyOneLeaf() {
        for (SampleRegister register : List.of(REGISTER, books(5), books(9, 5))) {
            for (int member = 0; member < 24; member++) {
                var key = new RecordKey.OfBook(member);

                assertThat(register.leaves().stream().filter(leaf -> leaf.covers(key)))
                        .containsExactlyElementsOf(register.prove(key).leaves());
            }
        }
    }

    @Test
    void oneLeafProvesWhatIsThereAndWhatIsNot() {
        for (int member = 0; member < 24; member++) {
            RecordProof proof = LayoutReader.decode(
                    REGISTER.prove(new RecordKey.OfBook(member), Samples.SEAL).encode(), RecordProof::read);

            assertThat(proof.proven().areIn(STATE)).isTrue();
            assertThat(proof.record().isPresent()).isEqualTo(member % 2 == 1 && member <= 21);
        }
    }

    @Test
    void theHighestLeafCoversWhatIsAboveItAndWhatIsBelowTheLowest() {
        RegisterLeaf highest = REGISTER.leaves().get(1);

        assertThat(List.of(new RecordKey.OfCatalogue(0), new RecordKey.OfAccount(0), new RecordKey.OfBook(0)))
                .allMatch(highest::covers);
        assertThat(List.of(new RecordKey.OfBook(1), new RecordKey.OfBook(20))).noneMatch(highest::covers);
    }

    @Test
    void noOtherLeafShowsThatARecordIsMissing() {
        var key = new RecordKey.OfBook(7);
        for (int slot = 1; slot < STATE.records(); slot++) {
            ProvenRecords other = REGISTER.prove(LeafRange.of(slot));
            var widened =
                    new RegisterLeaf(new RecordKey.OfBook(8), other.records().getFirst());

            assertThatThrownBy(() -> new RecordProof(key, other, Samples.SEAL)).isInstanceOf(MalformedException.class);
            assertThat(new ProvenRecords(other.range(), List.of(widened), other.path()).areIn(STATE))
                    .isFalse();
        }
    }

    @Test
    void aRangeHoldsInItsOwnPlaceAlone() {
        for (int level = 0; level <= 4; level++) {
            for (int index = 0; index << level < STATE.records(); index++) {
                ProvenRecords proven = REGISTER.prove(new LeafRange(level, index));
                for (int claimed = 0; claimed < 20; claimed++) {
                    var moved = new ProvenRecords(new LeafRange(level, claimed), proven.leaves(), proven.path());

                    assertThat(moved.areIn(STATE)).isEqualTo(claimed == index);
                }
            }
        }
    }

    @Test
    void aLeafCannotBeLeftOutRepeatedOrMoved() {
        ProvenRecords proven = REGISTER.prove(new LeafRange(2, 2));
        List<RegisterLeaf> leaves = proven.leaves();
        var repeated = new ArrayList<>(leaves);
        repeated.add(leaves.getLast());

        assertThat(leaves).hasSize(3);
        for (List<RegisterLeaf> forged :
                List.of(leaves.subList(0, 2), repeated, leaves.reversed(), List.<RegisterLeaf>of())) {
            assertThat(new ProvenRecords(proven.range(), forged, proven.path()).areIn(STATE))
                    .isFalse();
        }
    }

    @Test
    void aRangeMustFitTheCountThatTheStateGives() {
        ProvenRecords lastThree = REGISTER.prove(new LeafRange(2, 2));

        assertThat(lastThree.areIn(STATE)).isTrue();
        assertThat(lastThree.areIn(new StateSummary(12, STATE.registerRoot(), Hash.ZERO)))
                .isFalse();
    }

    @Test
    void onlyARangePastTheLastLeafIsEmpty() {
        assertThat(new ProvenRecords(LeafRange.of(11), List.of(), MerklePath.EMPTY).areIn(STATE))
                .isTrue();
        assertThat(new ProvenRecords(LeafRange.of(10), List.of(), MerklePath.EMPTY).areIn(STATE))
                .isFalse();
    }

    private static SampleRegister books(int... members) {
        return new SampleRegister(
                IntStream.of(members).mapToObj(MemberBook::empty).toList());
    }
}

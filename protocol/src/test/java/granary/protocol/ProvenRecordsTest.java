package granary.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.Reader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.register.Filed;
import granary.protocol.register.MemberBook;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.Slot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProvenRecordsTest {
    private static final List<Filed> ALL = IntStream.range(0, 40)
            .<Filed>mapToObj(MemberBook::empty)
            .sorted(Comparator.comparing(record -> record.key().slot()))
            .toList();
    private static final Hash ROOT = root(ALL, 0);
    private static final Slot PRESENT = new RecordKey.OfBook(7).slot();

    @Test
    void everySubtreeProvesWhatIsThereAndWhatIsNot() {
        for (int member = 0; member < 80; member++) {
            var key = new RecordKey.OfBook(member);
            for (int most : new int[] {1, 5, 40}) {
                ProvenRecords proven = Reader.decode(prove(key.slot(), most).encode(), ProvenRecords::read);

                assertThat(proven.rootAround(key.slot())).isEqualTo(ROOT);
                assertThat(proven.find(key).isPresent()).isEqualTo(member < 40);
            }
        }
    }

    @Test
    void aRecordCannotBeLeftOutRepeatedOrMoved() {
        ProvenRecords proven = prove(PRESENT, 12);
        List<Filed> records = proven.records();
        var repeated = new ArrayList<>(records);
        repeated.add(records.getLast());

        assertThat(records).hasSizeGreaterThan(1);
        for (List<Filed> forged :
                List.of(records.subList(1, records.size()), repeated, records.reversed(), List.<Filed>of())) {
            assertThat(new ProvenRecords(forged, proven.path()).rootAround(PRESENT))
                    .isNotEqualTo(ROOT);
        }
    }

    @Test
    void theProofOfOneRecordDoesNotShowThatAnotherIsMissing() {
        for (Filed other : ALL) {
            Slot slot = other.key().slot();

            assertThat(ROOT.equals(prove(slot, 1).rootAround(PRESENT))).isEqualTo(slot.equals(PRESENT));
        }
    }

    private static ProvenRecords prove(Slot asked, int most) {
        List<Filed> here = ALL;
        var siblings = new ArrayList<Hash>();
        for (int depth = 0; here.size() > most; depth++) {
            siblings.addFirst(root(half(here, depth, !asked.goesRightAt(depth)), depth + 1));
            here = half(here, depth, asked.goesRightAt(depth));
        }
        return new ProvenRecords(here, new MerklePath(siblings));
    }

    private static Hash root(List<Filed> records, int depth) {
        return switch (records.size()) {
            case 0 -> Hash.ZERO;
            case 1 -> records.getFirst().leaf();
            default ->
                MerkleTree.join(
                        root(half(records, depth, false), depth + 1), root(half(records, depth, true), depth + 1));
        };
    }

    private static List<Filed> half(List<Filed> records, int depth, boolean right) {
        return records.stream()
                .filter(record -> record.key().slot().goesRightAt(depth) == right)
                .toList();
    }
}

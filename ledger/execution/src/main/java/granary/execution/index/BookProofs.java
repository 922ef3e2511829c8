package granary.execution.index;

import granary.execution.ledger.register.Register;
import granary.protocol.register.MemberBook;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Seal;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Merkle proofs of how many entries each member had after one block, kept to prove a feed complete after the state has
 * moved on. The count is in the member's {@link MemberBook}.
 */
record BookProofs(List<ProvenRecords> byMember) {
    static BookProofs of(Register register, int members) {
        return new BookProofs(IntStream.range(0, members)
                .mapToObj(member -> register.prove(new RecordKey.OfBook(member)))
                .toList());
    }

    /** The last member's leaf shows that no later member has a book. */
    RecordProof of(int member, Seal seal) {
        return new RecordProof(new RecordKey.OfBook(member), byMember.get(Math.min(member, byMember.size() - 1)), seal);
    }

    long entriesOf(int member) {
        return member < byMember.size()
                        && byMember.get(member).leaves().getFirst().record() instanceof MemberBook book
                ? book.entries()
                : 0;
    }
}

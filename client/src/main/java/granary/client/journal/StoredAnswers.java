package granary.client.journal;

import granary.client.answer.Answer;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.state.OutcomeProof;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.Receipt;
import granary.protocol.state.Seal;
import granary.protocol.transaction.TransactionKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Encodes and reads the final answers in the payment journal. A seal is larger than the rest of a receipt, so receipts
 * share one stored copy of it.
 */
final class StoredAnswers {
    private static final int SAVED = 1;
    private static final int EXPIRED = 2;

    private record Anchor(ProvenBlock block, Seal seal) {}

    private final JournalDisk disk;
    private final Map<Bytes, Anchor> anchorsRead = new HashMap<>();

    /** An instance caches seals, so it serves one thread and one list of transactions. */
    StoredAnswers(JournalDisk disk) {
        this.disk = disk;
    }

    static Writes writesFor(List<Answer> answers) {
        var writes = new Writes();
        var anchors = new HashSet<Bytes>();
        for (Answer answer : answers) {
            if (answer instanceof Answer.Saved saved) {
                Receipt receipt = saved.receipt();
                byte[] anchor = JournalTable.ANCHOR
                        .key()
                        .i64(receipt.seal().height())
                        .i64(receipt.height())
                        .toArray();
                if (anchors.add(Bytes.wrap(anchor))) {
                    writes.put(
                            anchor,
                            new LayoutWriter()
                                    .put(receipt.block())
                                    .put(receipt.seal())
                                    .toArray());
                }
                Optional<CommitteeSignatures> displacement = saved.proof().displacement();
                LayoutWriter value = new LayoutWriter()
                        .u8(SAVED)
                        .put(receipt.proven())
                        .sized(anchor)
                        .flag(displacement.isPresent());
                displacement.ifPresent(value::put);
                writes.put(place(answer.key()), value.toArray());
            } else if (answer instanceof Answer.Expired(TransactionKey key, CommitteeSignatures executors)) {
                writes.put(
                        place(key),
                        new LayoutWriter().u8(EXPIRED).put(executors).toArray());
            }
        }
        return writes;
    }

    boolean has(TransactionKey key) {
        return disk.get(place(key)) != null;
    }

    Optional<Answer> find(TransactionKey key) {
        return Optional.ofNullable(disk.get(place(key)))
                .map(bytes -> UnreadableDataException.decodeStored(bytes, in -> read(key, in)));
    }

    private Answer read(TransactionKey key, LayoutReader in) {
        int kind = in.u8();
        if (kind == EXPIRED) {
            return new Answer.Expired(key, CommitteeSignatures.read(in));
        }
        MalformedException.require(kind == SAVED, "an answer is of an unknown kind");
        ProvenResult result = ProvenResult.read(in);
        Anchor anchor = anchorsRead.computeIfAbsent(Bytes.wrap(in.sized()), this::readAnchor);
        var receipt = new Receipt(result, anchor.block(), anchor.seal());
        return Answer.Saved.of(
                key,
                new OutcomeProof(receipt, in.flag() ? Optional.of(CommitteeSignatures.read(in)) : Optional.empty()));
    }

    private Anchor readAnchor(Bytes place) {
        byte[] stored = disk.get(place.array());
        if (stored == null) {
            throw new UnreadableDataException("the seal of a stored receipt is missing");
        }
        return LayoutReader.decode(stored, in -> new Anchor(ProvenBlock.read(in), Seal.read(in)));
    }

    /** The id comes first, so that answers are stored in order of time and compaction leaves old files alone. */
    private static byte[] place(TransactionKey key) {
        return JournalTable.ANSWER
                .key()
                .put(key.id())
                .i64(key.origin())
                .put(key.bodyHash())
                .toArray();
    }
}

package granary.execution.checkpoint;

import granary.execution.ledger.history.HistoryFrontier;
import granary.execution.ledger.history.PackedResults;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.state.BlockRecord;
import java.util.List;

/** A verified part of a checkpoint file. */
public sealed interface CheckpointPart {
    /** A page of the register. */
    record Leaves(ProvenRecords page) implements CheckpointPart {}

    /** The records of consecutive blocks, with the history before them. */
    record Records(HistoryFrontier before, List<BlockRecord> records) implements CheckpointPart {}

    record Results(List<PackedResults> blocks) implements CheckpointPart {}

    record Uses(RecordKey.OfKeyLog log, KeyLogPage page) implements CheckpointPart {}
}

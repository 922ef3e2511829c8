package granary.protocol.rows;

import granary.protocol.port.ImmutableFiles;

/** Thrown by a read below a floor, so that pruned rows never read as absent. No repair will bring them back. */
public final class PrunedRowsException extends LostRowsException {
    private static final long serialVersionUID = 1L;

    PrunedRowsException(ImmutableFiles.Name file) {
        super(file);
    }
}

package granary.migrate;

import granary.protocol.keys.KeyLog;
import java.nio.file.Path;
import java.util.List;

/**
 * One kind of payer of release 0.2, which knows what its journal means. Both imports write notes through the
 * {@link LogImport}. They may be repeated, in this folder or in another, so they must leave a key that is used as it is.
 */
public interface OldPayer {
    KeyLog log();

    /** Returns the kind that its {@link OldIds} were derived for. */
    String idKind();

    /** Returns where a member's folder may have its journals. */
    List<Path> journalsIn(Path dir);

    void importJournal(OldJournal journal, LogImport into);

    /** Imports what the payer kept outside its journals, whether or not those are still there. It is called first. */
    default void importFiles(Path dir, LogImport into) {}

    /** Is called once, after all the journals, with the traces in the order of the ledger. */
    void importTraces(List<OldTrace> traces, LogImport into);
}

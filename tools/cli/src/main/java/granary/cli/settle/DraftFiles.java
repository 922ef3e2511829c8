package granary.cli.settle;

import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.UserFiles;
import granary.client.trade.Draft;
import granary.client.trade.DraftSummary;
import granary.protocol.crypto.Ed25519;
import granary.protocol.genesis.Epoch;
import granary.protocol.verify.Verifier;
import granary.runtime.SetupException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** Reads and writes the files of drafts, which are transactions that still need signatures. */
final class DraftFiles {
    private DraftFiles() {}

    static Draft read(Path file, Epoch known) {
        return Draft.read(UserFiles.read(file), new Verifier(known, Ed25519.SCHEME));
    }

    /**
     * Never overwrites a file, because the draft in it may have been signed, and be the only way to learn its outcome.
     */
    static void create(CommonOptions common, Draft draft, Path file) {
        requireNew(file);
        replace(common, draft, file);
    }

    static void requireNew(Path file) {
        if (Files.exists(file)) {
            throw new SetupException(file + " exists already. Name another file, or remove it");
        }
    }

    static void replace(CommonOptions common, Draft draft, Path file) {
        write(draft, file);
        DraftSummary words = DraftSummary.of(draft, Set.of());
        common.print(words.toJson(), words.text() + "\n\nWritten to " + file + ". " + nextStep(draft, file));
    }

    static void write(Draft draft, Path file) {
        UserFiles.writeOrFail(file, draft.toJson().toPrettyString() + "\n");
    }

    static String nextStep(Draft draft, Path file) {
        return draft.missing().isEmpty()
                ? "All have signed. Next: granary trade submit " + file
                : "%d more must sign, each with: granary trade sign %s"
                        .formatted(draft.missing().size(), file);
    }
}

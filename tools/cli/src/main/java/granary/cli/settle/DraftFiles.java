package granary.cli.settle;

import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.UserFiles;
import granary.client.trade.Draft;
import granary.client.trade.DraftSummary;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.verify.Verifier;
import granary.runtime.SetupException;
import granary.runtime.disk.AtomicFile;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Reads and writes the files of drafts, which are transactions that still need signatures. */
final class DraftFiles {
    private DraftFiles() {}

    static Draft read(Path file, Epoch known) {
        return Draft.read(UserFiles.read(file), new Verifier(known, Ed25519.SCHEME));
    }

    /**
     * Never overwrites a file, because the draft in it may have been signed, and be the only way to learn its outcome.
     */
    static void create(Draft draft, Path file) {
        try {
            AtomicFile.create(AtomicFile.targetOf(file), textOf(draft));
        } catch (FileAlreadyExistsException e) {
            throw new SetupException(file + " exists already. Name another file, or remove it", e);
        } catch (IOException e) {
            throw SetupException.unwritable(file, e);
        }
    }

    static void create(CommonOptions common, Draft draft, Path file) {
        create(draft, file);
        show(common, draft, file);
    }

    static void replace(CommonOptions common, Draft old, Draft renewed, Path file) {
        show(common, update(old, file, _ -> renewed), file);
    }

    private static void show(CommonOptions common, Draft draft, Path file) {
        DraftSummary words = DraftSummary.of(draft, Set.of());
        common.print(words.toJson(), words.text() + "\n\nWritten to " + file + ". " + nextStep(draft, file));
    }

    private static String textOf(Draft draft) {
        return draft.toJson().toPrettyString() + "\n";
    }

    /** Signs the draft as the file has it by now, so that no signature which another has added since it was shown is lost. */
    static Draft sign(Draft shown, List<Signer> signers, Path file) {
        return update(
                shown,
                file,
                present -> present.withHoldsFrom(shown.proofBundle()).signedBy(signers));
    }

    private static Draft update(Draft shown, Path file, UnaryOperator<Draft> change) {
        try {
            return EditLock.holding(file, () -> {
                Draft present = read(file, shown.proofBundle().epoch());
                if (!present.key().equals(shown.key())) {
                    throw new SetupException(file + " has become another draft meanwhile, so it was left as it is");
                }
                Draft changed = change.apply(present);
                UserFiles.writeOrFail(file, textOf(changed));
                return changed;
            });
        } catch (IOException e) {
            throw SetupException.unwritable(file, e);
        }
    }

    static String nextStep(Draft draft, Path file) {
        return draft.missing().isEmpty()
                ? "All have signed. Next: granary trade submit " + file
                : "%d more must sign, each with: granary trade sign %s"
                        .formatted(draft.missing().size(), file);
    }
}

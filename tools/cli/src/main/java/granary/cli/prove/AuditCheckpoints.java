package granary.cli.prove;

import granary.cli.folder.LedgerAccess;
import granary.execution.checkpoint.CheckpointFile;
import granary.member.audit.AuditStart;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.register.AccountsFile;
import granary.protocol.state.Attestation;
import granary.runtime.SetupException;
import granary.runtime.disk.HistoryFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code audit} that name checkpoint files, with the reading and writing of those. */
final class AuditCheckpoints {
    @Option(
            names = "--from",
            paramLabel = "FILE",
            description =
                    "Start from this checkpoint: an earlier audit's, or one from an executor's data/files/checkpoints.")
    @Nullable
    Path from;

    @Option(
            names = "--to",
            paramLabel = "FILE",
            description = "Stop at this checkpoint and compare the state with it, to divide an audit among machines.")
    @Nullable
    Path to;

    @Option(
            names = "--out",
            paramLabel = "FILE",
            description = "If the audit finds nothing wrong, write a checkpoint of where it ended.")
    @Nullable
    Path out;

    AuditStart start(LedgerAccess ledger) {
        if (out != null
                && (Files.isDirectory(out)
                        || !Files.isWritable(out.toAbsolutePath().resolveSibling(".")))) {
            throw new SetupException("cannot write a checkpoint to " + out);
        }
        Genesis genesis = ledger.genesis();
        if (from == null) {
            return AuditStart.atGenesis(genesis, AccountsFile.readBeside(genesis, ledger.genesisFile()), out != null);
        }
        return read(
                from,
                ledger,
                file -> AuditStart.atCheckpoint(
                        file,
                        ledger.verifier().epoch(),
                        Ed25519.SCHEME,
                        auditor(ledger).publicKey(),
                        out != null));
    }

    /** Returns the state at which a part of an audit must end. */
    Optional<Attestation> end(LedgerAccess ledger, AuditStart start) {
        Optional<Attestation> end = Optional.ofNullable(to)
                .map(path -> read(path, ledger, CheckpointFile::head).attestation());
        if (end.isPresent() && end.get().height() <= start.head().height()) {
            throw new SetupException("the checkpoint " + to + " is not later than the start");
        }
        return end;
    }

    /** Returns the file, if one was asked for. */
    Optional<Path> write(LedgerAccess ledger, AuditStart start, long height) {
        try {
            if (out != null
                    && !start.writeCheckpoint(
                            HistoryFile.create(out, CheckpointFile.nameAt(height)), auditor(ledger))) {
                throw new IOException("the disk did not give back what was written");
            }
            return Optional.ofNullable(out);
        } catch (IOException | UncheckedIOException e) {
            throw new SetupException(
                    "the audit found nothing wrong, but cannot write " + out + ": " + e.getMessage(), e);
        }
    }

    /** Says what the audit's start rests on. */
    static String describe(AuditStart start) {
        long height = start.head().height();
        if (height == 0) {
            return "It started from genesis, and rests on nobody's word.";
        }
        if (start.unauditedHeight() == 0) {
            return "It started from your own checkpoint of height %,d, which your earlier audits reached from genesis."
                    .formatted(height);
        }
        return "It started from a checkpoint of height %,d. The state at height %,d RESTS ONLY ON THE EXECUTORS' SIGNATURES: no audit of yours has replayed the blocks up to there."
                .formatted(height, start.unauditedHeight());
    }

    static Map<String, Object> fields(AuditStart start) {
        var fields = new LinkedHashMap<String, Object>();
        fields.put("height", start.head().height());
        fields.put("state_root", start.head().state().root().toString());
        fields.put(
                "rests_on",
                start.head().height() == 0 ? "genesis" : start.unauditedHeight() == 0 ? "own-audits" : "executors");
        fields.put("unaudited_through", start.unauditedHeight());
        return fields;
    }

    private static Signer auditor(LedgerAccess ledger) {
        return ledger.clientKey(ledger.defaultMember());
    }

    private static <T> T read(Path path, LedgerAccess ledger, Function<CheckpointFile, T> use) {
        if (!Files.isRegularFile(path)) {
            throw new SetupException("there is no file " + path);
        }
        try (var file =
                new CheckpointFile(HistoryFile.open(path), ledger.genesis().network())) {
            return use.apply(file);
        } catch (MalformedException | UnreadableDataException e) {
            throw new SetupException(path + " is not a sound checkpoint of this network: " + e.getMessage(), e);
        } catch (IOException e) {
            throw new SetupException("cannot read " + path + ": " + e, e);
        }
    }
}

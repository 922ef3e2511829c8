package granary.cli.prove;

import granary.cli.ending.UnfinishedException;
import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.UserFiles;
import granary.client.file.FileVerdict;
import granary.client.file.HandoverFile;
import granary.client.file.ProofFile;
import granary.client.trade.SafeText;
import granary.member.ceremony.GenesisSummary;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.verify.Fault;
import granary.protocol.verify.MissingHandoverException;
import granary.protocol.verify.Verifier;
import granary.runtime.DirectorySource;
import granary.runtime.SetupException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Verifies a proof file offline against genesis, and prints the verdict. It holds the arguments that such commands
 * share.
 */
final class OfflineCheck {
    /** A statement takes about a kilobyte for each entry. */
    private static final long MAX_BYTES = 512 << 20;

    private static final String HISTORIC =
            "\nIts epoch has ended, and whoever has kept that epoch's keys could forge such a file. If you doubt it, ask the ledger for the same proof again.";

    private static final String NO_HANDOVERS =
            "\nA gateway can leave the handovers out of an answer. Give its /v1/handovers with --handovers, or ask it again with ?handovers=true.";

    @Parameters(paramLabel = "FILE", description = "The file to check.")
    Path file;

    @Option(names = "--genesis", required = true, paramLabel = "FILE", description = "The network's genesis file.")
    Path genesisFile;

    @Option(
            names = "--handovers",
            paramLabel = "FILE",
            description =
                    "The newest handovers, from a gateway's /v1/handovers. They prove a file that carries none, and show whether its signers have retired. The file 'directory' beside genesis is always read.")
    @Nullable
    Path handoversFile;

    private @Nullable String text;

    /** What a genuine file proves, as fields and in words. */
    record Proven(Map<String, Object> fields, String forPeople) {}

    String text() {
        if (text == null) {
            text = UserFiles.read(file, MAX_BYTES);
        }
        return text;
    }

    <T extends ProofFile> int run(
            CommonOptions common,
            BiFunction<String, Verifier, FileVerdict<T>> check,
            BiFunction<T, Verifier, Proven> describe) {
        Verifier known = verifier();
        if (known.epoch().genesis().isTrial()) {
            common.progress(GenesisSummary.TRIAL + ".");
        }
        var shown = new LinkedHashMap<String, Object>();
        return switch (finding(check, known)) {
            case FileVerdict.Genuine<T>(T genuine) -> {
                Proven proven = describe.apply(genuine, known);
                boolean historic = genuine.isHistoric(known.epoch());
                shown.put("valid", true);
                shown.put("historic", historic);
                shown.putAll(proven.fields());
                common.print(
                        shown,
                        historic
                                ? "Genuine, but historic. " + proven.forPeople() + HISTORIC
                                : "Genuine. " + proven.forPeople());
                yield ExitCode.DONE;
            }
            case FileVerdict.LacksHandover<T> _ -> throw unproven(NO_HANDOVERS);
            case FileVerdict.NotGenuine<T>(String quoting) -> {
                // The reason may quote a forger's text, whose control characters could erase the line and print
                // "Genuine".
                String reason = SafeText.of(quoting);
                shown.put("valid", false);
                shown.put("reason", reason);
                common.print(shown, "NOT genuine: " + reason + ".");
                yield ExitCode.REFUSED;
            }
        };
    }

    private static UnfinishedException unproven(String advice) {
        String reason = Fault.UNKNOWN_EPOCH.explanation();
        var shown = new LinkedHashMap<String, Object>();
        shown.put("valid", false);
        shown.put("reason", reason);
        return new UnfinishedException(
                "without the handovers it is not known whether the file is genuine",
                shown,
                "NOT proven: " + reason + "." + advice);
    }

    private Verifier verifier() {
        Verifier verifier = DirectorySource.besideGenesis(GenesisFile.read(genesisFile), genesisFile)
                .directory()
                .verifier();
        try {
            return handoversFile == null
                    ? verifier
                    : HandoverFile.read(UserFiles.read(handoversFile, MAX_BYTES), verifier);
        } catch (MissingHandoverException _) {
            throw unproven(
                    "\n" + handoversFile + " lacks an earlier handover. Give the whole of a gateway's /v1/handovers.");
        } catch (MalformedException e) {
            throw new SetupException(
                    "cannot use " + handoversFile + ": " + SafeText.of(String.valueOf(e.getMessage())), e);
        }
    }

    private <T> FileVerdict<T> finding(BiFunction<String, Verifier, FileVerdict<T>> check, Verifier known) {
        try {
            return check.apply(text(), known);
        } catch (MalformedException e) {
            throw new SetupException("cannot check " + file + ": " + SafeText.of(String.valueOf(e.getMessage())), e);
        }
    }
}

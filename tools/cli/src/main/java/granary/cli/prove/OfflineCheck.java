package granary.cli.prove;

import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.ExitCode;
import granary.client.file.FileVerdict;
import granary.client.trade.SafeText;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Ed25519;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.verify.Verifier;
import granary.runtime.SetupException;
import granary.runtime.disk.AtomicFile;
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

    @Parameters(paramLabel = "FILE", description = "The file to check.")
    Path file;

    @Option(names = "--genesis", required = true, paramLabel = "FILE", description = "The network's genesis file.")
    Path genesisFile;

    private @Nullable String text;

    /** What a genuine file proves, as fields and in words. */
    record Proven(Map<String, Object> fields, String forPeople) {}

    String text() {
        if (text == null) {
            text = AtomicFile.read(file, MAX_BYTES);
        }
        return text;
    }

    <T> int run(
            CommonOptions common,
            BiFunction<String, Verifier, FileVerdict<T>> check,
            BiFunction<T, Genesis, Proven> describe) {
        Genesis genesis = GenesisFile.read(genesisFile);
        var shown = new LinkedHashMap<String, Object>();
        return switch (finding(check, genesis)) {
            case FileVerdict.Genuine<T>(T genuine) -> {
                Proven proven = describe.apply(genuine, genesis);
                shown.put("valid", true);
                shown.putAll(proven.fields());
                common.print(shown, "Genuine. " + proven.forPeople());
                yield ExitCode.DONE;
            }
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

    private <T> FileVerdict<T> finding(BiFunction<String, Verifier, FileVerdict<T>> check, Genesis genesis) {
        try {
            return check.apply(text(), new Verifier(genesis, Ed25519.SCHEME));
        } catch (MalformedException e) {
            throw new SetupException("cannot check " + file + ": " + SafeText.of(String.valueOf(e.getMessage())), e);
        }
    }
}
